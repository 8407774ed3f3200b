package io.crosswind.server.engine.runtime;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs independent pieces of work. */
public interface TaskRunner {
  /** Runs them one after another, as a task must, because it may not wait for other tasks. */
  TaskRunner SERIAL = (count, _, action) -> IntStream.range(0, count).forEach(action);

  /** Runs {@code action} for each index below {@code count}, on {@code rowCount} rows in all. */
  void runTasks(int count, long rowCount, IntConsumer action);
}
