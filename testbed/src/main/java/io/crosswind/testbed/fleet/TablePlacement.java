package io.crosswind.testbed.fleet;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a logical table's rows are: one entry of {@code tables} in the configuration file. */
public sealed interface TablePlacement {
  String name();

  /** A table in one source. */
  record Single(String name, String source) implements TablePlacement {}

  /** The union of the same-named table of several sources. */
  record Partitioned(String name, @Nullable String partitionColumn, List<Partition> partitions)
      implements TablePlacement {}

  /** One source's part of a table. Empty {@code values} declare nothing. */
  record Partition(String source, List<String> values) {}
}
