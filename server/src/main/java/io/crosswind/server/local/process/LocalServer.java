package io.crosswind.server.local.process;

import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.ConnectionOptions;
import io.crosswind.server.postgres.Endpoint;
import io.crosswind.server.postgres.PostgresConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** One run of the private PostgreSQL: its process, its logical database, logins and connections. */
public final class LocalServer implements AutoCloseable {
  /** Holds objects that are never committed, so that no other session can see them. */
  public static final String WORK_SCHEMA = "pg_crosswind";

  /** Runs source-free statements. It reads the catalog, and creates only temporary tables. */
  public static final String READER_LOGIN = "crosswind_reader";

  /**
   * Reads the query history. It runs only statements that were printed from an algebra, and never a
   * client's text.
   */
  public static final String MONITOR_LOGIN = "crosswind_monitor";

  /** Owns the empty logical tables and the views. The logins assume it only for generated DDL. */
  public static final String SCHEMA_ROLE = "crosswind_schema";

  /** Analyzes queries and runs stages. It has no privilege on the empty logical tables. */
  private static final String WORKER_LOGIN = "crosswind_worker";

  private static final String DATABASE = "crosswind";
  private static final Duration CRASH_EXIT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration BLOCKER_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration LOCK_RETRY_TIMEOUT = Duration.ofSeconds(6);
  private static final int LOCK_TIMEOUT_MILLIS = 50;
  private static final String CANCEL_BLOCKERS_SQL =
      "SELECT pg_cancel_backend(pid) FROM pg_stat_activity"
          + " WHERE pid = ANY (pg_blocking_pids($1)) AND usename = $2"
          + " AND wait_event_type IS DISTINCT FROM 'Lock'";
  private static final int LOOKUP_SLOT_COUNT = 8;
  private static final int READER_SLOT_COUNT = 32;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Callers share the pool fairly and stay below this. Connections open on demand. */
  private static final int ANALYSIS_SLOT_COUNT = 32;

  private final BackendMemoryMonitor memoryMonitor =
      new BackendMemoryMonitor(BackendMemoryMonitor.computeDefaultBudget());
  private final PostgresProcess process;
  private int majorVersion;
  public final DatabaseLocale locale;
  public final ConnectionPool ownerPool;

  /** Reads the system catalog and prints constants as the owner, for several analyses at once. */
  public final ConnectionPool lookupPool;

  public final ConnectionPool analysisPool;
  public final ConnectionPool stagePool;
  public final ConnectionPool readerPool;
  public final ConnectionPool monitorPool;
  private final ConnectionPool probePool;

  public LocalServer(LocalOptions options, DatabaseLocale locale) {
    this.locale = locale;
    process =
        PostgresProcess.start(
            Objects.requireNonNullElseGet(
                options.binaryDirectory(), PostgresInstallation::findBinaryDirectory),
            options.directory(),
            createServerSettings(options));
    memoryMonitor.limitTemporaryFiles(process.getDataDirectory(), options.maxTempBytes());
    ownerPool = createPool(PostgresProcess.SUPERUSER, 1, Map.of("lock_timeout", "10s"));
    lookupPool = createPool(PostgresProcess.SUPERUSER, LOOKUP_SLOT_COUNT, Map.of());
    analysisPool =
        createPool(
            WORKER_LOGIN,
            ANALYSIS_SLOT_COUNT,
            Map.of("statement_timeout", "10s", "check_function_bodies", "off"));
    // Loading an input is linear, and so is a hash join; a nested loop that was chosen for a
    // misestimated input is quadratic. See journal/local-stage-execution.md.
    stagePool = createPool(WORKER_LOGIN, options.slotCount(), Map.of("enable_nestloop", "off"));
    readerPool = createPool(READER_LOGIN, READER_SLOT_COUNT, Map.of());
    monitorPool = createPool(MONITOR_LOGIN, READER_SLOT_COUNT, Map.of());
    probePool = new ConnectionPool(createOptions(DATABASE, READER_LOGIN, Map.of()), 1, null);
    try {
      createDatabase();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  public ProcessHandle getHandle() {
    return process.getHandle();
  }

  public int getMajorVersion() {
    return majorVersion;
  }

  /** A version that lacks the built-in locale uses C.UTF-8, which sorts alike. */
  public boolean hasExactLocale() {
    return locale.builtinLocale() == null
        || majorVersion >= (locale.builtinLocale().equals("C.UTF-8") ? 17 : 18);
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Blocks until a backend has answered and the postmaster is not stopped. */
  public void awaitAnswer() {
    probePool.useConnection(
        new CancellationToken(),
        connection -> {
          connection.executeScript("SELECT");
          return true;
        });
    process.awaitResumed();
  }

  /** Ends the server's processes, stopped ones included. {@link #close} must follow. */
  public void kill() {
    process.kill();
  }

  /** After a backend's crash, the server takes a moment to exit. */
  public void awaitPossibleExit() {
    process.awaitExit(CRASH_EXIT_TIMEOUT);
  }

  /** Runs one statement as the owner of the logical schema. */
  public CommandResult executeAsOwner(String sql, String... parameters) {
    return ownerPool.useConnection(
        new CancellationToken(), connection -> connection.execute(sql, parameters));
  }

  /** Runs one pipeline as the owner of the logical schema. */
  List<CommandResult> executeAsOwner(List<Command> commands) {
    return ownerPool.useConnection(
        new CancellationToken(), connection -> connection.executePipeline(commands));
  }

  /** Runs statements as the owner of the logical schema, in one transaction. */
  public void executeScriptAsOwner(String script) {
    ownerPool.useConnection(
        new CancellationToken(),
        connection -> {
          connection.executeScript(script);
          return true;
        });
  }

  /**
   * Runs {@code action}, which executes DDL on {@code connection}. A catalog query locks the views
   * that it describes, and analyses wait behind the DDL, so a query that blocks it is cancelled.
   */
  public <T> T runCancellingBlockers(PostgresConnection connection, Supplier<T> action) {
    var completion = new CountDownLatch(1);
    String processId = Integer.toString(connection.getProcessId());
    Thread.startVirtualThread(() -> {
      while (!Uninterruptibles.awaitUninterruptibly(completion, BLOCKER_CHECK_INTERVAL)) {
        lookupPool.useConnection(
            new CancellationToken(),
            owner -> owner.execute(CANCEL_BLOCKERS_SQL, processId, READER_LOGIN));
      }
    });
    try {
      return action.get();
    } finally {
      completion.countDown();
    }
  }

  /**
   * Begins a transaction on {@code connection} in which {@code action} executes DDL that will not
   * commit. It starts again after each {@link #isDdlConflict}, so that it causes no deadlock, and
   * cancels catalog queries only after {@link #LOCK_RETRY_TIMEOUT}.
   */
  public <T> T beginWithLocks(PostgresConnection connection, Supplier<T> action) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < LOCK_RETRY_TIMEOUT.toNanos()) {
      try {
        connection.executeScript("BEGIN; SET LOCAL lock_timeout = " + LOCK_TIMEOUT_MILLIS);
        T result = action.get();
        connection.executeScript("SET LOCAL lock_timeout = 0");
        return result;
      } catch (QueryException failure) {
        if (!isDdlConflict(failure)) {
          throw failure;
        }
        connection.executeScript("ROLLBACK");
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(ThreadLocalRandom.current().nextInt(LOCK_TIMEOUT_MILLIS)));
      }
    }
    connection.executeScript("BEGIN");
    return runCancellingBlockers(connection, action);
  }

  /**
   * Returns whether DDL failed because of another transaction. A change of grants takes no lock
   * that excludes DDL, so PostgreSQL reports it as an internal error, whose message is never
   * translated.
   */
  public static boolean isDdlConflict(QueryException failure) {
    QueryError error = failure.getError();
    return error.sqlState().equals(SqlState.LOCK_NOT_AVAILABLE)
        || (error.sqlState().equals(SqlState.INTERNAL_ERROR)
            && error.message().equals("tuple concurrently updated"));
  }

  @Override
  public void close() {
    List.of(ownerPool, lookupPool, analysisPool, stagePool, readerPool, monitorPool, probePool)
        .forEach(ConnectionPool::close);
    process.close();
  }

  private static Map<String, String> createServerSettings(LocalOptions options) {
    // Cancelled backends take a moment to exit while their replacements connect.
    int connectionCount =
        2 * (options.slotCount() + ANALYSIS_SLOT_COUNT + LOOKUP_SLOT_COUNT + READER_SLOT_COUNT);
    return ImmutableMap.<String, String>builder()
        .put("max_connections", Integer.toString(connectionCount))
        .put("max_locks_per_transaction", "512")
        .put("shared_buffers", "256MB")
        .put("work_mem", "64MB")
        .put(
            "temp_file_limit",
            Math.min(options.maxProcessTempBytes() >> 10, Integer.MAX_VALUE) + "kB")
        .put("max_parallel_workers_per_gather", Integer.toString(Math.min(4, CORE_COUNT / 2)))
        .put("jit", "off")
        .put("random_page_cost", "1.1")
        .put("synchronize_seqscans", "off")
        .put("default_statistics_target", "10")
        .put("default_toast_compression", "lz4")
        .put("default_text_search_config", "pg_catalog.english")
        .put("search_path", "pg_catalog")
        .put("client_connection_check_interval", "500ms")
        .put("client_min_messages", "error")
        // Neither pg_stat_activity nor the log may show an analyst's text or values.
        .put("track_activities", "off")
        .put("update_process_title", "off")
        .put("log_min_messages", "fatal")
        .put("log_min_error_statement", "panic")
        .put("log_checkpoints", "off")
        .put("restart_after_crash", "off")
        .put("wal_level", "minimal")
        .put("max_wal_senders", "0")
        .put("max_wal_size", "128MB")
        // Each analysis and each input table leaves dead catalog rows.
        .put("autovacuum_naptime", "5s")
        .put("autovacuum_vacuum_threshold", "1000")
        .put("autovacuum_vacuum_scale_factor", "0.05")
        .put("autovacuum_vacuum_cost_delay", "0")
        .buildOrThrow();
  }

  private void createDatabase() {
    try (var connection =
        PostgresConnection.open(createOptions("postgres", PostgresProcess.SUPERUSER, Map.of()))) {
      majorVersion =
          (int)
              connection
                  .execute("SELECT current_setting('server_version_num')::int / 10000")
                  .getFirstRow()
                  .getLong(0);
      connection.executeScript(
          "CREATE DATABASE %s TEMPLATE template0 STRATEGY file_copy LC_COLLATE %s LC_CTYPE %s %s"
              .formatted(
                  DATABASE,
                  SqlText.quoteLiteral(locale.collate()),
                  SqlText.quoteLiteral(locale.ctype()),
                  formatProvider()));
    } catch (QueryException failure) {
      throw new QueryException(
          failure
              .getError()
              .withMessage(
                  "the private PostgreSQL cannot use the logical locale (install it on this node): "
                      + failure.getMessage()),
          failure);
    }
    executeScriptAsOwner(
        """
        CREATE ROLE %1$s LOGIN NOINHERIT;
        CREATE ROLE %2$s LOGIN NOINHERIT;
        CREATE ROLE %6$s LOGIN NOINHERIT;
        CREATE ROLE %4$s ROLE %1$s, %2$s;
        GRANT CREATE ON SCHEMA public TO %4$s;
        GRANT CREATE ON DATABASE %5$s TO %4$s;
        SET LOCAL allow_system_table_mods = on;
        CREATE SCHEMA %3$s AUTHORIZATION %1$s\
        """
            .formatted(
                WORKER_LOGIN, READER_LOGIN, WORK_SCHEMA, SCHEMA_ROLE, DATABASE, MONITOR_LOGIN));
  }

  private String formatProvider() {
    if (locale.builtinLocale() != null && hasExactLocale()) {
      return "LOCALE_PROVIDER builtin BUILTIN_LOCALE "
          + SqlText.quoteLiteral(locale.builtinLocale());
    }
    return locale.icuLocale() == null
        ? ""
        : "LOCALE_PROVIDER icu ICU_LOCALE "
            + SqlText.quoteLiteral(locale.icuLocale())
            + (locale.icuRules() == null
                ? ""
                : " ICU_RULES " + SqlText.quoteLiteral(locale.icuRules()));
  }

  private ConnectionPool createPool(String login, int slotCount, Map<String, String> parameters) {
    return new ConnectionPool(createOptions(DATABASE, login, parameters), slotCount, memoryMonitor);
  }

  private ConnectionOptions createOptions(
      String database, String login, Map<String, String> parameters) {
    return new ConnectionOptions(
        new Endpoint.UnixSocket(process.getSocketPath()), database, login, null, parameters);
  }
}
