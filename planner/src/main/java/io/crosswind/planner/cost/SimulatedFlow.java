package io.crosswind.planner.cost;

/**
 * The simulated transfer of one stream of rows over one link. All but the last batch overlaps with
 * the producer; the last batch leaves when the producer finishes.
 */
final class SimulatedFlow {
  private static final double LAST_BATCH_BYTE_COUNT = 96 * 1024;

  private final EventQueue events;
  private final SharedResource pipe;
  private final LinkState link;
  private final double byteCount;
  private final double latencySeconds;
  private final Runnable onDelivery;
  private int pendingConditionCount = 2;

  /** {@code pipe} counts work in seconds at the link's full rate. */
  SimulatedFlow(
      EventQueue events,
      SharedResource pipe,
      LinkState link,
      double byteCount,
      double latencySeconds,
      Runnable onDelivery) {
    this.events = events;
    this.pipe = pipe;
    this.link = link;
    this.byteCount = byteCount;
    this.latencySeconds = latencySeconds;
    this.onDelivery = onDelivery;
  }

  void handleProducerStart() {
    if (byteCount > LAST_BATCH_BYTE_COUNT) {
      pipe.addTask(
          (byteCount - LAST_BATCH_BYTE_COUNT) / link.bytesPerSecond(), 1, this::sendLastBatch);
    } else {
      sendLastBatch();
    }
  }

  void handleProducerFinish() {
    sendLastBatch();
  }

  private void sendLastBatch() {
    if (--pendingConditionCount == 0) {
      pipe.addTask(
          Math.min(byteCount, LAST_BATCH_BYTE_COUNT) / link.bytesPerSecond(),
          1,
          () -> events.scheduleAfter(latencySeconds, onDelivery));
    }
  }
}
