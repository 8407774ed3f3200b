package io.crosswind.server.engine.runtime;

/**
 * How long a stage's tasks are deferred for the CPU time that it has recently had. The debt shrinks
 * with time, so later arrivals overtake a stage only for their first milliseconds, and equal stages
 * share the cores equally. Thread-safe.
 */
final class StageDebt {
  static final long MAX_DEFERRAL_NANOS = 200_000_000;

  /** A stage that gets less than one core divided by this is not deferred. */
  private static final long DEFERRAL_PER_CPU_NANO = 8;

  private long repaidAtNanos;

  StageDebt(long nowNanos) {
    repaidAtNanos = nowNanos;
  }

  synchronized void addCpuTime(long cpuNanos, long nowNanos) {
    repaidAtNanos =
        nowNanos
            + Math.min(
                MAX_DEFERRAL_NANOS, getDeferralNanos(nowNanos) + DEFERRAL_PER_CPU_NANO * cpuNanos);
  }

  synchronized long getDeferralNanos(long nowNanos) {
    return Math.max(0, repaidAtNanos - nowNanos);
  }
}
