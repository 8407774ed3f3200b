package io.crosswind.server.engine.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The platform threads that compute for all stages of a node. Tasks run in the order of their
 * deadlines, which favor the stages that have recently had the least CPU time. Thread-safe.
 */
public final class MorselPool implements AutoCloseable {
  /** Bounds the stack of tasks that a thread has suspended in {@link #runEarlierTask}. */
  private static final int MAX_SUSPENDED_TASK_COUNT = 4;

  /**
   * Short queries get three times the weight. A much lower priority would delay safepoints; see
   * journal/vectorized-engine.md.
   */
  private static final int NICE_INCREMENT = 5;

  private static final Comparator<Task> DEADLINE_ORDER =
      (first, second) -> Long.signum(first.deadlineNanos() - second.deadlineNanos());

  private final PriorityBlockingQueue<Task> tasks = new PriorityBlockingQueue<>(64, DEADLINE_ORDER);
  private final List<PoolThread> threads;

  private record Task(long deadlineNanos, Object owner, @Nullable Runnable action) {}

  private final class PoolThread extends Thread {
    private int suspendedTaskCount;

    PoolThread(int index) {
      super("engine-" + index);
      setDaemon(true);
    }

    @Override
    public void run() {
      ThreadPriority.lowerPriority(NICE_INCREMENT);
      for (Runnable action = takeAction(); action != null; action = takeAction()) {
        action.run();
      }
    }
  }

  public MorselPool(int threadCount) {
    threads = IntStream.range(0, threadCount).mapToObj(PoolThread::new).toList();
    threads.forEach(Thread::start);
  }

  /** Ends the threads after the tasks that are queued. */
  @Override
  public void close() {
    threads.forEach(_ -> tasks.add(new Task(System.nanoTime() + Long.MAX_VALUE / 4, this, null)));
  }

  int getThreadCount() {
    return threads.size();
  }

  /** {@code action} must not throw. */
  void submitTask(long deadlineNanos, Object owner, Runnable action) {
    tasks.add(new Task(deadlineNanos, owner, action));
  }

  /**
   * Lets a long task give way to one task of another owner that is due before {@code
   * deadlineNanos}.
   */
  void runEarlierTask(long deadlineNanos, Object owner) {
    if (!(Thread.currentThread() instanceof PoolThread thread)
        || thread.suspendedTaskCount == MAX_SUSPENDED_TASK_COUNT) {
      return;
    }
    Task task =
        tasks.stream()
            .filter(queued -> !queued.owner().equals(owner))
            .min(DEADLINE_ORDER)
            .orElse(null);
    if (task != null
        && task.action() != null
        && task.deadlineNanos() - deadlineNanos < 0
        && tasks.remove(task)) {
      thread.suspendedTaskCount++;
      task.action().run();
      thread.suspendedTaskCount--;
    }
  }

  private @Nullable Runnable takeAction() {
    return Uninterruptibles.takeUninterruptibly(tasks).action();
  }
}
