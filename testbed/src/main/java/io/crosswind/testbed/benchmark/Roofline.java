package io.crosswind.testbed.benchmark;

/**
 * Lower bounds on a query's time on an undisturbed deployment, one for each resource.
 *
 * @param roundTripSeconds one round trip to the farthest source that the query needs
 * @param linkSeconds the time in which that source's link carries the compressed answer
 * @param sourceSeconds the reference's time, divided evenly among the sources that the query needs
 * @param nodeSeconds the time in which one core decodes and formats the answer
 */
record Roofline(
    double roundTripSeconds, double linkSeconds, double sourceSeconds, double nodeSeconds) {
  static final Roofline ZERO = new Roofline(0, 0, 0, 0);

  /** The three throughput bounds can overlap each other, but not the round trip. */
  double computeSeconds() {
    return roundTripSeconds + Math.max(linkSeconds, Math.max(sourceSeconds, nodeSeconds));
  }
}
