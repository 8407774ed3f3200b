package io.crosswind.server.execution.worker;

import io.crosswind.server.scheduling.DrainRate;
import io.crosswind.server.scheduling.SlotScheduler;

/** Queues the stages of one of the node's engines by the same rules as those of a source. */
public final class LocalSlots {
  private static final int MIN_LONG_STAGE_COUNT = 4;

  private final SlotScheduler scheduler = new SlotScheduler(System::nanoTime);
  private final int connectionCount;

  /** Long stages can fill every core, and short ones get a third as many slots again. */
  public LocalSlots(int coreCount) {
    this(coreCount, Integer.MAX_VALUE);
  }

  /**
   * At most {@code maxStageCount} stages run at once, including those that have turned out long.
   */
  LocalSlots(int coreCount, int maxStageCount) {
    int slotCount = Math.max(MIN_LONG_STAGE_COUNT, coreCount) * 4 / 3;
    connectionCount = Math.min(2 * slotCount, maxStageCount);
    // Only connections above the slot limit are kept for users with no running stage.
    scheduler.setSlotLimit(Math.min(slotCount, connectionCount - 1));
    checkRunningStages();
  }

  /** Returns the most stages that ever run at once. */
  public int getConnectionCount() {
    return connectionCount;
  }

  SlotScheduler.Slot requestSlot(String user, double idleSeconds) {
    return requestSlot(user, idleSeconds, System.nanoTime());
  }

  SlotScheduler.Slot requestSlot(String user, double idleSeconds, long arrivalNanos) {
    return scheduler.requestSlot(user, idleSeconds, 1, arrivalNanos);
  }

  /** See {@link DrainRate#stallSeconds}. */
  double getStallSeconds() {
    return scheduler.getDrainRate().stallSeconds();
  }

  /** See {@link DrainRate#longStallSeconds}. */
  double getLongStallSeconds() {
    return scheduler.getDrainRate().longStallSeconds();
  }

  /** Call this periodically, so that stages which have turned out long free their slots. */
  void checkRunningStages() {
    scheduler.updateConnections(connectionCount, 0);
  }
}
