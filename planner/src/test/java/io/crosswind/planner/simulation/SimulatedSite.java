package io.crosswind.planner.simulation;

import io.crosswind.planner.cost.EventQueue;
import io.crosswind.planner.cost.SharedResource;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.DoublePredicate;

/** The true state of a server or node: processor sharing behind a FIFO queue for slots. */
final class SimulatedSite {
  /** The work between two reports of progress. */
  private static final double SLICE_SECONDS = 0.05;

  private final int coreCount;
  private final SharedResource processor;
  private final Queue<Runnable> waitingStages = new ArrayDeque<>();
  private int slotCount;
  private double backgroundProcessCount;

  SimulatedSite(EventQueue events, int coreCount) {
    this.coreCount = coreCount;
    slotCount = coreCount;
    processor = new SharedResource(events, this::computeSlowdown);
  }

  /** {@code onProgress} gets the finished fraction, from 0 to 1, and returns whether to go on. */
  void runStage(double idleSeconds, DoublePredicate onProgress) {
    waitingStages.add(() -> runSlice(idleSeconds, 0, onProgress));
    startWaitingStages();
  }

  private void runSlice(double idleSeconds, double attainedSeconds, DoublePredicate onProgress) {
    double totalSeconds = Math.max(1e-6, idleSeconds);
    if (onProgress.test(attainedSeconds / totalSeconds) && attainedSeconds < totalSeconds) {
      double nextSeconds = Math.min(totalSeconds, attainedSeconds + SLICE_SECONDS);
      processor.addTask(
          nextSeconds - attainedSeconds,
          1,
          () -> {
            runSlice(idleSeconds, nextSeconds, onProgress);
            startWaitingStages();
          });
    }
  }

  void setSlowdown(double slowdown) {
    double newProcessCount = slowdown > 1 ? slowdown * coreCount - 1 : 0;
    processor.setSecondsPerUnit(count -> Math.max(1, (newProcessCount + count) / coreCount));
    backgroundProcessCount = newProcessCount;
  }

  void setSlotCount(int newSlotCount) {
    slotCount = newSlotCount;
    startWaitingStages();
  }

  int getSlotCount() {
    return slotCount;
  }

  int getRunningCount() {
    return (int) processor.getTaskCount();
  }

  int getBusyBackendCount() {
    return (int) Math.round(backgroundProcessCount);
  }

  double computeSlowdown(double stageCount) {
    return Math.max(1, (backgroundProcessCount + stageCount) / coreCount);
  }

  private void startWaitingStages() {
    while (getRunningCount() < slotCount && !waitingStages.isEmpty()) {
      waitingStages.remove().run();
    }
  }
}
