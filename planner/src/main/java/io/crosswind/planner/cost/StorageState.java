package io.crosswind.planner.cost;

/**
 * The load of a server's storage.
 *
 * @param typicalFraction the fraction of recent stages' time that was I/O wait; 0 for cached data
 * @param slowdown the elapsed seconds per idle second of I/O wait, beside the server's own traffic
 * @param slowdownPerStage what each further stage in I/O wait adds to {@code slowdown}: 1 if one
 *     stage saturates the device, 0 if the device serves all in parallel
 */
public record StorageState(
    double typicalFraction, double slowdown, double slowdownPerStage, DiskState disk) {
  public static final StorageState CACHED = new StorageState(0, 1, 0, DiskState.UNMEASURED);

  /** Reads from the operating system's cache are reported as I/O wait, but use the CPU. */
  private static final double MAX_CACHED_WAIT_FRACTION = 0.3;

  /** Returns the fraction of time at the device, given the sampled fraction in I/O wait. */
  public static double toDeviceFraction(double waitFraction) {
    return Math.clamp(2 * (waitFraction - MAX_CACHED_WAIT_FRACTION), 0, waitFraction);
  }

  /** Returns the slowdown of I/O beside {@code otherStageCount} other running stages. */
  public double computeSlowdown(double otherStageCount) {
    return slowdown + slowdownPerStage * typicalFraction * otherStageCount;
  }
}
