package io.crosswind.server.local.querytree;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.crosswind.planner.rules.SourceCasts;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.analysis.TypeConversion;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Throws SQLSTATE 0A000 if a write of a temporary table would use an automatic cast in place of a
 * source's own. Such a write has no algebra for {@link SourceCasts} to check.
 */
public final class SourceCastCheck {
  /** The OIDs of each named type and of the domains over it. */
  private static final String TYPES_SQL =
      """
      WITH RECURSIVE derived (name, id) AS (
        SELECT name, to_regtype(name)::oid FROM unnest($1::pg_catalog.text[]) AS name
        UNION SELECT name, oid FROM derived JOIN pg_type ON typbasetype = id)
      SELECT name, id FROM derived WHERE id IS NOT NULL\
      """;

  /** The OIDs of each named type and of the domains, arrays and composite types that contain it. */
  private static final String CONTAINERS_SQL =
      """
      WITH RECURSIVE derived (name, id) AS (
        SELECT name, to_regtype(name)::oid FROM unnest($1::pg_catalog.text[]) AS name
        UNION SELECT name, CASE WHEN classid = 'pg_type'::regclass THEN objid
            WHEN classid = 'pg_class'::regclass THEN (SELECT reltype FROM pg_class WHERE oid = objid) END
          FROM derived JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = id)
      SELECT name, id FROM derived WHERE id > 0\
      """;

  /** The functions that look up a cast of their arguments when they run, by its target type. */
  private static final String FUNCTIONS_SQL =
      "SELECT CASE WHEN proname ~ 'json' THEN 'json' ELSE 'text' END, oid FROM pg_proc WHERE proname = ANY ($1::pg_catalog.name[])";

  private static final List<String> FUNCTION_NAMES =
      List.of(
          "anytextcat",
          "textanycat",
          "quote_literal",
          "quote_nullable",
          "to_json",
          "to_jsonb",
          "row_to_json",
          "array_to_json",
          "json_build_array",
          "json_build_object",
          "jsonb_build_array",
          "jsonb_build_object");

  private static final String FUNCTION_TREE_SQL =
      "SELECT prosqlbody FROM pg_proc WHERE oid = to_regproc($1)";

  private static final String TABLE_TREES_SQL =
      """
      SELECT adbin FROM pg_attrdef WHERE adrelid = to_regclass($1)
      UNION ALL SELECT conbin FROM pg_constraint WHERE conrelid = to_regclass($1)
      UNION ALL SELECT indexprs FROM pg_index WHERE indrelid = to_regclass($1)
      UNION ALL SELECT indpred FROM pg_index WHERE indrelid = to_regclass($1)\
      """;

  private final PipelineExecutor pipeline;
  private final List<UserType> types;

  /** The transaction of {@code pipeline} must be rolled back after one check. */
  public SourceCastCheck(PipelineExecutor pipeline, Catalog catalog) {
    this.pipeline = pipeline;
    types = catalog.userTypes().stream().filter(type -> !type.casts().isEmpty()).toList();
  }

  public static boolean hasSourceCasts(Catalog catalog) {
    return catalog.userTypes().stream().anyMatch(type -> !type.casts().isEmpty());
  }

  /** Analyzes {@code sql} under the current settings. Nothing is executed. */
  public void checkStatement(String sql, List<Integer> declaredOids) {
    createFunction(pipeline, sql, declaredOids);
    checkTrees(FUNCTION_TREE_SQL, "pg_temp.analyzed_write");
  }

  /** Creates the function {@code pg_temp.analyzed_write}, whose body is {@code sql}. */
  public static void createFunction(
      PipelineExecutor pipeline, String sql, List<Integer> declaredOids) {
    // The description also proves that sql is one statement, so it cannot end the function's body.
    List<String> typeOids =
        pipeline
            .executePipeline(
                List.of(Command.describeStatement(sql).withParameterTypes(declaredOids)))
            .getFirst()
            .parameterTypeOids()
            .stream()
            .map(Integer::toUnsignedString)
            .toList();
    CommandResult typeNames =
        pipeline
            .executePipeline(
                List.of(
                    Command.of(
                        "SELECT pg_catalog.format_type(id, -1) FROM pg_catalog.unnest($1::pg_catalog.oid[]) AS id",
                        ArrayLiterals.encodeStrings(typeOids))))
            .getFirst();
    pipeline.executePipeline(
        List.of(
            Command.of(
                "CREATE FUNCTION pg_temp.analyzed_write() RETURNS pg_catalog.void BEGIN ATOMIC\n%s\n;END"
                    .formatted(replaceParameters(sql, typeNames.getRows())))));
  }

  /** Checks the defaults, generated columns, constraints and indexes of {@code quotedName}. */
  public void checkTable(String quotedName) {
    checkTrees(TABLE_TREES_SQL, quotedName);
  }

  /** Each parameter becomes a typed NULL, because a function has at most 100 arguments. */
  private static String replaceParameters(String sql, List<CommandResult.Row> typeNames) {
    return ParameterMarkers.replaceParameters(
        sql, number -> "(NULL::%s)".formatted(typeNames.get(number - 1).getString(0)));
  }

  private void checkTrees(String treesSql, String objectName) {
    executeCommand(LocalSettings.createPortableOutputCommand(LocalSettings.DEFINITION_SEARCH_PATH));
    Set<String> typeNames =
        types.stream().map(UserType::name).collect(Collectors.toCollection(HashSet::new));
    SetMultimap<String, Long> containerOids = readOids(CONTAINERS_SQL, typeNames);
    types.forEach(type -> type.casts().forEach(cast -> typeNames.add(cast.otherType())));
    var oids =
        new ResolvedOids(
            readOids(TYPES_SQL, typeNames), containerOids, readOids(FUNCTIONS_SQL, FUNCTION_NAMES));

    // The tree of a long INSERT can exceed the size limit, so only a possible match is fetched.
    Command select =
        Command.of(
            "SELECT CASE WHEN octet_length(tree) <= $2::pg_catalog.int8 THEN tree END FROM (%s) AS trees (tree) WHERE tree ~ $3 AND tree ~ $4"
                .formatted(treesSql),
            objectName,
            Long.toString(TreeSizeLimit.getMaxByteCount()),
            " (%s) ".formatted(formatAlternatives(containerOids.values())),
            "[{](COERCEVIAIO|JSONCONSTRUCTOREXPR) |funcid (%s) "
                .formatted(formatAlternatives(oids.functions().values())));
    for (CommandResult.Row row : executeCommand(select).getRows()) {
      String tree = row.getNullableString(0);
      if (tree == null) {
        throw TreeSizeLimit.createError();
      }
      for (TypeConversion conversion : TypeConversion.listConversions(tree)) {
        for (UserType type : types) {
          if (type.casts().stream().anyMatch(cast -> oids.usesCast(conversion, type, cast))) {
            throw SourceCasts.createCastError(type);
          }
        }
      }
    }
  }

  /** The results of {@link #TYPES_SQL}, {@link #CONTAINERS_SQL} and {@link #FUNCTIONS_SQL}. */
  private record ResolvedOids(
      SetMultimap<String, Long> types,
      SetMultimap<String, Long> containers,
      SetMultimap<String, Long> functions) {
    boolean usesCast(TypeConversion conversion, UserType type, UserType.Cast cast) {
      String source = cast.isOutput() ? type.name() : cast.otherType();
      String target = cast.isOutput() ? cast.otherType() : type.name();
      return (target.equals("json") ? containers : types)
              .containsEntry(source, conversion.operandTypeOid())
          && (conversion.functionOid() == TypeConversion.AUTOMATIC_CAST
              ? types.containsEntry(target, conversion.resultTypeOid())
              : functions.containsEntry(target, conversion.functionOid()));
    }
  }

  private SetMultimap<String, Long> readOids(String sql, Collection<String> names) {
    SetMultimap<String, Long> oidsByName = HashMultimap.create();
    executeCommand(Command.of(sql, ArrayLiterals.encodeStrings(names)))
        .getRows()
        .forEach(row -> oidsByName.put(row.getString(0), row.getLong(1)));
    return oidsByName;
  }

  private static String formatAlternatives(Collection<Long> oids) {
    return oids.stream().map(Object::toString).collect(Collectors.joining("|"));
  }

  private CommandResult executeCommand(Command command) {
    return pipeline.executePipeline(List.of(command)).getFirst();
  }
}
