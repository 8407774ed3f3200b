package io.crosswind.planner.cost;

import java.util.PriorityQueue;
import java.util.function.DoubleUnaryOperator;

/**
 * A simulated server, node or link that serves all its tasks at the same rate (processor sharing).
 *
 * <p>Every task receives the same service, so one counter of attained service replaces a counter
 * for each task, and an arrival or a completion takes logarithmic time.
 */
public final class SharedResource {
  private record Task(double finalService, double weight, Runnable onFinish)
      implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return Double.compare(finalService, other.finalService);
    }
  }

  private final EventQueue events;
  private final PriorityQueue<Task> tasks = new PriorityQueue<>(4);
  private DoubleUnaryOperator secondsPerUnit;
  private double totalWeight;
  private double attainedService;
  private double updateSeconds;
  private long scheduleVersion;

  /** {@code secondsPerUnit} maps the number of tasks to the time that one unit of work takes. */
  public SharedResource(EventQueue events, DoubleUnaryOperator secondsPerUnit) {
    this.events = events;
    this.secondsPerUnit = secondsPerUnit;
  }

  /** Adds {@code weight} equal tasks of {@code work} units each. */
  public void addTask(double work, double weight, Runnable onFinish) {
    advanceService();
    tasks.add(new Task(attainedService + work, weight, onFinish));
    totalWeight += weight;
    scheduleCompletion();
  }

  public void setSecondsPerUnit(DoubleUnaryOperator newSecondsPerUnit) {
    advanceService();
    secondsPerUnit = newSecondsPerUnit;
    scheduleCompletion();
  }

  public double getTaskCount() {
    return totalWeight;
  }

  private void advanceService() {
    if (!tasks.isEmpty()) {
      attainedService +=
          (events.getNowSeconds() - updateSeconds) / secondsPerUnit.applyAsDouble(totalWeight);
    }
    updateSeconds = events.getNowSeconds();
  }

  private void scheduleCompletion() {
    long version = ++scheduleVersion;
    Task next = tasks.peek();
    if (next != null) {
      events.scheduleAfter(
          (next.finalService() - attainedService) * secondsPerUnit.applyAsDouble(totalWeight),
          () -> {
            if (version == scheduleVersion) {
              finishNextTask();
            }
          });
    }
  }

  private void finishNextTask() {
    advanceService();
    Task task = tasks.remove();
    totalWeight = tasks.isEmpty() ? 0 : totalWeight - task.weight();
    scheduleCompletion();
    task.onFinish().run();
  }
}
