package io.crosswind.server.local;

import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.TypeBinding;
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
  /** Precedes the name in the key of a {@link TypeBinding} for a relation's row type. */
  private static final String ROW_TYPE_PREFIX = "ROW TYPE ";

  /**
   * The types of a view's constants other than NULL and of its row constructors, with their parts.
   * pg_depend also has the type of a NULL, such as the implicit ELSE of a CASE.
   */
  private static final String VIEW_CONSTANT_TYPES_SQL =
      EnumLabelBindings.TYPES_SQL.formatted(
          """
          SELECT coalesce(type_ids[1], type_ids[2])::oid FROM pg_rewrite,
            regexp_matches(ev_action::text, ':consttype ([0-9]{5,}) [^{}]* :constisnull false|:row_typeid ([0-9]+)', 'g') AS type_ids
          WHERE ev_class = to_regclass($1)\
          """);

  /**
   * The types whose attribute names a view depends on. A field selection, or the alias list of a
   * function in FROM, may refer to an attribute of any of its types.
   */
  private static final String VIEW_ATTRIBUTE_TYPES_SQL =
      """
      (%s) UNION SELECT name FROM (%s) AS view_types (name) WHERE EXISTS (
        SELECT FROM pg_rewrite WHERE ev_class = to_regclass($1) AND ev_action::text ~ '[{](FIELDSELECT|RANGETBLFUNCTION) ')\
      """
          .formatted(VIEW_CONSTANT_TYPES_SQL, EnumLabelBindings.VIEW_TYPES_SQL);

  private AttributeBindings() {}

  /** Returns the attribute names by type. {@link ViewEditor} adapts the row types of relations. */
  static Map<String, List<String>> readViewAttributes(
      PipelineExecutor pipeline, String quotedName) {
    return readAttributes(pipeline, VIEW_ATTRIBUTE_TYPES_SQL, "relkind = 'c'", quotedName);
  }

  /**
   * Returns {@code bindings} without the attribute IDs of the composite types on whose attributes
   * the view {@code quotedName} does not depend, so that {@link #checkAttributeIds} skips those
   * types.
   */
  static List<TypeBinding> removeUnusedAttributeIds(
      ViewEditor editor, String quotedName, List<TypeBinding> bindings) {
    if (bindings.isEmpty()) {
      return bindings;
    }
    List<String> usedKeys =
        editor.queryCatalog(VIEW_ATTRIBUTE_TYPES_SQL, quotedName).stream()
            .map(row -> "TYPE " + row.getString(0))
            .toList();
    return bindings.stream()
        .map(binding ->
            !binding.labels().isEmpty() || usedKeys.contains(binding.key())
                ? binding
                : new TypeBinding(
                    binding.key(),
                    binding.definitionHash(),
                    binding.sourceNames(),
                    binding.labels(),
                    binding.memberTypes(),
                    Map.of()))
        .toList();
  }

  /** Returns the attribute names of each composite type in the definition of {@code quotedName}. */
  public static Map<String, List<String>> readTableAttributes(
      PipelineExecutor pipeline, String quotedName) {
    return readAttributes(pipeline, EnumLabelBindings.TABLE_TYPES_SQL, "true", quotedName);
  }

  /**
   * Throws SQLSTATE 55000 if a type of {@code view} has another attribute at a saved position. If
   * it has fewer attributes, PostgreSQL rejects the literals and alias lists itself.
   */
  static void checkAttributes(PipelineExecutor pipeline, ViewDefinition view) {
    readCurrentAttributes(pipeline, view.attributeNames())
        .forEach((type, names) -> {
          List<String> savedNames = view.attributeNames().getOrDefault(type, names);
          if (names.size() >= savedNames.size()
              && !names.subList(0, savedNames.size()).equals(savedNames)) {
            throw createChangeError(type, "replace the view");
          }
        });
  }

  /**
   * Returns the column types of each relation whose row type is in the definition of {@code
   * quotedName}.
   */
  static List<TypeBinding> readRowTypeBindings(PipelineExecutor pipeline, String quotedName) {
    return readColumnTypes(pipeline, EnumLabelBindings.TABLE_TYPES_SQL, quotedName)
        .entrySet()
        .stream()
        .map(type ->
            new TypeBinding(
                ROW_TYPE_PREFIX + type.getKey(), 0, Map.of(), List.of(), type.getValue(), Map.of()))
        .toList();
  }

  /**
   * Throws SQLSTATE 55000 if a type of {@code table} has other attributes, or if the new type of a
   * relation's column could change the values in its stored rows.
   */
  public static void checkAttributes(
      PipelineExecutor pipeline, QueryContext.TableDefinition table) {
    String hint = "drop temporary table \"%s\" and create it again".formatted(table.name());
    readCurrentAttributes(pipeline, table.attributeNames())
        .forEach((type, names) -> {
          if (!names.equals(table.attributeNames().get(type))) {
            throw createChangeError(type, hint);
          }
        });
    for (TypeBinding saved : table.typeBindings()) {
      if (saved.key().startsWith(ROW_TYPE_PREFIX)) {
        String type = saved.key().substring(ROW_TYPE_PREFIX.length());
        readColumnTypes(pipeline, "SELECT $1::text", type)
            .getOrDefault(type, Map.of())
            .forEach((column, columnType) -> {
              if (!LosslessTypeChanges.preservesSemantics(
                  saved.memberTypes().getOrDefault(column, ""), columnType)) {
                throw createChangeError(type, hint);
              }
            });
      }
    }
  }

  /** Throws SQLSTATE 55000 if an attribute's name has passed to another attribute of its type. */
  static void checkAttributeIds(List<TypeBinding> bindings, Catalog catalog, String hint) {
    for (TypeBinding saved : bindings) {
      for (UserType type : catalog.userTypes()) {
        if (saved.key().equals("TYPE " + type.name())
            && hasReplacedAttribute(saved.labelsById(), type)) {
          throw createChangeError(type.name(), hint);
        }
      }
    }
  }

  /**
   * Returns whether a name in {@code savedNamesById} has another attribute number in {@code type}.
   */
  static boolean hasReplacedAttribute(Map<String, String> savedNamesById, UserType type) {
    return type.labels().isEmpty()
        && !Maps.difference(
                mapAttributeNumbers(savedNamesById), mapAttributeNumbers(type.labelsById()))
            .entriesDiffering()
            .isEmpty();
  }

  /** Each key has the source, the relation's OID and the attribute's name. */
  private static Map<String, String> mapAttributeNumbers(Map<String, String> namesById) {
    Map<String, String> numbers = new TreeMap<>();
    namesById.forEach((id, name) -> {
      int numberStart = id.lastIndexOf('.') + 1;
      numbers.put(id.substring(0, numberStart) + name, id.substring(numberStart));
    });
    return numbers;
  }

  /**
   * Returns the types by row type and column, under names that do not depend on the search path.
   */
  private static Map<String, Map<String, String>> readColumnTypes(
      PipelineExecutor pipeline, String typesSql, String parameter) {
    String sql =
        """
        SELECT name, attname, CASE WHEN atttypid < 16384 THEN replace(format_type(atttypid, atttypmod), 'pg_catalog.', '')
            ELSE (pg_identify_object('pg_type'::regclass, atttypid, 0)).identity END
        FROM (%s) AS types (name)
          JOIN pg_type t ON t.oid = to_regtype(name) JOIN pg_class c ON c.oid = typrelid AND relkind <> 'c'
          JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped\
        """
            .formatted(typesSql);
    return pipeline
        .executePipeline(List.of(Command.of(sql, parameter)))
        .getFirst()
        .getRows()
        .stream()
        .collect(
            Collectors.groupingBy(
                row -> row.getString(0),
                TreeMap::new,
                Collectors.toMap(row -> row.getString(1), row -> row.getString(2))));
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
