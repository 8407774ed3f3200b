package io.crosswind.planner.simulation;

import io.crosswind.planner.cost.EventQueue;
import io.crosswind.planner.cost.SharedResource;
import java.util.ArrayDeque;
import java.util.Queue;

/** The true state of a server or node: processor sharing behind a FIFO queue for slots. */
final class SimulatedSite {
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

  void runStage(double idleSeconds, Runnable onStart, Runnable onFinish) {
    waitingStages.add(() -> {
      onStart.run();
      processor.addTask(
          idleSeconds,
          1,
          () -> {
            onFinish.run();
            startWaitingStages();
          });
    });
    startWaitingStages();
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
