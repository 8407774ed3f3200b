package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.List;

/**
 * Detects a constraint that a statement's plan may have used, but that neither of the {@link
 * TableCheck}'s two snapshots has: it was added after the first, and dropped when the statement
 * released its locks.
 *
 * <p>Under those locks, one command lists the catalog rows that are newer than the snapshot.
 * Normally there are none. Otherwise each must still be current after the second snapshot, which
 * then had it too. See journal/bugs/bug-transient-constraint.md.
 */
final class TransientConstraintCheck {
  /** An array of the user relations that this transaction has locked, including indexes. */
  static final String LOCKED_IDS_SQL =
      """
      (SELECT coalesce(array_agg(relation), '{}') FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384)\
      """;

  /**
   * A CHECK updates its table's row, and NOT NULL its column's. {@code currtid2} gives the address
   * of a row's latest version, whatever the snapshot. A new index has no address.
   */
  private static final String NEWER_ROWS_SQL =
      """
      SELECT id::text, address FROM unnest(%s) AS id, LATERAL (
        SELECT concat(tableoid, currtid2('pg_catalog.pg_class', ctid)) FROM pg_class
        WHERE oid = id AND CASE WHEN xmax <> 0 THEN currtid2('pg_catalog.pg_class', ctid) <> ctid END
        UNION ALL
        SELECT concat(tableoid, currtid2('pg_catalog.pg_attribute', ctid)) FROM pg_attribute
        WHERE attrelid = id AND attnum > 0
          AND CASE WHEN xmax <> 0 THEN currtid2('pg_catalog.pg_attribute', ctid) <> ctid END
        UNION ALL
        SELECT '' WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id OFFSET 0) OFFSET 0) AS newer (address)\
      """;

  private static final String LOCKED_RELATIONS_SQL =
      NEWER_ROWS_SQL.formatted("current_setting('crosswind.relations')::oid[]");

  /**
   * Reading {@code pg_locks} blocks the server's lock manager, so it needs a sign of a new index:
   * the latest indexes are larger than those of the snapshot, which cannot shrink meanwhile.
   */
  private static final String NAMED_TABLES_SQL =
      NEWER_ROWS_SQL.formatted(
          """
          (SELECT CASE WHEN bool_or((SELECT coalesce(sum(pg_table_size(indexrelid)), 0) FROM pg_index
              WHERE indrelid = named AND indislive) < pg_indexes_size(named))
            THEN %s ELSE array_agg(named::oid) END
          FROM unnest($1::text[]) AS name, to_regclass(name) AS named WHERE named IS NOT NULL)\
          """
              .formatted(LOCKED_IDS_SQL));

  /**
   * {@code DROP INDEX CONCURRENTLY} invalidates an index without waiting for its readers. So a new
   * unique index may be invalid only while it is being built.
   */
  private static final String RECHECK_SQL =
      """
      SELECT bool_and(CASE WHEN address <> ''
        THEN address IN (SELECT concat(tableoid, ctid) FROM pg_class WHERE oid = id
          UNION ALL SELECT concat(tableoid, ctid) FROM pg_attribute WHERE attrelid = id)
        ELSE EXISTS (SELECT FROM pg_class WHERE oid = id)
          AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = id AND indisunique AND NOT indisvalid
            AND indrelid NOT IN (SELECT relation FROM pg_locks JOIN pg_stat_progress_create_index USING (pid)
              WHERE granted AND mode = 'ShareUpdateExclusiveLock' AND relation IS NOT NULL)) END)
      FROM unnest($1::oid[], $2::text[]) AS newer (id, address)\
      """;

  private List<CommandResult.Row> newerRows = List.of();

  /** Returns the command to run after a statement that locks only {@code tables} and indexes. */
  Command createTablesCommand(List<TableVersion> tables) {
    return recordRows(
        Command.of(
            NAMED_TABLES_SQL,
            ArrayLiterals.encodeStrings(
                tables.stream().map(table -> SqlText.quoteTableName(table.name())).toList())));
  }

  /** Returns the command to run once the setting {@code crosswind.relations} has the locked IDs. */
  Command createLocksCommand() {
    return recordRows(Command.of(LOCKED_RELATIONS_SQL));
  }

  /** Returns the commands to run after the second snapshot; normally none. */
  List<Command> createRecheckCommands(Runnable onChange) {
    return newerRows.isEmpty()
        ? List.of()
        : List.of(
            Command.of(RECHECK_SQL, encodeColumn(0), encodeColumn(1))
                .withCaching()
                .withResultListener(result -> {
                  if (!result.getFirstRow().getBoolean(0)) {
                    onChange.run();
                  }
                }));
  }

  private Command recordRows(Command command) {
    return command.withCaching().withResultListener(result -> newerRows = result.getRows());
  }

  private String encodeColumn(int index) {
    return ArrayLiterals.encodeStrings(
        newerRows.stream().map(row -> row.getString(index)).toList());
  }
}
