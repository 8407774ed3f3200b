package io.crosswind.server.catalog;

import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.source.SourceSchema;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Names a source's tables without their schemas. */
final class TableAliases {
  private TableAliases() {}

  /**
   * Returns the tables by alias. The alias is the table's own name if it is in schema {@code
   * public} or no other table has that name, and otherwise {@code SCHEMA.TABLE}.
   */
  static Map<String, SourceTable> mapAliases(SourceSchema schema) {
    Map<String, Long> nameCounts =
        schema.tables().stream()
            .collect(Collectors.groupingBy(table -> table.name().name(), Collectors.counting()));
    Map<String, SourceTable> tables = new LinkedHashMap<>();
    for (SourceTable table : schema.tables()) {
      TableName name = table.name();
      if (name.schema().equals("public")) {
        tables.put(name.name(), table);
      } else {
        tables.putIfAbsent(
            nameCounts.getOrDefault(name.name(), 0L) == 1
                ? name.name()
                : name.schema() + "." + name.name(),
            table);
      }
    }
    return tables;
  }
}
