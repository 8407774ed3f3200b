package io.crosswind.server.engine.runtime;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import java.util.function.Consumer;

/** Orders text as the private PostgreSQL does, which alone knows its collations. */
public interface Collations {
  /** Returns whether Java's keys of {@code type} already sort as its values do. */
  boolean isOrderKnown(ValueType type);

  /**
   * Passes on the second column of {@code rows}, a {@code bigint}, in the order of the first, which
   * has {@code type}. It blocks, so only the driver calls it.
   */
  void sortValues(Spool rows, ValueType type, Consumer<Batch> sink);
}
