package io.crosswind.server.catalog;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.source.SourceSchema;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives a mapped column's expression the operators of extension types. Under {@code search_path =
 * pg_catalog}, {@code =} on {@code citext} would silently be that of {@code text}.
 */
final class MappedOperators {
  private MappedOperators() {}

  /**
   * Returns {@code schema}, in which each table with such an expression is read under the role's
   * path.
   */
  static SourceSchema markTables(
      ClusterConfig config, String source, SourceSchema schema, TableBindings bindings) {
    Map<TableName, SourceTable> marked = new HashMap<>();
    for (TableConfig table : config.tables()) {
      for (TableConfig.Partition partition : table.partitions()) {
        if (partition.source().equals(source) && !partition.columns().isEmpty()) {
          bindings
              .findTableName(partition)
              .flatMap(schema::findTable)
              .ifPresent(stored ->
                  marked.put(
                      stored.name(),
                      markTable(
                          marked.getOrDefault(stored.name(), stored),
                          partition.columns().values(),
                          schema)));
        }
      }
    }
    return marked.isEmpty()
        ? schema
        : schema.withTables(
            schema.tables().stream()
                .map(table -> marked.getOrDefault(table.name(), table))
                .toList());
  }

  static SourceTable markTable(
      SourceTable table, Collection<String> expressions, SourceSchema schema) {
    return expressions.stream().anyMatch(sql -> usesBaseType(sql, table, schema))
        ? table.withTraits(table.traits().withRoleSettings())
        : table;
  }

  private static boolean usesBaseType(String sql, SourceTable stored, SourceSchema schema) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    Set<String> names =
        tokens.stream()
            .filter(SqlToken::isIdentifier)
            .map(SqlToken::value)
            .collect(Collectors.toSet());
    return tokens.size() > 1
        && stored.columns().stream()
            .anyMatch(column -> names.contains(column.name()) && containsBaseType(column, schema));
  }

  private static boolean containsBaseType(Column column, SourceSchema schema) {
    return schema.types().stream()
        .filter(type -> type.name().equals(TypeMerger.removeSuffix(column.type().name())))
        .anyMatch(type ->
            type.kind() == SourceSchema.TypeKind.OPAQUE
                || type.members().stream().anyMatch(member -> containsBaseType(member, schema)));
  }
}
