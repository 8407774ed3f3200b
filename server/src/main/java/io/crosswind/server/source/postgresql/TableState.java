package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import org.jspecify.annotations.Nullable;

/**
 * What the system catalogs say about a table, as of the snapshot that reads them.
 *
 * @param definitionHash see {@link TableVersion}; equal on all copies of a source
 * @param storageHash identifies the files of the table and of every relation that it reads, and the
 *     versions of the catalog rows that link them
 * @param isDirect see {@link TableAccess#DIRECT}
 */
record TableState(long definitionHash, long storageHash, boolean isDirect) {
  /** The definition hash of the {@code pg_class} row {@code c}. */
  static final String DEFINITION_HASH_SQL =
      """
      hashtextextended(concat(c.relkind, c.relkind = 'r' AND c.relhassubclass, ARRAY(
        SELECT ROW(a.attname, format_type(a.atttypid, a.atttypmod), a.attnotnull,
          CASE WHEN a.attcollation > 100 THEN a.attcollation::regcollation END,
          a.attnum = ANY (ARRAY(
            SELECT unnest(conkey) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')),
          CASE WHEN a.atttypid >= 16384 THEN ARRAY(
            SELECT enumlabel FROM pg_enum WHERE enumtypid = a.atttypid ORDER BY enumsortorder) END)
        FROM pg_attribute a WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
        ORDER BY a.attnum)), 0)\
      """;

  /**
   * Defines {@code member}: the {@code pg_class} row {@code c}, its partitions and children, and
   * the relations that views among them read. {@code link} is the version of the linking row.
   */
  static final String MEMBERS_SQL =
      """
      WITH RECURSIVE member (id, link) AS (
        SELECT c.oid, ''
        UNION
        SELECT next.* FROM member, LATERAL (
          SELECT inhrelid, xmin::text FROM pg_inherits WHERE inhparent = member.id
          UNION ALL
          SELECT d.refobjid, r.xmin::text FROM pg_rewrite r
          JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid
            AND d.refclassid = 'pg_class'::regclass
          WHERE r.ev_class = member.id AND r.rulename = '_RETURN'
            AND (SELECT relkind FROM pg_class WHERE oid = member.id) = 'v') AS next)
      """;

  private static final String SQL =
      "SELECT "
          + DEFINITION_HASH_SQL
          + " AS d, CASE WHEN c.relkind <> 'v' AND NOT c.relhassubclass THEN hashtextextended(concat(c.oid, '::', c.relfilenode), 0) ELSE ("
          + MEMBERS_SQL
          + """
          SELECT hashtextextended(string_agg(
            concat(id, ':', link, ':', (SELECT relfilenode FROM pg_class WHERE oid = id)),
            ',' ORDER BY id, link), 0)
          FROM member) END AS s,
            NOT (c.relkind IN ('v', 'f') OR c.relrowsecurity
              OR (c.relhassubclass AND EXISTS (SELECT FROM pg_foreign_table))) AS i
          FROM pg_class c
          WHERE c.relname = $2 AND c.relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1)\
          """;

  static Command createCommand(TableName table) {
    return Command.of(SQL, table.schema(), table.name()).withCaching();
  }

  /** Returns null if the table does not exist. */
  static @Nullable TableState parseResult(CommandResult result) {
    return result.batches().isEmpty()
        ? null
        : new TableState(
            result.getFirstRow().getLong(0),
            result.getFirstRow().getLong(1),
            result.getFirstRow().getBoolean(2));
  }
}
