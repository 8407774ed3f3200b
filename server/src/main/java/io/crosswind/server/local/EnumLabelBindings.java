package io.crosswind.server.local;

import com.google.common.base.CharMatcher;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.TypeBinding;
import io.crosswind.server.query.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Detects that a name in a saved view's text or a temporary table now belongs to another enum
 * label.
 */
public final class EnumLabelBindings {
  /** Array, range and composite literals escape with these characters. */
  private static final CharMatcher ESCAPE_CHARACTERS = CharMatcher.anyOf("\"\\");

  /** The types that a subquery returns, and the types that those consist of. */
  static final String TYPES_SQL =
      """
      WITH RECURSIVE used (id) AS (
        %s
        UNION SELECT unnest(ARRAY[typelem, typbasetype]
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
            || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)))
          FROM used JOIN pg_type ON oid = id)
      SELECT concat(typnamespace::regnamespace, '.', quote_ident(typname)) FROM used JOIN pg_type ON oid = id\
      """;

  static final String VIEW_TYPES_SQL =
      TYPES_SQL.formatted(
          "SELECT refobjid FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid"
              + " WHERE ev_class = to_regclass($1) AND refclassid = 'pg_type'::regclass");

  /** The types of a table's columns, and those in its defaults, constraints and indexes. */
  static final String DIRECT_TABLE_TYPES_SQL =
      """
      SELECT atttypid FROM pg_attribute WHERE attrelid = to_regclass($1)
      UNION SELECT on_type.refobjid FROM pg_depend on_table JOIN pg_depend on_type USING (classid, objid)
        WHERE on_table.refclassid = 'pg_class'::regclass AND on_table.refobjid = to_regclass($1)
          AND on_type.refclassid = 'pg_type'::regclass\
      """;

  static final String TABLE_TYPES_SQL = TYPES_SQL.formatted(DIRECT_TABLE_TYPES_SQL);

  private EnumLabelBindings() {}

  /** Returns, by ID, the labels that the literals of the view {@code quotedName} may contain. */
  static Map<String, String> readViewLabels(
      ViewEditor editor, String quotedName, String deparsedSql, Catalog catalog) {
    String literals =
        SqlLexer.tokenizeSql(deparsedSql).stream()
            .filter(token -> token.kind() == SqlToken.Kind.STRING)
            .map(token -> ESCAPE_CHARACTERS.removeFrom(token.value()))
            .collect(Collectors.joining("\""));
    Map<String, String> labelsById =
        collectLabels(editor.queryCatalog(VIEW_TYPES_SQL, quotedName), catalog);
    labelsById.values().removeIf(label -> !literals.contains(ESCAPE_CHARACTERS.removeFrom(label)));
    return labelsById;
  }

  /** Returns, by ID, all labels of the enums in the definition of the table {@code quotedName}. */
  public static Map<String, String> readTableLabels(
      PipelineExecutor pipeline, String quotedName, Catalog catalog) {
    List<CommandResult.Row> typeRows =
        pipeline
            .executePipeline(List.of(Command.of(TABLE_TYPES_SQL, quotedName)))
            .getFirst()
            .getRows();
    return collectLabels(typeRows, catalog);
  }

  /**
   * Throws SQLSTATE 55000 if the name of a label or attribute in {@code view} has passed to
   * another.
   */
  static void checkLabels(ViewDefinition view, Catalog catalog) {
    checkLabels(view.enumLabels(), view.typeBindings(), catalog, "replace the view");
    AttributeBindings.checkAttributeIds(view.typeBindings(), catalog, "replace the view");
  }

  /**
   * Throws SQLSTATE 55000 if a label of {@code table} was renamed, and another has its name, or if
   * the name of one of its types now stands for another.
   */
  public static void checkLabels(QueryContext.TableDefinition table, Catalog catalog) {
    String hint = "drop temporary table \"%s\" and create it again".formatted(table.name());
    checkLabels(table.enumLabels(), table.typeBindings(), catalog, hint);
    TypeBindings.checkTableBindings(table.typeBindings(), catalog, hint);
    AttributeBindings.checkAttributeIds(table.typeBindings(), catalog, hint);
  }

  private static void checkLabels(
      Map<String, String> savedLabels, List<TypeBinding> bindings, Catalog catalog, String hint) {
    savedLabels.forEach((id, savedLabel) -> {
      for (UserType type : catalog.userTypes()) {
        String currentLabel = type.labelsById().getOrDefault(id, savedLabel);
        if (!currentLabel.equals(savedLabel)
            && type.labels().contains(savedLabel)
            && bindings.stream().noneMatch(binding -> hasSameLabels(binding, type))) {
          throw new QueryException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "a label of enum %s was renamed, and another label has its name now; %s"
                  .formatted(type.name(), hint));
        }
      }
    });
  }

  /**
   * Returns whether {@code type} and its first source have the labels of {@code binding}, in the
   * same order. A label cannot be dropped or moved, so each then has its saved name, even if the
   * restore of a dump has assigned its ID to another.
   */
  private static boolean hasSameLabels(TypeBinding binding, UserType type) {
    return binding.key().equals("TYPE " + type.name())
        && binding.labels().equals(type.labels())
        && Set.copyOf(binding.labelsById().values()).equals(Set.copyOf(type.labelsById().values()));
  }

  private static Map<String, String> collectLabels(
      List<CommandResult.Row> typeRows, Catalog catalog) {
    Map<String, String> labelsById = new TreeMap<>();
    selectTypes(typeRows, catalog)
        .filter(type -> !type.labels().isEmpty())
        .forEach(type -> labelsById.putAll(type.labelsById()));
    return labelsById;
  }

  private static Stream<UserType> selectTypes(List<CommandResult.Row> typeRows, Catalog catalog) {
    List<String> typeNames = typeRows.stream().map(row -> row.getString(0)).toList();
    return catalog.userTypes().stream().filter(type -> typeNames.contains(type.name()));
  }
}
