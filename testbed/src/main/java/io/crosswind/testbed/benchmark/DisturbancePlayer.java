package io.crosswind.testbed.benchmark;

import com.google.common.util.concurrent.Futures;
import io.crosswind.testbed.fleet.Fleet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Applies and reverts disturbances on schedule, from its construction until it is closed. */
public final class DisturbancePlayer implements AutoCloseable {
  private final Fleet fleet;
  private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1);
  private final List<Future<?>> tasks = new ArrayList<>();
  private final Set<Disturbance.Effect> activeEffects = ConcurrentHashMap.newKeySet();

  /** Disturbances of one source or link must not overlap. */
  public DisturbancePlayer(Fleet fleet, List<Disturbance> disturbances) {
    this.fleet = fleet;
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    for (Disturbance disturbance : disturbances) {
      Disturbance.Effect effect = disturbance.effect();
      scheduleTask(
          disturbance.startSeconds(),
          () -> {
            activeEffects.add(effect);
            effect.applyTo(fleet);
          });
      scheduleTask(disturbance.endSeconds(), () -> revertEffect(effect));
    }
  }

  private void scheduleTask(double delaySeconds, Runnable task) {
    tasks.add(executor.schedule(task, (long) (delaySeconds * 1e6), TimeUnit.MICROSECONDS));
  }

  private void revertEffect(Disturbance.Effect effect) {
    effect.revertOn(fleet);
    activeEffects.remove(effect);
  }

  /** Reverts the active disturbances, and throws if any disturbance could not be applied. */
  @Override
  public void close() {
    executor.close();
    activeEffects.forEach(this::revertEffect);
    tasks.stream().filter(task -> !task.isCancelled()).forEach(Futures::getUnchecked);
  }
}
