package io.crosswind.server.sql.evaluation;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.dialect.ExactText;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.rules.ClockBinder;
import io.crosswind.planner.rules.SourceCasts;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SessionSignal;
import io.crosswind.server.sql.parameter.SessionParameters;
import io.crosswind.server.sql.systemcatalog.CatalogRewriter;
import io.crosswind.server.sql.systemcatalog.MonitorRewriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has the private PostgreSQL evaluate what needs no source: queries, parameters and formats. */
public final class LocalEvaluator {
  public static final QueryError CANCELLED_BY_USER =
      QueryError.ofCancellation("canceling statement due to user request");
  public static final int FIRST_USER_OID = 16_384;

  private static final long MAX_RESULT_BYTE_COUNT = 1L << 30;
  private static final long MAX_CATALOG_BYTE_COUNT = 8L << 20;
  private static final long CATALOG_TIMEOUT_MILLIS = 30_000;
  private static final long WRITE_TIMEOUT_MILLIS = 15_000;
  private static final QueryError STATEMENT_TIMEOUT =
      QueryError.of(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
  private static final QueryError WRITE_TIMEOUT =
      QueryError.of(
          SqlState.QUERY_CANCELED,
          "a write of a temporary table is limited to %d ms".formatted(WRITE_TIMEOUT_MILLIS));
  private static final int MAX_CACHED_SETTING_COUNT = 1000;
  private static final int MAX_COLUMN_COUNT = 1600;
  private static final int MAX_SETTING_LENGTH = 1024;
  private static final Pattern ZONE_INTERVAL =
      Pattern.compile("INTERVAL '([^']*)' (HOUR|MINUTE|HOUR TO MINUTE|\\(\\d+\\))");

  /** Together with the reserved slots, these are the connections for source-free statements. */
  private static final int SHARED_SLOT_COUNT = 12;

  private static final int RESERVED_SLOT_COUNT = 16;

  /** The column count, type OID and length that precede the value in record_send's output. */
  private static final int RECORD_HEADER_BYTE_COUNT = 12;

  private static final int BINARY_PART_BYTE_COUNT = 8 << 20;

  /** The types xml and tsquery, and their arrays. */
  private static final Set<Integer> LOSSY_TYPE_OIDS = Set.of(142, 143, 3615, 3645);

  private record Assignment(String name, String value, SessionSettings settings) {}

  private final LocalDatabase database;
  private final SpoolFactory spoolFactory;
  private final FairSemaphore slots = new FairSemaphore(SHARED_SLOT_COUNT, RESERVED_SLOT_COUNT);
  private final Cache<Assignment, String> normalizedValues =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_SETTING_COUNT).build();

  public LocalEvaluator(LocalDatabase database, SpoolFactory spoolFactory) {
    this.database = database;
    this.spoolFactory = spoolFactory;
  }

  /** Starts a query that reads no source. A slow client holds a spool, never a connection. */
  public RowStream startQuery(
      QueryRequest request,
      List<String> tableDefinitions,
      long maxMillis,
      Consumer<List<SessionSignal>> signalSender,
      CancellationToken cancellation) {
    SourceCasts.checkNodeQuery(request.query().relation(), request.query().catalog());
    boolean readsCatalog = CatalogRewriter.mayReadCatalog(request.query());
    AnalyzedQuery query =
        readsCatalog
            ? database.replaceTransientOids(request.query(), request.parameterValues())
            : request.query();
    QueryClock clock = request.origin().clock();
    if (clock != null) {
      var allocator = new VariableAllocator(query.nextVariableId());
      query =
          query.withRelation(
              ClockBinder.bindQuery(query.relation(), allocator, clock), allocator.getNextId());
    }
    boolean needsMonitorLogin = readsCatalog && MonitorRewriter.needsMonitorLogin(query);
    Spool spool = spoolFactory.createSpool(request.user());
    Command command =
        Command.of(query.printDirectSql(), request.parameterValues().toArray(String[]::new))
            .withParameterTypes(request.query().parameterTypeOids())
            .withOutput(batch -> {
              checkResultSize(spool.getByteCount(), MAX_RESULT_BYTE_COUNT);
              spool.append(batch);
            });
    Map<String, String> parameters = LocalSettings.toParameters(request.settings());
    QueryContext context = readsCatalog ? request.origin().context() : QueryContext.EMPTY;
    Thread.startVirtualThread(() -> {
      try {
        runInUserSlot(
            request.user(),
            request.timeoutMillis() > 0 ? Math.min(request.timeoutMillis(), maxMillis) : maxMillis,
            STATEMENT_TIMEOUT,
            cancellation,
            token ->
                needsMonitorLogin
                    ? executeAsMonitor(command, parameters, signalSender, token)
                    : database.executeDirect(
                        command, parameters, tableDefinitions, context, request.user(), token));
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
            cancellation.cancel(CANCELLED_BY_USER);
          }
          spool.close();
        });
  }

  private CommandResult executeAsMonitor(
      Command command,
      Map<String, String> parameters,
      Consumer<List<SessionSignal>> signalSender,
      CancellationToken cancellation) {
    List<Command> commands = new ArrayList<>(List.of(Command.of("BEGIN")));
    commands.addAll(LocalSettings.createReadOnlyPipeline(parameters, command));
    commands.add(Command.of(MonitorRewriter.READ_SIGNALS_SQL));
    CommandResult result;
    try {
      result =
          database
              .getServer()
              .monitorPool
              .useConnection(
                  cancellation, connection -> connection.executePipeline(commands, cancellation))
              .getLast();
    } catch (QueryException failure) {
      throw new QueryException(failure.getError().withoutPosition(), failure);
    }
    List<SessionSignal> signals = MonitorRewriter.parseSignals(result.getFirstRow().getString(0));
    if (!signals.isEmpty()) {
      signalSender.accept(signals);
    }
    return result;
  }

  /** Runs a small query that reads no source, and returns each column as an array literal. */
  public List<String> readColumnArrays(QueryRequest request, long maxMillis) {
    List<Batch> batches = new ArrayList<>();
    try (RowStream rows =
        startQuery(
            request,
            List.of(),
            Math.min(maxMillis, CATALOG_TIMEOUT_MILLIS),
            _ -> {},
            new CancellationToken())) {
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

  public String describeTables(String user, SessionSettings settings) {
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
    return runInUserSlot(
            user,
            CATALOG_TIMEOUT_MILLIS,
            STATEMENT_TIMEOUT,
            new CancellationToken(),
            token ->
                database.executeDirect(
                    Command.of(sql), LocalSettings.toParameters(settings), user, token))
        .getFirstRow()
        .getString(0);
  }

  /** Returns {@code value} as SHOW would print it after SET, or throws PostgreSQL's error. */
  public String normalizeSetting(String name, String value, SessionSettings settings) {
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
              Command.of(
                  "SELECT pg_catalog.set_config($1, $2, true)",
                  name,
                  name.equals("timezone") ? applyIntervalModifier(value, settings) : value),
              settings);
      normalizedValues.put(assignment, normalized);
    }
    return normalized;
  }

  /** {@code set_config} accepts an interval as a time zone only without fields and precision. */
  private String applyIntervalModifier(String timeZone, SessionSettings settings) {
    Matcher matcher = ZONE_INTERVAL.matcher(timeZone);
    if (!matcher.matches()) {
      return timeZone;
    }
    String sql =
        "SELECT (%s::interval %s)::pg_catalog.text"
            .formatted(SqlText.quoteLiteral(matcher.group(1)), matcher.group(2));
    return "INTERVAL '%s'".formatted(queryValue(Command.of(sql), settings));
  }

  /** Returns the session's value of a parameter, or else the private PostgreSQL's. */
  public String readParameter(String name, SessionParameters parameters) {
    String value = parameters.values().get(name);
    return value != null ? value : readServerParameter(name, parameters.toSettings());
  }

  public int findTypeOid(ValueType type, SessionSettings settings) {
    return Integer.parseUnsignedInt(
        queryValue(Command.of("SELECT $1::regtype::oid", type.name()), settings));
  }

  /** Returns the quoted, qualified name of the type {@code oid}. */
  public Optional<String> findTypeName(int oid) {
    return queryOptionalValue(
        Command.of(
            "SELECT identity FROM pg_catalog.pg_identify_object('pg_catalog.pg_type'::pg_catalog.regclass, $1, 0)",
            Integer.toUnsignedString(oid)));
  }

  public Optional<Integer> findTypeOidByName(String qualifiedName) {
    return queryOptionalValue(
            Command.of("SELECT pg_catalog.to_regtype($1)::pg_catalog.oid", qualifiedName))
        .map(Integer::parseUnsignedInt);
  }

  private Optional<String> queryOptionalValue(Command command) {
    return database.runAndRollBack(
        new CancellationToken(),
        pipeline ->
            Optional.ofNullable(
                pipeline
                    .executePipeline(List.of(command))
                    .getFirst()
                    .getFirstRow()
                    .getNullableString(0)));
  }

  public String readServerParameter(String name, SessionSettings settings) {
    return queryValue(Command.of("SELECT pg_catalog.current_setting($1)", name), settings);
  }

  /** Returns text that parses back to each binary value under {@code settings}. */
  public List<String> convertToText(
      List<Integer> typeOids, List<byte[]> values, SessionSettings settings) {
    List<String> texts = new ArrayList<>();
    for (int start = 0; start < values.size(); start += MAX_COLUMN_COUNT) {
      int end = Math.min(values.size(), start + MAX_COLUMN_COUNT);
      List<ValueType> types =
          typeOids.subList(start, end).stream().map(this::findLossyType).toList();
      Command command =
          Command.of(
                  ExactText.createLocal(getCatalog())
                      .wrapStatement(formatParameterSelect(end - start), types))
              .withParameterTypes(typeOids.subList(start, end))
              .withBinaryParameters();
      values.subList(start, end).forEach(command::withParameter);
      CommandResult.Row row = executeCommand(command, settings.toPortable()).getFirstRow();
      IntStream.range(0, end - start).forEach(column -> texts.add(row.getString(column)));
    }
    return texts;
  }

  /** Returns the type {@code oid} if it may need an {@link ExactText}, and otherwise unknown. */
  private ValueType findLossyType(int oid) {
    Catalog catalog = getCatalog();
    ExactText exactText = ExactText.createLocal(catalog);
    boolean needsName =
        LOSSY_TYPE_OIDS.contains(oid)
            || (Integer.compareUnsigned(oid, FIRST_USER_OID) >= 0
                && catalog.userTypes().stream()
                    .anyMatch(type -> exactText.hasLossyOutput(ValueType.of(type.name()))));
    return needsName
        ? findTypeName(oid)
            .map(name -> ValueType.of(name.replaceFirst("^pg_catalog\\.", "")))
            .orElse(Types.UNKNOWN)
        : Types.UNKNOWN;
  }

  /** Returns the binary format of each text value. */
  public List<byte[]> convertToBinary(
      ValueType type, List<String> values, SessionSettings settings) {
    // In parts, because the hexadecimal text of a whole value may exceed the limit on a row.
    String sql =
        """
        SELECT start = $2, encode(substr(bytes, start, $3), 'hex')
        FROM unnest($1::text[]) AS value, LATERAL (SELECT record_send(ROW(value::%s)) OFFSET 0) AS sent (bytes),
          generate_series($2::int, greatest(length(bytes), $2), $3::int) AS start\
        """
            .formatted(type.name());
    Command command =
        Command.of(
            sql,
            ArrayLiterals.encodeStrings(values),
            Integer.toString(RECORD_HEADER_BYTE_COUNT + 1),
            Integer.toString(BINARY_PART_BYTE_COUNT));
    List<List<byte[]>> parts = new ArrayList<>();
    for (CommandResult.Row row : executeCommand(command, settings).getRows()) {
      if (row.getBoolean(0)) {
        parts.add(new ArrayList<>());
      }
      parts.getLast().add(HexFormat.of().parseHex(row.getString(1)));
    }
    return parts.stream().map(value -> Bytes.concat(value.toArray(byte[][]::new))).toList();
  }

  /**
   * Returns {@code values}, which were printed under {@code oldSettings}, as {@code newSettings}
   * print them.
   */
  public List<@Nullable String> reformatValues(
      int typeOid,
      List<@Nullable String> values,
      SessionSettings oldSettings,
      SessionSettings newSettings) {
    // Values are printed after the whole select list has been evaluated.
    String assignments =
        LocalSettings.toParameters(newSettings).entrySet().stream()
            .map(entry ->
                "set_config('%s', %s, true)"
                    .formatted(entry.getKey(), SqlText.quoteLiteral(entry.getValue())))
            .collect(Collectors.joining(", "));
    List<@Nullable String> texts = new ArrayList<>();
    for (List<@Nullable String> part : Lists.partition(values, MAX_COLUMN_COUNT)) {
      Command command =
          Command.of(
                  formatParameterSelect(part.size()) + ", " + assignments,
                  part.toArray(String[]::new))
              .withParameterTypes(Collections.nCopies(part.size(), typeOid));
      CommandResult.Row row = executeCommand(command, oldSettings).getFirstRow();
      IntStream.range(0, part.size()).forEach(column -> texts.add(row.getNullableString(column)));
    }
    return texts;
  }

  private static String formatParameterSelect(int parameterCount) {
    return IntStream.rangeClosed(1, parameterCount)
        .mapToObj(number -> "$" + number)
        .collect(Collectors.joining(", ", "SELECT ", ""));
  }

  /**
   * Runs a client's write of a temporary table. The timeout also bounds the disk space that it
   * takes.
   *
   * @param context null, unless the write needs the user's grants and these views
   * @param timeoutMillis the session's {@code statement_timeout}, or 0 for none
   */
  public <T> T runAndRollBack(
      @Nullable QueryContext context,
      String user,
      long timeoutMillis,
      CancellationToken cancellation,
      Function<PipelineExecutor, T> action) {
    boolean hasLowerTimeout = timeoutMillis > 0 && timeoutMillis < WRITE_TIMEOUT_MILLIS;
    return runInUserSlot(
        user,
        hasLowerTimeout ? timeoutMillis : WRITE_TIMEOUT_MILLIS,
        hasLowerTimeout ? STATEMENT_TIMEOUT : WRITE_TIMEOUT,
        cancellation,
        token ->
            context == null
                ? database.runAndRollBack(token, action)
                : database.runAsUser(context, user, token, action));
  }

  /**
   * Runs {@code action}, and again if imported types changed meanwhile. A change takes several
   * transactions, between which a domain is missing or lacks its default. The schema lock would let
   * a slow {@code action} delay the change, and each query behind it.
   */
  public <T> T retryOnTypeChange(
      long timeoutMillis, CancellationToken cancellation, Supplier<T> action) {
    boolean hasLowerTimeout = timeoutMillis > 0 && timeoutMillis < WRITE_TIMEOUT_MILLIS;
    return cancellation.runWithTimeout(
        hasLowerTimeout ? timeoutMillis : WRITE_TIMEOUT_MILLIS,
        () -> hasLowerTimeout ? STATEMENT_TIMEOUT : WRITE_TIMEOUT,
        token -> {
          while (true) {
            long changeCount = database.getTypeChangeCount();
            database.awaitTypeChange(token);
            try {
              T result = action.get();
              if (database.getTypeChangeCount() == changeCount) {
                return result;
              }
            } catch (QueryException failure) {
              if (database.getTypeChangeCount() == changeCount) {
                throw failure;
              }
            }
            token.throwIfCancelled();
          }
        });
  }

  public LocalDatabase getDatabase() {
    return database;
  }

  public Catalog getCatalog() {
    return database.getCatalog();
  }

  /**
   * Throws the first syntax error of {@code sql}, which has several statements. Nothing is
   * executed.
   */
  public void checkSyntax(String sql, String user, CancellationToken cancellation) {
    try {
      runAndRollBack(
          null,
          user,
          0,
          cancellation,
          pipeline -> pipeline.executePipeline(List.of(Command.describeStatement(sql))));
    } catch (QueryException failure) {
      if (!failure.getError().message().startsWith("cannot insert multiple commands")) {
        throw failure;
      }
    }
  }

  /** {@code timeoutMillis} includes the wait for the slot. */
  private <T> T runInUserSlot(
      String user,
      long timeoutMillis,
      QueryError timeoutError,
      CancellationToken cancellation,
      Function<CancellationToken, T> action) {
    return cancellation.runWithTimeout(
        timeoutMillis,
        () -> timeoutError,
        token -> {
          try (var _ = slots.acquirePermit(user, token)) {
            return action.apply(token);
          }
        });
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
