package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.PartitionProof;
import org.jspecify.annotations.Nullable;

/**
 * What the system catalogs say about a table, as of the snapshot that reads them.
 *
 * @param definitionHash see {@link TableVersion}; equal on all copies of a source
 * @param storageHash identifies the files and definitions of the table and of every relation that
 *     it reads, and the versions of the catalog rows that link them
 * @param isDirect see {@link TableAccess#DIRECT}
 * @param hasKnownInputs whether the hashes cover every relation that a scan can read
 */
record TableState(long definitionHash, long storageHash, boolean isDirect, boolean hasKnownInputs) {
  /**
   * The valid indexes of the {@code pg_class} row {@code c} on a standby. An index omits the rows
   * that no snapshot at the primary needed when it was built.
   */
  private static final String STANDBY_INDEXES_SQL =
      """
      CASE WHEN pg_is_in_recovery() THEN ARRAY(
        SELECT ROW(indexrelid, (SELECT relfilenode FROM pg_class WHERE oid = indexrelid))
        FROM pg_index WHERE indrelid = c.oid AND indisvalid ORDER BY indexrelid) END\
      """;

  /** The versions of the expressions of the virtual columns of {@code c}. */
  private static final String VIRTUAL_COLUMNS_SQL =
      """
      ARRAY(SELECT xmin FROM pg_attrdef WHERE adrelid = c.oid AND (SELECT attgenerated = 'v'
        FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum) ORDER BY adnum)\
      """;

  /** The columns of {@code pg_class} that cannot change the rows of a scan. */
  private static final String HARMLESS_CLASS_COLUMNS =
      "{relpages,reltuples,relallvisible,relallfrozen,relfrozenxid,relminmxid,relacl,reloptions,relchecks,"
          + "relhasindex,relhastriggers,relhasrules,relhassubclass,reltoastrelid,relreplident}";

  /**
   * Everything that the catalogs say about the {@code pg_class} row {@code c}, except what is known
   * to be harmless: statistics, privileges, storage parameters, defaults, triggers, foreign keys,
   * exclusion constraints, constraints that are not validated, and indexes that are not unique.
   */
  static final String RELATION_SQL =
      """
      to_jsonb(c) - '%s'::text[], CASE c.relkind WHEN 'v' THEN c.reloptions END,
      (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace),
      ARRAY(SELECT ROW(attname, atttypid, atttypmod, attcollation, attnotnull, attgenerated) FROM pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum), %s,
      ARRAY(SELECT xmin FROM pg_constraint
        WHERE conrelid = c.oid AND convalidated AND contype NOT IN ('t', 'f', 'x', 'p', 'u') ORDER BY contypid, conname),
      ARRAY(SELECT DISTINCT concat(ROW(indkey, indclass, indcollation, indimmediate, indexprs, indpred)) COLLATE "C"
        FROM pg_index WHERE indrelid = c.oid AND indisunique AND indisvalid ORDER BY 1),
      ARRAY(SELECT xmin FROM pg_policy WHERE polrelid = c.oid ORDER BY polname),
      ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid ORDER BY rulename),
      (SELECT xmin FROM pg_foreign_table WHERE ftrelid = c.oid), %s\
      """
          .formatted(HARMLESS_CLASS_COLUMNS, VIRTUAL_COLUMNS_SQL, STANDBY_INDEXES_SQL);

  private static final String RELATION_HASH_SQL =
      "hashtextextended(concat(%s), 0)".formatted(RELATION_SQL);

  /** The part of {@link #RELATION_SQL} that the definition hash of {@code c} itself lacks. */
  private static final String FILE_HASH_SQL =
      "hashtextextended(concat(c.oid, '::', c.relfilenode, %s, %s), 0)"
          .formatted(STANDBY_INDEXES_SQL, VIRTUAL_COLUMNS_SQL);

  /**
   * Whether no {@code member} is a foreign table, or has a view or policy that can read an unlisted
   * relation. The dependencies of those omit built-in objects.
   */
  private static final String KNOWN_INPUTS_SQL =
      DefinitionHash.MEMBERS_SQL
          + """
          SELECT NOT EXISTS (SELECT FROM member JOIN pg_foreign_table ON ftrelid = id)
            AND NOT EXISTS (SELECT FROM member, LATERAL (
                SELECT tableoid, oid, ev_action FROM pg_rewrite WHERE ev_class = id AND rulename = '_RETURN'
                  AND (SELECT relkind FROM pg_class WHERE oid = id) = 'v'
                UNION ALL SELECT tableoid, oid, polqual FROM pg_policy WHERE polrelid = id
                OFFSET 0) AS definition (class_id, object_id, tree)
              WHERE EXISTS (SELECT FROM pg_depend WHERE classid = class_id AND objid = object_id
                  AND (refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
                    OR (classid = 'pg_policy'::regclass AND refclassid = 'pg_class'::regclass
                      AND refobjid <> id)) OFFSET 0)
                OR EXISTS (SELECT FROM regexp_matches(tree::text, ' :funcid ([0-9]+)', 'g') AS match
                  WHERE (SELECT proname FROM pg_proc WHERE oid = match[1]::oid)
                    ~ '_to_xml|^ts_(stat|rewrite)$'))\
          """;

  /** The catalogs do not say which functions a function calls, so this covers all of them. */
  private static final String FUNCTIONS_HASH_SQL =
      """
      (SELECT hashtextextended(concat(sum(hashtextextended(concat(p.oid, ':', p.xmin, ':', nspname), 0))), 0)
      FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
      WHERE p.oid >= 16384 AND prokind <> 'p' AND prorettype <> 'trigger'::regtype AND nspname !~ '^pg_temp_')\
      """;

  private static final String FROM_NAMED_TABLE_SQL =
      " FROM pg_class c WHERE c.relname = $2 AND c.relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1)";

  private static final String IS_READABLE_SQL =
      "(has_schema_privilege(c.relnamespace, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')) IS NOT FALSE";

  private static final String FROM_SQL = FROM_NAMED_TABLE_SQL + " AND " + IS_READABLE_SQL;

  /** Has a row, with a definition hash other than 0, if the table exists. */
  private static final String EXISTENCE_SQL =
      "SELECT CASE WHEN %s THEN 1 ELSE %d END::bigint AS d, 0::bigint AS s, true AS i, true AS k %s"
          .formatted(IS_READABLE_SQL, PartitionProof.UNREADABLE_TABLE_HASH, FROM_NAMED_TABLE_SQL);

  private static final String SQL =
      """
      SELECT %1$s AS d, (%3$s
        SELECT hashtextextended(string_agg(
          concat(link, ':', (SELECT %2$s FROM pg_class c WHERE oid = id)), ',' ORDER BY id, link), 0)
        FROM member) # CASE WHEN c.has_known_inputs THEN 0 ELSE %4$s END AS s,
        NOT (c.relkind IN ('v', 'f') OR c.relrowsecurity
          OR (c.relhassubclass AND EXISTS (SELECT FROM pg_foreign_table))) AS i, c.has_known_inputs
      FROM (SELECT c.*, (%5$s) AS has_known_inputs %6$s OFFSET 0) AS c\
      """
          .formatted(
              DefinitionHash.formatCheck("$3::bigint"),
              RELATION_HASH_SQL,
              DefinitionHash.MEMBERS_SQL,
              FUNCTIONS_HASH_SQL,
              KNOWN_INPUTS_SQL,
              FROM_SQL);

  /** If the table is no longer a stored one, its definition hash differs. */
  private static final String STORED_TABLE_SQL = formatHeapSql(DefinitionHash.STORED_TABLE_SQL);

  private static final String ONLY_TABLE_SQL = formatHeapSql(DefinitionHash.ONLY_TABLE_SQL);

  /** Like {@link #SQL}, but its storage hash omits the partitions. */
  private static final String PARENT_SQL =
      "SELECT %s AS d, %s AS s, NOT EXISTS (SELECT FROM pg_foreign_table) AS i, false AS k %s"
          .formatted(DefinitionHash.formatCheck("$3::bigint"), FILE_HASH_SQL, FROM_SQL);

  private static String formatHeapSql(String definitionHashSql) {
    return "SELECT %s AS d, %s AS s, true AS i, true AS k %s"
        .formatted(definitionHashSql, FILE_HASH_SQL, FROM_SQL);
  }

  /** See {@link DefinitionHash#ONLY_TABLE_SQL}. */
  static Command createOnlyTableCommand(TableName table) {
    return Command.of(ONLY_TABLE_SQL, table.schema(), table.name()).withCaching();
  }

  /** {@code traits} are those that the table is expected to have. */
  static Command createCommand(TableName table, TableTraits traits) {
    return createCommand(new TableVersion(table, 0, traits), /* omitsPartitions= */ false);
  }

  /**
   * With {@code omitsPartitions}, the state of a {@link #isPlainParent} costs the same for any
   * number of partitions, and the caller must check those that it reads.
   */
  static Command createCommand(TableVersion table, boolean omitsPartitions) {
    TableName name = table.name();
    return (table.traits().equals(TableTraits.STORED)
            ? Command.of(STORED_TABLE_SQL, name.schema(), name.name())
            : Command.of(
                omitsPartitions && isPlainParent(table) ? PARENT_SQL : SQL,
                name.schema(),
                name.name(),
                Long.toString(table.definitionHash())))
        .withCaching();
  }

  /** Returns the command that reads the definition hash of a partition that a query may skip. */
  static Command createProofCommand(TableVersion table) {
    return table.expectsMissingTable()
        ? Command.of(EXISTENCE_SQL, table.name().schema(), table.name().name()).withCaching()
        : createCommand(table, /* omitsPartitions= */ true);
  }

  /** Returns whether {@code table} is partitioned, and a scan reads only its stored rows. */
  static boolean isPlainParent(TableVersion table) {
    TableTraits traits = table.traits();
    return traits.isPartitioned() && !traits.isView() && !traits.readsForeignTable();
  }

  /** Returns null if the table does not exist or, as in an import, the role may not read it. */
  static @Nullable TableState parseResult(CommandResult result) {
    return result.batches().isEmpty()
        ? null
        : new TableState(
            result.getFirstRow().getLong(0),
            result.getFirstRow().getLong(1),
            result.getFirstRow().getBoolean(2),
            result.getFirstRow().getBoolean(3));
  }
}
