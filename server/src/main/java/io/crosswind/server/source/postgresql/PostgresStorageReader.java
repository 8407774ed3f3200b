package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.scheduling.ReadSample;
import io.crosswind.server.source.StorageReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads pages with TID scans. No page has a row at offset 65535, so each is fetched and none of its
 * rows is looked at.
 */
record PostgresStorageReader(PostgresConnection connection, CancellationToken cancellation)
    implements StorageReader {
  private static final String OVERVIEW_SQL =
      """
      SELECT pg_size_bytes(current_setting('shared_buffers')) / current_setting('block_size')::int,
             largest.nspname, largest.relname, root_schema.nspname, root.relname
      FROM (VALUES (1)) AS one LEFT JOIN (
        SELECT c.oid, n.nspname, c.relname, c.relpages FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relpages >= $1::bigint AND c.relkind IN ('r', 'm') AND c.relam = 2 AND c.oid >= 16384
          AND c.relpersistence = 'p'
          AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
        ORDER BY c.relpages DESC LIMIT $2::int) AS largest ON true
      LEFT JOIN pg_class root ON root.oid = pg_partition_root(largest.oid)
      LEFT JOIN pg_namespace root_schema ON root_schema.oid = root.relnamespace
      ORDER BY largest.relpages DESC\
      """;

  /** One page is drawn from each of equal parts of the table. The first two only open its files. */
  private static final String SAMPLE_SQL =
      """
      SELECT page_count, (SELECT count(*) FROM ONLY {table} WHERE ctid = address),
             date_part('epoch', clock_timestamp() - statement_timestamp())
      FROM (SELECT page_count, ('(' || floor(page_count * (greatest(part, 0) + random()) / $2::int) || ',65535)')::tid AS address
            FROM (SELECT pg_relation_size($1::text::regclass) / current_setting('block_size')::int AS page_count OFFSET 0) AS size,
                 generate_series(-2, $2::int - 1) AS part OFFSET 0) AS pages\
      """;

  private static final String READ_SQL =
      """
      SELECT count(*), date_part('epoch', clock_timestamp() - statement_timestamp()) FROM ONLY {table}
      WHERE ctid = ANY (ARRAY(SELECT ('(' || page || ',65535)')::tid FROM generate_series($1::bigint, $2::bigint) AS page))\
      """;

  /**
   * Without {@code pg_read_all_stats}, the state of another role's session is NULL. Its virtual
   * transaction ID, which every role may see, counts its transactions.
   */
  private static final String WAITING_SQL =
      """
      SELECT pid, CASE WHEN state IS NULL THEN coalesce((
               SELECT jsonb_object_agg(pid, split_part(virtualtransaction, '/', 2)) FROM pg_locks
               WHERE locktype = 'virtualxid' AND pid IS NOT NULL) ->> pid::text, '-1') END
      FROM pg_stat_get_activity(NULL)
      WHERE datid IS NOT NULL AND usesysid IS NOT NULL AND NOT starts_with(application_name, 'crosswind ')
        AND CASE WHEN state IS NULL THEN backend_xmin IS NOT NULL
                 ELSE wait_event_type = 'IO' OR wait_event = 'BufferIO' END\
      """;

  /** Whatever the cost settings of the role, the statements must not scan the table. */
  private static final String SETTINGS_SQL =
      "SELECT set_config('enable_seqscan', 'off', true), set_config('enable_tidscan', 'on', true), pg_stat_clear_snapshot()";

  @Override
  public Overview readOverview(long minPageCount, int maxTableCount) {
    List<CommandResult.Row> rows =
        executeCommands(
                Command.of(
                        OVERVIEW_SQL, Long.toString(minPageCount), Integer.toString(maxTableCount))
                    .withCaching())
            .getFirst()
            .getRows();
    return new Overview(
        rows.getFirst().getLong(0),
        rows.stream()
            .filter(row -> row.getNullableString(1) != null)
            .map(row -> new TableName(row.getString(1), row.getString(2)))
            .toList(),
        rows.stream()
            .filter(row -> row.getNullableString(3) != null)
            .collect(
                Collectors.toMap(
                    row -> new TableName(row.getString(1), row.getString(2)),
                    row -> new TableName(row.getString(3), row.getString(4)))));
  }

  @Override
  public CacheSample sampleCache(TableName table, int samplePageCount) {
    String name = SqlText.quoteTableName(table);
    List<CommandResult.Row> rows =
        executeCommands(
                Command.of(SETTINGS_SQL).withCaching(),
                Command.of(
                    SAMPLE_SQL.replace("{table}", name), name, Integer.toString(samplePageCount)))
            .getLast()
            .getRows();
    return new CacheSample(
        rows.getFirst().getLong(0),
        IntStream.range(2, rows.size())
            .mapToObj(index -> rows.get(index).getDouble(2) - rows.get(index - 1).getDouble(2))
            .toList());
  }

  /**
   * The device has drained by the end of a range, so the sessions that the read delays are sampled
   * halfway, while the kernel reads ahead.
   */
  @Override
  public ReadSample readPages(TableName table, long firstPage, long pageCount) {
    String sql = READ_SQL.replace("{table}", SqlText.quoteTableName(table));
    long middlePage = firstPage + pageCount / 2;
    List<CommandResult> results =
        executeCommands(
            Command.of(WAITING_SQL).withCaching(),
            Command.of(SETTINGS_SQL).withCaching(),
            Command.of(sql, Long.toString(firstPage), Long.toString(middlePage - 1)),
            Command.of(WAITING_SQL).withCaching(),
            Command.of(SETTINGS_SQL).withCaching(),
            Command.of(sql, Long.toString(middlePage), Long.toString(firstPage + pageCount - 1)),
            Command.of(WAITING_SQL).withCaching());
    ReadSample.Sessions halfway = parseSessions(results.get(3));
    Map<Long, Long> transactionCounts =
        new HashMap<>(parseSessions(results.getLast()).hiddenTransactionCounts());
    halfway
        .hiddenTransactionCounts()
        .keySet()
        .forEach(processId -> transactionCounts.putIfAbsent(processId, -1L));
    return new ReadSample(
        results.get(2).getFirstRow().getDouble(1) + results.get(5).getFirstRow().getDouble(1),
        parseSessions(results.getFirst()),
        new ReadSample.Sessions(halfway.isWaiting(), transactionCounts));
  }

  private static ReadSample.Sessions parseSessions(CommandResult result) {
    Map<Long, Long> transactionCounts = new HashMap<>();
    for (CommandResult.Row row : result.getRows()) {
      if (row.getNullableString(1) != null) {
        transactionCounts.put(row.getLong(0), row.getLong(1));
      }
    }
    return new ReadSample.Sessions(
        transactionCounts.size() < result.getRows().size(), transactionCounts);
  }

  private List<CommandResult> executeCommands(Command... commands) {
    return connection.executePipeline(List.of(commands), cancellation);
  }
}
