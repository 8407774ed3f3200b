package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.ValueType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Derives a logical table's columns from those of its partitions. */
final class PartitionMerger {

  /** Modifiers that limit what is stored, and change neither a value's text nor its comparisons. */
  private static final Pattern LIMIT_MODIFIER_PATTERN =
      Pattern.compile("(?<=^(?:character varying|numeric|timestamp|time))\\([-\\d,]+\\)");

  private PartitionMerger() {}

  /**
   * Returns the columns that every partition has, in the order of the first, so that a column can
   * be added to one source after another. Throws if a column's type or collation differs.
   */
  static List<Column> mergeColumns(String tableName, List<SourceTable> partitions) {
    SourceTable first = partitions.getFirst();
    Map<String, Column> merged = new LinkedHashMap<>();
    first.columns().forEach(column -> merged.put(column.name(), column));
    for (SourceTable partition : partitions) {
      merged
          .keySet()
          .retainAll(partition.columns().stream().map(Column::name).collect(Collectors.toSet()));
    }
    for (SourceTable partition : partitions) {
      for (Column column : partition.columns()) {
        merged.computeIfPresent(
            column.name(),
            (name, known) -> {
              ValueType type =
                  known.type().equals(column.type()) ? known.type() : removeLimit(known.type());
              if (!type.equals(column.type()) && !type.equals(removeLimit(column.type()))) {
                throw new QueryException(
                    SqlState.DATATYPE_MISMATCH,
                    "column \"%s\" of table \"%s\" is %s at source \"%s\" but %s at source \"%s\""
                        .formatted(
                            name,
                            tableName,
                            describeType(column.type()),
                            partition.source(),
                            describeType(known.type()),
                            first.source()));
              }
              return new Column(name, type, known.isNotNull() && column.isNotNull());
            });
      }
    }
    return List.copyOf(merged.values());
  }

  private static ValueType removeLimit(ValueType type) {
    return new ValueType(
        LIMIT_MODIFIER_PATTERN.matcher(type.name()).replaceFirst(""), type.collation());
  }

  private static String describeType(ValueType type) {
    return type.collation() == null ? type.name() : type.name() + " COLLATE " + type.collation();
  }
}
