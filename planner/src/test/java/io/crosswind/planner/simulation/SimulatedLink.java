package io.crosswind.planner.simulation;

import io.crosswind.planner.cost.EventQueue;
import java.util.random.RandomGenerator;

/** The true state of one directed link: a FIFO bottleneck followed by a propagation delay. */
final class SimulatedLink {
  private static final double JITTER_SECONDS = 0.001;

  private final EventQueue events;
  private final RandomGenerator random;
  private final double delaySeconds;
  private double bytesPerSecond;
  private double freeSeconds;

  SimulatedLink(
      EventQueue events, RandomGenerator random, double delaySeconds, double bytesPerSecond) {
    this.events = events;
    this.random = random;
    this.delaySeconds = delaySeconds;
    this.bytesPerSecond = bytesPerSecond;
  }

  void sendBulk(double byteCount, Runnable onArrival) {
    freeSeconds = Math.max(freeSeconds, events.getNowSeconds()) + byteCount / bytesPerSecond;
    events.scheduleAfter(freeSeconds - events.getNowSeconds() + drawDelaySeconds(), onArrival);
  }

  /** Control messages have their own connection, so they do not wait behind bulk data. */
  void sendControl(Runnable onArrival) {
    events.scheduleAfter(drawDelaySeconds(), onArrival);
  }

  double drawDelaySeconds() {
    return delaySeconds + random.nextDouble(JITTER_SECONDS);
  }

  double getMeanDelaySeconds() {
    return delaySeconds + JITTER_SECONDS / 2;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  void setBytesPerSecond(double newBytesPerSecond) {
    double queuedSeconds = Math.max(0, freeSeconds - events.getNowSeconds());
    freeSeconds = events.getNowSeconds() + queuedSeconds * bytesPerSecond / newBytesPerSecond;
    bytesPerSecond = newBytesPerSecond;
  }
}
