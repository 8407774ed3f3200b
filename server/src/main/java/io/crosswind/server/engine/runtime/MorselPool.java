package io.crosswind.server.engine.runtime;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The platform threads that compute for all stages of a node. One task for each core runs at a
 * time, in the order of deadlines that favor the stages which have recently had the least CPU time.
 * A task that yields keeps its thread, so it never waits for the end of another. Thread-safe.
 */
public final class MorselPool implements AutoCloseable {
  /** Bounds threads and memory. Beyond it, only a stage without a started task starts one. */
  private static final int MAX_STARTED_TASKS_PER_CORE = 5;

  /**
   * Short queries get three times the weight. A much lower priority would delay safepoints; see
   * journal/vectorized-engine.md.
   */
  private static final int NICE_INCREMENT = 5;

  private static final Comparator<Task> DEADLINE_ORDER =
      (first, second) -> Long.signum(first.deadlineNanos() - second.deadlineNanos());

  private final int threadCount;
  private final int niceValue = ThreadPriority.addNiceValue(0) + NICE_INCREMENT;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          0, Integer.MAX_VALUE, 1, TimeUnit.MINUTES, new SynchronousQueue<>(), PoolThread::new);
  private final Queue<Task> tasks = new PriorityQueue<>(DEADLINE_ORDER);
  private final Multiset<Object> startedOwners = HashMultiset.create();
  private int runningCount;

  /** If {@code isSuspended}, {@code action} only wakes the task's thread. */
  private record Task(long deadlineNanos, Object owner, Runnable action, boolean isSuspended) {}

  private final class PoolThread extends Thread {
    PoolThread(Runnable worker) {
      super(worker, "engine");
      setDaemon(true);
    }

    @Override
    public void run() {
      // A thread inherits the value of the thread that has started it.
      var _ = ThreadPriority.addNiceValue(niceValue - ThreadPriority.addNiceValue(0));
      super.run();
    }
  }

  public MorselPool(int threadCount) {
    this.threadCount = threadCount;
  }

  /** Ends each thread as soon as it is idle. */
  @Override
  public void close() {
    threads.setKeepAliveTime(0, TimeUnit.SECONDS);
  }

  int getThreadCount() {
    return threadCount;
  }

  /** {@code action} must not throw. */
  void submitTask(long deadlineNanos, Object owner, Runnable action) {
    var task = new Task(deadlineNanos, owner, action, false);
    synchronized (this) {
      if (runningCount == threadCount) {
        tasks.add(task);
        return;
      }
      runningCount++;
      startedOwners.add(owner);
    }
    dispatchTask(task);
  }

  /**
   * Suspends a long task if a task of another owner is due before {@code deadlineNanos}. It is then
   * due again at {@code resumeDeadlineNanos}.
   */
  void yieldToEarlierTask(long deadlineNanos, long resumeDeadlineNanos, Object owner) {
    if (!(Thread.currentThread() instanceof PoolThread)) {
      return;
    }
    var resumption = new Semaphore(0);
    Task earlierTask;
    synchronized (this) {
      earlierTask =
          pollTask(task -> !task.owner().equals(owner) && task.deadlineNanos() - deadlineNanos < 0);
      if (earlierTask == null) {
        return;
      }
      tasks.add(new Task(resumeDeadlineNanos, owner, resumption::release, true));
    }
    dispatchTask(earlierTask);
    resumption.acquireUninterruptibly();
  }

  private void dispatchTask(Task task) {
    if (task.isSuspended()) {
      task.action().run();
    } else {
      threads.execute(() -> runTasks(task));
    }
  }

  private void runTasks(Task firstTask) {
    for (Task task = firstTask; task != null; task = task.isSuspended() ? null : finishTask(task)) {
      task.action().run();
    }
  }

  /** Returns the task that gets the core next. */
  private synchronized @Nullable Task finishTask(Task task) {
    startedOwners.remove(task.owner());
    Task nextTask = pollTask(_ -> true);
    runningCount -= nextTask == null ? 1 : 0;
    return nextTask;
  }

  private @Nullable Task pollTask(Predicate<Task> condition) {
    Predicate<Task> isEligible = condition.and(this::canRun);
    Task task = tasks.peek();
    if (task != null && !isEligible.test(task)) {
      task = tasks.stream().filter(isEligible).min(DEADLINE_ORDER).orElse(null);
    }
    if (task != null) {
      tasks.remove(task);
      startedOwners.add(task.owner(), task.isSuspended() ? 0 : 1);
    }
    return task;
  }

  private boolean canRun(Task task) {
    return task.isSuspended()
        || startedOwners.size() < MAX_STARTED_TASKS_PER_CORE * threadCount
        || !startedOwners.contains(task.owner());
  }
}
