package io.crosswind.server.local;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Detects that the positions in a composite value's text now belong to other attributes. Saved
 * views and temporary tables store such text.
 */
public final class AttributeBindings {
  private AttributeBindings() {}

  /** Returns the attribute names by type. {@link ViewEditor} adapts the row types of relations. */
  static Map<String, List<String>> readViewAttributes(
      PipelineExecutor pipeline, String quotedName) {
    return readAttributes(pipeline, EnumLabelBindings.VIEW_TYPES_SQL, "relkind = 'c'", quotedName);
  }

  /** Returns the attribute names of each composite type in the definition of {@code quotedName}. */
  public static Map<String, List<String>> readTableAttributes(
      PipelineExecutor pipeline, String quotedName) {
    return readAttributes(pipeline, EnumLabelBindings.TABLE_TYPES_SQL, "true", quotedName);
  }

  /**
   * Throws SQLSTATE 55000 if a type of {@code view} has other attributes. If their count differs,
   * PostgreSQL rejects the literals itself.
   */
  static void checkAttributes(PipelineExecutor pipeline, ViewDefinition view) {
    readCurrentAttributes(pipeline, view.attributeNames())
        .forEach((type, names) -> {
          List<String> savedNames = view.attributeNames().getOrDefault(type, names);
          if (names.size() == savedNames.size() && !names.equals(savedNames)) {
            throw createChangeError(type, "replace the view");
          }
        });
  }

  /** Throws SQLSTATE 55000 if a type of {@code table} has other attributes. */
  public static void checkAttributes(
      PipelineExecutor pipeline, QueryContext.TableDefinition table) {
    readCurrentAttributes(pipeline, table.attributeNames())
        .forEach((type, names) -> {
          if (!names.equals(table.attributeNames().get(type))) {
            throw createChangeError(
                type, "drop temporary table \"%s\" and create it again".formatted(table.name()));
          }
        });
  }

  private static QueryException createChangeError(String type, String hint) {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the attributes of type %s have changed; %s".formatted(type, hint));
  }

  private static Map<String, List<String>> readCurrentAttributes(
      PipelineExecutor pipeline, Map<String, List<String>> savedNames) {
    return savedNames.isEmpty()
        ? Map.of()
        : readAttributes(
            pipeline,
            "SELECT unnest($1::text[])",
            "true",
            ArrayLiterals.encodeStrings(savedNames.keySet()));
  }

  private static Map<String, List<String>> readAttributes(
      PipelineExecutor pipeline, String typesSql, String condition, String parameter) {
    String sql =
        """
        SELECT name, attname FROM (%s) AS types (name)
          JOIN pg_type t ON t.oid = to_regtype(name) JOIN pg_class c ON c.oid = typrelid
          JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        WHERE %s ORDER BY attnum\
        """
            .formatted(typesSql, condition);
    return pipeline
        .executePipeline(List.of(Command.of(sql, parameter)))
        .getFirst()
        .getRows()
        .stream()
        .collect(
            Collectors.groupingBy(
                row -> row.getString(0),
                TreeMap::new,
                Collectors.mapping(row -> row.getString(1), Collectors.toList())));
  }
}
