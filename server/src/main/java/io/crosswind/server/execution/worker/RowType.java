package io.crosswind.server.execution.worker;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The type of a whole row of a table or view. The private PostgreSQL resolves it by name when a
 * stage runs.
 *
 * @param columns the name and type of each column, in order; for a temporary type, as in CREATE
 *     TYPE
 */
public record RowType(TableName relation, List<String> columns) {
  /** The planner appends such columns to a query's own catalog. */
  private static final String COMPUTED_COLUMN_PREFIX = "computed#";

  private static final String IDENTIFIER = "((?:\"[^\"]*+\")++|[a-z_][a-z0-9_]*+)";

  /**
   * A qualified name in a cast, a RETURNING clause, a column definition or the text of a {@code
   * ValueType}.
   */
  private static final Pattern TYPE_NAME =
      Pattern.compile(
          "(?:::| AS |RETURNING |[a-z0-9_\"] |\\[name=)(?=%1$s\\.%1$s)".formatted(IDENTIFIER));

  /** Returns the row types that {@code stageText} names, each after those of its columns. */
  static List<RowType> listUsedTypes(String stageText, Catalog catalog) {
    SequencedSet<RowType> types = new LinkedHashSet<>();
    if (mayHaveQualifiedName(stageText)) {
      collectTypes(stageText, catalog, types);
    }
    return List.copyOf(types);
  }

  /** Spares most stages {@link #TYPE_NAME}, which is tried at each character. */
  private static boolean mayHaveQualifiedName(String text) {
    for (int index = text.indexOf('.'); index >= 0; index = text.indexOf('.', index + 1)) {
      if (index + 1 < text.length() && !Character.isDigit(text.charAt(index + 1))) {
        return true;
      }
    }
    return false;
  }

  static Optional<RowType> findType(TableName relation, Catalog catalog) {
    return Optional.ofNullable(catalog.tables().get(relation))
        .map(LogicalTable::columns)
        .or(() -> Optional.ofNullable(catalog.viewColumns().get(relation)))
        .map(columns ->
            new RowType(
                relation,
                columns.stream()
                    .filter(column -> !column.name().startsWith(COMPUTED_COLUMN_PREFIX))
                    .map(column ->
                        hasTemporarySchema(relation)
                            ? formatAttribute(column)
                            : column.name() + "::" + column.type().name())
                    .toList()));
  }

  /** Returns whether the stage must create this type, because no node's schema has it any more. */
  boolean isTemporary() {
    return hasTemporarySchema(relation);
  }

  private static boolean hasTemporarySchema(TableName relation) {
    return relation.schema().equals("pg_temp");
  }

  String formatCreateStatement() {
    return "CREATE TYPE %s AS (%s)"
        .formatted(SqlText.quoteTableName(relation), String.join(", ", columns));
  }

  private static String formatAttribute(Column column) {
    String collation = column.type().collation();
    return SqlText.quoteIdentifier(column.name())
        + " "
        + column.type().name()
        + (collation == null ? "" : " COLLATE " + collation);
  }

  private static void collectTypes(String text, Catalog catalog, SequencedSet<RowType> types) {
    Matcher name = TYPE_NAME.matcher(text);
    while (name.find()) {
      Optional<RowType> type =
          findType(
              new TableName(unquoteIdentifier(name.group(1)), unquoteIdentifier(name.group(2))),
              catalog);
      if (type.isPresent() && types.add(type.get())) {
        type.get().columns().forEach(column -> collectTypes(column, catalog, types));
        types.addLast(type.get());
      }
    }
  }

  private static String unquoteIdentifier(String identifier) {
    return identifier.startsWith("\"")
        ? identifier.substring(1, identifier.length() - 1).replace("\"\"", "\"")
        : identifier;
  }
}
