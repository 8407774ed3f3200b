package io.crosswind.server.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An entry of {@code tables} with {@code all_tables}: each table that all {@code members} have is a
 * logical table, unless another entry or a view has its name.
 *
 * @param schema null for the tables that {@code SOURCE.TABLE} names
 */
public record AllTablesConfig(String group, List<String> members, @Nullable String schema) {
  public TableConfig createTable(String name) {
    return new TableConfig(
        name,
        null,
        false,
        List.of(),
        false,
        members.stream()
            .map(member -> new TableConfig.Partition(member, schema, name, Map.of(), List.of()))
            .toList(),
        group);
  }
}
