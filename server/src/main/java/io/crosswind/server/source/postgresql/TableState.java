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
  private static final String SQL =
      "SELECT "
          + DefinitionHash.SQL
          + " AS d, CASE WHEN c.relkind <> 'v' AND NOT c.relhassubclass THEN hashtextextended(concat(c.oid, '::', c.relfilenode), 0) ELSE ("
          + DefinitionHash.MEMBERS_SQL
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
