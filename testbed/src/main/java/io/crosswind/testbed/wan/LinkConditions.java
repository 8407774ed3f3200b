package io.crosswind.testbed.wan;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The conditions of a link between two regions, or inside one.
 *
 * @param rttMillis round-trip time; each direction delays packets by half of it
 * @param jitterMillis upper bound of a uniform addition to the round-trip time, half per direction
 * @param lossPercent probability that a packet is dropped, per direction
 * @param megabitsPerSecond bandwidth that all flows share, per direction
 */
public record LinkConditions(
    double rttMillis, double jitterMillis, double lossPercent, double megabitsPerSecond) {
  public LinkConditions {
    checkArgument(
        rttMillis >= 0 && rttMillis <= 60_000, "RTT must be 0 to 60000 ms, got %s", rttMillis);
    checkArgument(
        jitterMillis >= 0 && jitterMillis <= 60_000,
        "jitter must be 0 to 60000 ms, got %s",
        jitterMillis);
    checkArgument(
        lossPercent >= 0 && lossPercent <= 100,
        "loss must be 0 to 100 percent, got %s",
        lossPercent);
    checkArgument(
        megabitsPerSecond >= 0.01,
        "bandwidth must be at least 0.01 Mbit/s, got %s",
        megabitsPerSecond);
  }

  public LinkConditions withRttMillis(double value) {
    return new LinkConditions(value, jitterMillis, lossPercent, megabitsPerSecond);
  }

  public LinkConditions withJitterMillis(double value) {
    return new LinkConditions(rttMillis, value, lossPercent, megabitsPerSecond);
  }

  public LinkConditions withLossPercent(double value) {
    return new LinkConditions(rttMillis, jitterMillis, value, megabitsPerSecond);
  }

  public LinkConditions withMegabitsPerSecond(double value) {
    return new LinkConditions(rttMillis, jitterMillis, lossPercent, value);
  }
}
