package io.crosswind.planner.estimation;

/**
 * Integrals over time of the load that a running stage meets. A site accumulates one, and a stage's
 * own is the difference between its end and its start.
 *
 * @param cpuService the idle seconds of work that a stage without I/O would have received
 * @param storageService the same for a stage that only waits for I/O
 * @param otherStageSeconds the integral of the number of our other running stages
 * @param sessionSeconds the integral of {@link StorageEstimator#getSessionCount}
 */
record LoadIntegral(
    double seconds,
    double cpuService,
    double storageService,
    double otherStageSeconds,
    double sessionSeconds) {
  static final LoadIntegral ZERO = new LoadIntegral(0, 0, 0, 0, 0);

  /** Returns this plus {@code factor} times {@code other}. */
  LoadIntegral addScaled(LoadIntegral other, double factor) {
    return new LoadIntegral(
        seconds + factor * other.seconds,
        cpuService + factor * other.cpuService,
        storageService + factor * other.storageService,
        otherStageSeconds + factor * other.otherStageSeconds,
        sessionSeconds + factor * other.sessionSeconds);
  }

  double computeOtherStageCount() {
    return seconds > 0 ? Math.max(0, otherStageSeconds / seconds) : 0;
  }

  /** Returns the mean slowdown of a stage with {@code storageFraction} of its idle time in I/O. */
  double computeSlowdown(double storageFraction) {
    return cpuService > 0 && storageService > 0
        ? seconds * ((1 - storageFraction) / cpuService + storageFraction / storageService)
        : 1;
  }
}
