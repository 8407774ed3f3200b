package io.crosswind.server.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A logical table in schema public: the UNION ALL of the same-named table of each partition. */
public record TableConfig(
    String name, @Nullable String partitionColumn, List<Partition> partitions) {
  /**
   * One source's part of the table.
   *
   * @param values the declared values of the partition column as text; empty if undeclared
   */
  public record Partition(String source, List<String> values) {}
}
