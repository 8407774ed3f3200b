package io.crosswind.server.dependency;

import com.google.common.collect.Maps;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How a relation of the private PostgreSQL uses a type or collation, directly or as part of
 * another.
 *
 * @param isRowType whether it is the row type of a table or view
 * @param selectedNames those of {@code attributeNames} that a view reads
 */
public record TypeUsage(
    Set<Kind> kinds, boolean isRowType, List<String> attributeNames, Set<String> selectedNames) {
  enum Kind {
    /** An expression has the type. */
    READ,
    /** The stored text has its name. */
    NAMED,
    /** The stored text has the attributes of a value, in their order. */
    CONSTRUCTED,
    /** A function in FROM has its attributes as columns, which aliases name by position. */
    EXPANDED,
    /** Like {@link #EXPANDED}, but other columns may follow the attributes. */
    FOLLOWED
  }

  /** Adds the parts of the types that a subquery returns, each with its {@link Kind}. */
  private static final String USAGES_SQL =
      """
      WITH RECURSIVE used (id, kind) AS (
        %s
        UNION SELECT unnest(ARRAY[typelem, typbasetype]
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
            || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid))), kind
          FROM used JOIN pg_type ON oid = id)
      SELECT concat('TYPE ', typnamespace::regnamespace, '.', quote_ident(typname)), kinds,
        EXISTS (SELECT FROM pg_class WHERE oid = typrelid AND relkind <> 'c'), attname,
        EXISTS (SELECT FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
          WHERE ev_class = to_regclass($1) AND (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, typrelid, attnum)), attnum
      FROM (SELECT id, string_agg(kind, ' ') AS kinds FROM used WHERE id >= 16384 GROUP BY id) types JOIN pg_type ON oid = id
        LEFT JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped
      UNION ALL SELECT format('COLLATION %%s.%%I', collnamespace::regnamespace, collname), 'NAMED', false, NULL, false, 0
      FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation JOIN pg_class r ON r.oid = attrelid
      WHERE attrelid = to_regclass($1) AND relkind = 'r' ORDER BY 6\
      """;

  /**
   * pg_depend lacks the types of columns, so they come from the analyzed tree. A constant of 16
   * bytes is an empty array. The result of an expression in FROM that is not a function call may
   * have any of the view's types.
   */
  private static final String VIEW_SQL =
      USAGES_SQL.formatted(
          """
          SELECT refobjid, 'NAMED' FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
            WHERE ev_class = to_regclass($1) AND refclassid = 'pg_type'::regclass
          UNION SELECT type_ids[1]::oid, kind FROM pg_rewrite, CAST(ev_action AS text) AS tree, LATERAL (VALUES
              ('READ', 'type(?:id)? ([0-9]{5,})'),
              ('CONSTRUCTED', ':consttype ([0-9]{5,}) [^{}]* :constvalue (?!<>|16 )'),
              ('CONSTRUCTED', ':row_typeid ([0-9]{5,})'),
              (CASE WHEN tree ~ ':funcordinality true|[}] [{]RANGETBLFUNCTION ' THEN 'FOLLOWED' ELSE 'EXPANDED' END,
                CASE WHEN tree ~ 'RANGETBLFUNCTION :funcexpr [{](?!FUNCEXPR )' THEN 'type(?:id)? ([0-9]{5,})'
                  ELSE 'RANGETBLFUNCTION :funcexpr [{]FUNCEXPR :funcid [0-9]+ :funcresulttype ([0-9]{5,})' END)
            ) AS patterns (kind, pattern), regexp_matches(tree, pattern, 'g') AS type_ids
            WHERE ev_class = to_regclass($1)\
          """);

  /** The types of a table's columns, defaults, constraints and indexes, and those named in $2. */
  private static final String TABLE_SQL =
      USAGES_SQL.formatted(
          """
          SELECT id, kind FROM unnest(ARRAY['NAMED', 'CONSTRUCTED']) AS kind, (
            SELECT atttypid FROM pg_attribute WHERE attrelid = to_regclass($1)
            UNION SELECT on_type.refobjid FROM pg_depend on_table JOIN pg_depend on_type USING (classid, objid)
              WHERE on_table.refclassid = 'pg_class'::regclass AND on_table.refobjid = to_regclass($1)
                AND on_type.refclassid = 'pg_type'::regclass
            UNION SELECT oid FROM pg_type WHERE typname = ANY ($2::name[])) AS types (id)\
          """);

  /** Runs commands in the transaction that has created the relation. */
  public interface Pipeline extends Function<List<Command>, List<CommandResult>> {}

  /**
   * Returns the usages by {@link CatalogObjects#mapObjects key}; {@code sql} is the view's text.
   */
  static Map<String, TypeUsage> readViewUsages(
      Pipeline pipeline, String quotedName, String sql, Catalog catalog) {
    return readUsages(pipeline, Command.of(VIEW_SQL, quotedName), sql, catalog);
  }

  /** Also counts the types with the unqualified {@code typeNames} as used. */
  public static Map<String, TypeUsage> readTableUsages(
      Pipeline pipeline, String quotedName, List<String> typeNames, Catalog catalog) {
    String names = ArrayLiterals.encodeStrings(typeNames);
    return readUsages(pipeline, Command.of(TABLE_SQL, quotedName, names), "", catalog);
  }

  /** Returns the usage of a type whose values are stored as text. */
  static TypeUsage createStored(UserType type) {
    List<String> names = type.members().stream().map(UserType.Member::name).toList();
    return new TypeUsage(Set.of(Kind.NAMED, Kind.CONSTRUCTED), false, names, Set.of());
  }

  boolean hasKind(Kind kind) {
    return kinds.contains(kind);
  }

  /** Whether the stored text depends on the attributes' order. */
  boolean isPositional() {
    return hasKind(Kind.CONSTRUCTED) || hasKind(Kind.EXPANDED) || hasKind(Kind.FOLLOWED);
  }

  private static Map<String, TypeUsage> readUsages(
      Pipeline pipeline, Command query, String sql, Catalog catalog) {
    Map<String, TypeUsage> usages = new TreeMap<>();
    for (CommandResult.Row row : pipeline.apply(List.of(query)).getFirst().getRows()) {
      TypeUsage usage = usages.computeIfAbsent(row.getString(0), _ -> parseUsage(row));
      if (row.getNullableString(3) != null) {
        usage.attributeNames.add(row.getString(3));
        if (row.getBoolean(4)) {
          usage.selectedNames.add(row.getString(3));
        }
      }
    }
    Map<String, UserType> objects = CatalogObjects.mapObjects(catalog);
    String definitions =
        Maps.filterKeys(
                objects, Maps.filterValues(usages, usage -> usage.hasKind(Kind.NAMED))::containsKey)
            .values()
            .stream()
            .map(UserType::definition)
            .collect(Collectors.joining(" ", sql + " ", ""));
    objects.forEach((key, object) -> {
      if (key.startsWith("COLLATION ")
          && CatalogObjects.mentionsAny(definitions, Set.of(object.name()))) {
        usages.put(key, createStored(object));
      }
    });
    return usages;
  }

  private static TypeUsage parseUsage(CommandResult.Row row) {
    return new TypeUsage(
        Arrays.stream(row.getString(1).split(" ")).map(Kind::valueOf).collect(Collectors.toSet()),
        row.getBoolean(2),
        new ArrayList<>(),
        new HashSet<>());
  }
}
