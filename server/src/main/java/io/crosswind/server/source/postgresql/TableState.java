package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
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
  private static final String FILE_HASH_SQL =
      "hashtextextended(concat(c.oid, '::', c.relfilenode), 0)";
  private static final String FROM_SQL =
      " FROM pg_class c WHERE c.relname = $2 AND c.relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1)";

  private static final String SQL =
      """
      SELECT %s AS d, CASE WHEN c.relkind <> 'v' AND NOT c.relhassubclass THEN %s ELSE (%s
        SELECT hashtextextended(string_agg(
          concat(id, ':', link, ':', (SELECT relfilenode FROM pg_class WHERE oid = id)),
          ',' ORDER BY id, link), 0)
        FROM member) END AS s,
        NOT (c.relkind IN ('v', 'f') OR c.relrowsecurity
          OR (c.relhassubclass AND EXISTS (SELECT FROM pg_foreign_table))) AS i %s\
      """
          .formatted(DefinitionHash.SQL, FILE_HASH_SQL, DefinitionHash.MEMBERS_SQL, FROM_SQL);

  /** If the table is no longer a stored one, its definition hash differs. */
  private static final String STORED_TABLE_SQL =
      "SELECT %s AS d, %s AS s, true AS i %s"
          .formatted(DefinitionHash.STORED_TABLE_SQL, FILE_HASH_SQL, FROM_SQL);

  /** {@code traits} are those that the table is expected to have. */
  static Command createCommand(TableName table, TableTraits traits) {
    String sql = traits.equals(TableTraits.STORED) ? STORED_TABLE_SQL : SQL;
    return Command.of(sql, table.schema(), table.name()).withCaching();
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
