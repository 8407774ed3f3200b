package io.crosswind.testbed.benchmark;

/**
 * The time that each resource of an undisturbed deployment needs for a query, if the query does the
 * work of the reference's plan.
 *
 * @param roundTripSeconds one round trip to the farthest source that the query needs
 * @param linkSeconds the time in which that source's link carries the compressed answer
 * @param diskSeconds the time in which the busiest capped disk delivers its uncached pages
 * @param sourceSeconds the busiest source's share of the reference's scans
 * @param nodeSeconds the rest of the reference's time on all cores, or formatting the answer on one
 */
record Roofline(
    double roundTripSeconds,
    double linkSeconds,
    double diskSeconds,
    double sourceSeconds,
    double nodeSeconds) {
  static final Roofline ZERO = new Roofline(0, 0, 0, 0, 0);

  /** The throughput bounds can overlap each other, but not the round trip. */
  double computeSeconds() {
    return roundTripSeconds
        + Math.max(Math.max(linkSeconds, diskSeconds), Math.max(sourceSeconds, nodeSeconds));
  }
}
