package io.crosswind.server.local.schema;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.dependency.CatalogObjects;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.ViewDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Resolves the multiranges in a view of 0.2.0. That release had one opaque type for all multiranges
 * of a name, whereas each definition now has its own logical name.
 */
final class MultirangeNames {
  private static final int MAX_VARIANT_COUNT = 32;

  /** The type of a cast. {@code candidateNames} starts with the name that the text has. */
  private record TypeReference(int start, int end, List<String> candidateNames) {}

  private MultirangeNames() {}

  /** Returns {@code view} with the imported multiranges in place of the opaque types. */
  static ViewDefinition resolveTypes(ViewEditor editor, ViewDefinition view, Catalog catalog) {
    if (view.origin() != null || view.settings() != null) {
      return view;
    }
    List<UserType> multiranges = listTypesWithMultiranges(catalog);
    if (multiranges.isEmpty()) {
      return view;
    }
    return new ViewDefinition(
        view.name(),
        resolveCasts(editor, view, multiranges),
        view.inputs().stream().map(input -> resolveReadTypes(editor, input, multiranges)).toList(),
        null,
        view.enumLabels(),
        null,
        view.attributeNames(),
        view.typeBindings());
  }

  /** Returns the multiranges and the types that contain one, which 0.2.0 merged as well. */
  private static List<UserType> listTypesWithMultiranges(Catalog catalog) {
    List<UserType> types = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (UserType type : catalog.userTypes()) {
      if (CatalogObjects.isMultirange(type)
          || CatalogObjects.mentionsAny(type.definition(), names)) {
        types.add(type);
        names.add(type.name());
      }
    }
    return types;
  }

  /** An input that was recorded from the schema that 0.2.0 cached has the opaque types. */
  private static ViewDefinition.Input resolveReadTypes(
      ViewEditor editor, ViewDefinition.Input input, List<UserType> multiranges) {
    var names = new StringJoiner(", ").add("('', '')");
    for (UserType type : multiranges) {
      type.sourceNames().values().stream()
          .findFirst()
          .ifPresent(sourceName ->
              names.add(
                  "(%s, %s)"
                      .formatted(
                          SqlText.quoteLiteral(type.name()), SqlText.quoteLiteral(sourceName))));
    }
    Map<String, String> opaqueTypes = new HashMap<>();
    editor
        .queryCatalog(formatOpaqueTypeQuery(names), SqlText.quoteTableName(input.name()))
        .forEach(row -> opaqueTypes.put(row.getString(0), row.getString(1)));
    Map<String, String> readTypes = new HashMap<>(input.readTypes());
    for (ViewEditor.InputColumn column : editor.readColumns(input.name())) {
      readTypes.replace(column.name(), opaqueTypes.getOrDefault(column.name(), ""), column.type());
    }
    return new ViewDefinition.Input(
        input.name(), input.columns(), readTypes, input.formerOwnerIds());
  }

  /** Like {@link ViewEditor#readColumns}, but a multirange has its source's name and no subtype. */
  private static String formatOpaqueTypeQuery(StringJoiner nameRows) {
    return """
    WITH RECURSIVE part (column_name, is_root, name, id, modifier) AS (
      SELECT attname, true, '', atttypid, -1 FROM pg_attribute WHERE attrelid = to_regclass($1) AND atttypid >= 16384
      UNION SELECT column_name, false, member.* FROM part JOIN pg_type t ON t.oid = id, LATERAL (
        SELECT '', greatest(typelem, typbasetype), typtypmod
        UNION ALL SELECT a.attname::text COLLATE "default", a.atttypid, a.atttypmod FROM pg_attribute a WHERE a.attrelid = typrelid AND a.attnum > 0 AND NOT a.attisdropped
        UNION ALL SELECT '', rngsubtype, -1 FROM pg_range WHERE id = rngtypid) AS member)
    SELECT column_name, min(type_name) FILTER (WHERE is_root) || ' /* ' || md5(string_agg(line, ',' ORDER BY line COLLATE "C")) || ' */'
    FROM part LEFT JOIN (VALUES %s) AS multirange (logical_name, source_name)
        ON format_type(id, modifier) IN (logical_name, logical_name || '[]'),
      coalesce(replace(format_type(id, modifier), logical_name, source_name), format_type(id, modifier)) AS type_name,
      concat(name, ' ', type_name) AS line
    GROUP BY column_name\
    """
        .formatted(nameRows);
  }

  /** Returns the text of {@code view}, unless it is valid only with other sources' multiranges. */
  private static String resolveCasts(
      ViewEditor editor, ViewDefinition view, List<UserType> multiranges) {
    List<TypeReference> references = listAmbiguousReferences(view.sql(), multiranges);
    if (references.isEmpty()) {
      return view.sql();
    }
    Set<String> variants = new LinkedHashSet<>();
    variants.addAll(listVariants(view.sql(), references, TypeReference::candidateNames));
    variants.addAll(listVariants(view.sql(), references, TypeReference::start));
    return variants.stream()
        .filter(sql -> isValidQuery(editor, view, sql))
        .findFirst()
        .orElse(view.sql());
  }

  private static List<TypeReference> listAmbiguousReferences(
      String sql, List<UserType> multiranges) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    List<TypeReference> references = new ArrayList<>();
    for (int index = 4; index < tokens.size(); index++) {
      if (tokens.get(index - 4).matches(":")
          && tokens.get(index - 3).matches(":")
          && tokens.get(index - 1).matches(".")) {
        int start = tokens.get(index - 2).start();
        int end = tokens.get(index).end();
        String name = sql.substring(start, end);
        List<String> candidateNames =
            Stream.concat(
                    Stream.of(name),
                    multiranges.stream()
                        .filter(type -> type.sourceNames().containsValue(name))
                        .map(UserType::name))
                .distinct()
                .toList();
        if (candidateNames.size() > 1) {
          references.add(new TypeReference(start, end, candidateNames));
        }
      }
    }
    return references;
  }

  /** The first variant is {@code sql}. References with equal {@code groupKey} get the same name. */
  private static List<String> listVariants(
      String sql, List<TypeReference> references, Function<TypeReference, Object> groupKey) {
    List<String> variants = new ArrayList<>();
    for (int variantIndex = 0; variantIndex < MAX_VARIANT_COUNT; variantIndex++) {
      var variant = new StringBuilder(sql);
      Map<Object, String> namesByGroup = new HashMap<>();
      // Each group is one digit of variantIndex, whose radix is the number of its candidates.
      int remainingDigits = variantIndex;
      for (TypeReference reference : references.reversed()) {
        List<String> names = reference.candidateNames();
        String name = namesByGroup.get(groupKey.apply(reference));
        if (name == null) {
          name = names.get(remainingDigits % names.size());
          remainingDigits /= names.size();
          namesByGroup.put(groupKey.apply(reference), name);
        }
        variant.replace(reference.start(), reference.end(), name);
      }
      variants.add(variant.toString());
    }
    return variants;
  }

  private static boolean isValidQuery(ViewEditor editor, ViewDefinition view, String sql) {
    try {
      editor
          .connection()
          .executePipeline(
              List.of(
                  Command.of("SAVEPOINT multiranges"),
                  LocalSettings.createCommand(LocalSettings.toParameters(editor.getSettings(view))),
                  Command.describeStatement(sql),
                  Command.of("ROLLBACK TO multiranges")));
      return true;
    } catch (QueryException failure) {
      // Class 22 is a constant that the subtype does not accept.
      if (!failure.getError().sqlState().matches("(22|42).*")) {
        throw failure;
      }
      editor.connection().execute("ROLLBACK TO multiranges");
      return false;
    }
  }
}
