package io.crosswind.server.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.LocalSettings;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.QueryRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Has the private PostgreSQL evaluate what needs no source: queries, parameters and formats. */
public final class LocalEvaluator {
  private static final long MAX_RESULT_BYTE_COUNT = 1L << 30;
  private static final long MAX_CATALOG_BYTE_COUNT = 8L << 20;
  private static final long CATALOG_TIMEOUT_MILLIS = 30_000;
  private static final long WRITE_TIMEOUT_MILLIS = 15_000;
  private static final int MAX_CACHED_SETTING_COUNT = 1000;
  private static final int MAX_COLUMN_COUNT = 1600;
  private static final int MAX_SETTING_LENGTH = 1024;

  /** Together with the reserved slots, these are the connections for source-free statements. */
  private static final int SHARED_SLOT_COUNT = 12;

  private static final int RESERVED_SLOT_COUNT = 16;

  /** The column count, type OID and length that precede the value in record_send's output. */
  private static final int RECORD_HEADER_BYTE_COUNT = 12;

  private record Assignment(String name, String value, SessionSettings settings) {}

  private final LocalDatabase database;
  private final SpoolFactory spoolFactory;
  private final FairSemaphore slots = new FairSemaphore(SHARED_SLOT_COUNT, RESERVED_SLOT_COUNT);
  private final Cache<Assignment, String> normalizedValues =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_SETTING_COUNT).build();

  LocalEvaluator(LocalDatabase database, SpoolFactory spoolFactory) {
    this.database = database;
    this.spoolFactory = spoolFactory;
  }

  /** Starts a query that reads no source. A slow client holds a spool, never a connection. */
  RowStream startQuery(
      QueryRequest request,
      List<String> tableDefinitions,
      long timeoutMillis,
      CancellationToken cancellation) {
    Spool spool = spoolFactory.createSpool(request.user());
    Command command =
        Command.of(
                request.query().printDirectSql(), request.parameterValues().toArray(String[]::new))
            .withParameterTypes(request.query().parameterTypeOids())
            .withOutput(batch -> {
              checkResultSize(spool.getByteCount(), MAX_RESULT_BYTE_COUNT);
              spool.append(batch);
            });
    Map<String, String> parameters = LocalSettings.toParameters(request.settings());
    parameters.put("statement_timeout", Long.toString(Math.min(timeoutMillis, Integer.MAX_VALUE)));
    Thread.startVirtualThread(() -> {
      try {
        executeInUserSlot(
            command,
            parameters,
            tableDefinitions,
            CatalogRewriter.mayReadCatalog(request.query())
                ? request.origin().context()
                : QueryContext.EMPTY,
            request.user(),
            cancellation);
        spool.finish();
      } catch (RuntimeException failure) {
        spool.fail(QueryError.fromThrowable(failure));
      }
    });
    return new RowStream(
        spool.openReader(cancellation),
        cancellation,
        () -> {
          if (!spool.isFinished()) {
            cancellation.cancel(Session.CANCELLED_BY_USER);
          }
          spool.close();
        });
  }

  /** Runs a small query that reads no source, and returns each column as an array literal. */
  List<String> readColumnArrays(QueryRequest request) {
    List<Batch> batches = new ArrayList<>();
    try (RowStream rows =
        startQuery(request, List.of(), CATALOG_TIMEOUT_MILLIS, new CancellationToken())) {
      rows.transferRows(
          Long.MAX_VALUE,
          (batch, _, _) -> {
            batches.add(batch);
            checkResultSize(
                batches.stream().mapToLong(Batch::getByteCount).sum(), MAX_CATALOG_BYTE_COUNT);
          },
          new CancellationToken());
    }
    return ArrayLiterals.encodeColumns(batches, request.query().columns().size()).stream()
        .map(literal -> new String(literal, StandardCharsets.UTF_8))
        .toList();
  }

  String describeTables(String user, SessionSettings settings) {
    String sql =
        """
        SELECT json_build_object('tables', coalesce(json_agg(json_build_object(
          'schema', nspname, 'name', relname, 'sql_name', c.oid::regclass::text, 'is_view', relkind = 'v',
          'columns', (SELECT coalesce(json_agg(json_build_object('name', attname, 'sql_name', quote_ident(attname),
              'type', format_type(atttypid, atttypmod)) ORDER BY attnum), '[]')
            FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
          ORDER BY nspname <> 'public', nspname, relname), '[]'))
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind IN ('r', 'v') AND nspname !~ '^(pg_|information_schema$)' AND has_table_privilege(c.oid, 'SELECT')\
        """;
    return executeInUserSlot(
            Command.of(sql),
            LocalSettings.toParameters(settings),
            List.of(),
            QueryContext.EMPTY,
            user,
            new CancellationToken())
        .getFirstRow()
        .getString(0);
  }

  /** Returns {@code value} as SHOW would print it after SET, or throws PostgreSQL's error. */
  String normalizeSetting(String name, String value, SessionSettings settings) {
    if (value.length() > MAX_SETTING_LENGTH) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the value of \"%s\" exceeds %d characters".formatted(name, MAX_SETTING_LENGTH));
    }
    var assignment = new Assignment(name, value, settings);
    String normalized = normalizedValues.getIfPresent(assignment);
    if (normalized == null) {
      normalized =
          queryValue(
              Command.of("SELECT pg_catalog.set_config($1, $2, true)", name, value), settings);
      normalizedValues.put(assignment, normalized);
    }
    return normalized;
  }

  /** Returns the session's value of a parameter, or else the private PostgreSQL's. */
  String readParameter(String name, SessionParameters parameters) {
    String value = parameters.values().get(name);
    return value != null ? value : readServerParameter(name, parameters.toSettings());
  }

  String readServerParameter(String name, SessionSettings settings) {
    return queryValue(Command.of("SELECT pg_catalog.current_setting($1)", name), settings);
  }

  /** Returns text that parses back to each binary value under {@code settings}. */
  public List<String> convertToText(
      List<Integer> typeOids, List<byte[]> values, SessionSettings settings) {
    List<String> texts = new ArrayList<>();
    for (int start = 0; start < values.size(); start += MAX_COLUMN_COUNT) {
      int end = Math.min(values.size(), start + MAX_COLUMN_COUNT);
      String columns =
          IntStream.rangeClosed(1, end - start)
              .mapToObj(number -> "$" + number)
              .collect(Collectors.joining(", "));
      Command command =
          Command.of("SELECT " + columns)
              .withParameterTypes(typeOids.subList(start, end))
              .withBinaryParameters();
      values.subList(start, end).forEach(command::withParameter);
      CommandResult.Row row = executeCommand(command, settings.toPortable()).getFirstRow();
      IntStream.range(0, end - start).forEach(column -> texts.add(row.getString(column)));
    }
    return texts;
  }

  /** Returns the binary format of each text value. */
  public List<byte[]> convertToBinary(
      ValueType type, List<String> values, SessionSettings settings) {
    String sql =
        "SELECT pg_catalog.encode(pg_catalog.record_send(ROW(value::%s)), 'hex')"
                .formatted(type.name())
            + " FROM pg_catalog.unnest($1::pg_catalog.text[]) AS value";
    return executeCommand(Command.of(sql, ArrayLiterals.encodeStrings(values)), settings)
        .getRows()
        .stream()
        .map(row ->
            HexFormat.of().parseHex(row.getString(0).substring(2 * RECORD_HEADER_BYTE_COUNT)))
        .toList();
  }

  /**
   * Runs a client's write of a temporary table. The timeout also bounds the disk space that it
   * takes.
   */
  <T> T runAndRollBack(
      QueryContext context,
      String user,
      CancellationToken cancellation,
      Function<Function<List<Command>, List<CommandResult>>, T> action) {
    try (var _ = slots.acquirePermit(user, cancellation)) {
      return cancellation.runWithTimeout(
          WRITE_TIMEOUT_MILLIS,
          () ->
              QueryError.of(
                  SqlState.QUERY_CANCELED,
                  "a write of a temporary table is limited to %d ms"
                      .formatted(WRITE_TIMEOUT_MILLIS)),
          token -> database.runAndRollBack(context, user, token, action));
    }
  }

  String getReaderRole(String user) {
    return database.getReaderRole(user);
  }

  private CommandResult executeInUserSlot(
      Command command,
      Map<String, String> parameters,
      List<String> tableDefinitions,
      QueryContext context,
      String user,
      CancellationToken cancellation) {
    try (var _ = slots.acquirePermit(user, cancellation)) {
      return database.executeDirect(
          command, parameters, tableDefinitions, context, user, cancellation);
    }
  }

  private String queryValue(Command command, SessionSettings settings) {
    return executeCommand(command, settings).getFirstRow().getString(0);
  }

  private CommandResult executeCommand(Command command, SessionSettings settings) {
    return database.executeDirect(
        command, LocalSettings.toParameters(settings), "", new CancellationToken());
  }

  private static void checkResultSize(long byteCount, long maxByteCount) {
    if (byteCount > maxByteCount) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the result of a query that reads no source exceeds %d bytes".formatted(maxByteCount));
    }
  }
}
