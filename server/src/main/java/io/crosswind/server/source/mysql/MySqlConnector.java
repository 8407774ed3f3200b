package io.crosswind.server.source.mysql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.source.LoginSettings;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.Driver;
import org.mariadb.jdbc.HostAddress;

/** Opens connections to one server with the settings that protect it and fix what SQL means. */
record MySqlConnector(
    ServerConfig server, SecurityConfig security, Function<String, @Nullable String> environment) {
  /** How long the gateway waits for the answer to a short statement. */
  static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  /** How long the server tolerates silence on a connection that holds a lock. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  /** The same for a pooled connection, whose slot no gateway with another account can free. */
  static final Duration POOLED_TIMEOUT = Duration.ofSeconds(30);

  /** The same for a connection that holds no lock. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(20);

  /** How long a statement may run, unless it is a stage's. */
  static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(5);

  private static final int KEEPALIVE_INTERVAL_SECONDS = 3;
  private static final int KEEPALIVE_COUNT = 4;

  /** Any of these may have another global value. */
  private static final String SETTINGS_SQL =
      """
      SET NAMES utf8mb4; SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY;
      SET SESSION sql_mode = 'NO_UNSIGNED_SUBTRACTION', time_zone = '+00:00', autocommit = 1,
      completion_type = 0, sql_select_limit = 18446744073709551615, sql_big_selects = 1,
      sql_auto_is_null = 0, sql_safe_updates = 0, sql_quote_show_create = 1, sql_notes = 0,
      lc_messages = 'en_US', max_sort_length = 4096,
      lock_wait_timeout = 5, net_write_timeout = 60, wait_timeout = %d,\
      """
          .formatted(IDLE_TIMEOUT.toSeconds());

  /**
   * The limits let a long key list use an index. A sort buffer grows on demand. See
   * journal/bugs/bug-mysql-optimizer.md for the optimizer switches.
   */
  private static final String MYSQL_SETTINGS_SQL =
      """
      range_optimizer_max_mem_size = 268435456, sort_buffer_size = 16777216,
      cte_max_recursion_depth = 1000000, information_schema_stats_expiry = 0,
      use_secondary_engine = OFF,
      optimizer_switch = 'derived_condition_pushdown=off,loosescan=off,skip_scan=off'\
      """;

  /**
   * The subquery cache compares texts by their collation, and LooseScan by an index's prefix. Join
   * cache level 4 allows hash joins. A temporary table on disk miscounts a distinct constant. The
   * idle timeouts would replace {@code wait_timeout}.
   */
  private static final String MARIADB_SETTINGS_SQL =
      """
      in_predicate_conversion_threshold = 0, optimizer_max_sel_arg_weight = 0,
      /*M!101106 optimizer_max_sel_args = 4000000, */ sort_buffer_size = 4194304,
      max_recursive_iterations = 1000000, query_cache_type = OFF, join_cache_level = 4,
      join_buffer_size = 4194304, join_buffer_space_limit = 16777216, max_error_count = 1024,
      tmp_memory_table_size = 16777216, max_heap_table_size = 16777216,
      system_versioning_asof = DEFAULT, idle_transaction_timeout = 0, idle_readonly_transaction_timeout = 0,
      optimizer_switch = 'subquery_cache=off,split_materialized=off,loosescan=off,\
      condition_pushdown_for_derived=off,condition_pushdown_for_subquery=off'\
      """;

  /** The connection has {@link #ANSWER_TIMEOUT} and {@link #STATEMENT_TIMEOUT}. */
  MySqlConnection openConnection() {
    MySqlConnection connection = logIn(LoginSettings.chooseSslMode(server.url(), security));
    try {
      boolean isMariaDb = connection.getDialect() == SqlDialect.MARIADB;
      if (!(isMariaDb
          ? connection.hasMinimumVersion(10, 11, 0)
          : connection.hasMinimumVersion(8, 0, 30))) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED, "MySQL 8.0.30 or MariaDB 10.11 or later is required");
      }
      connection.executeQuery(
          "%s %s%s; %s"
              .formatted(
                  SETTINGS_SQL,
                  isMariaDb ? MARIADB_SETTINGS_SQL : MYSQL_SETTINGS_SQL,
                  // MariaDB 12 no longer has this variable.
                  isMariaDb && connection.getMajorVersion() < 12 ? ", big_tables = 0" : "",
                  connection.formatTimeout(STATEMENT_TIMEOUT)));
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  private MySqlConnection logIn(String sslMode) {
    SourceUrl url = server.url();
    SourceUrl.Host host = url.hosts().getFirst();
    String rootCertificate = "system".equals(url.sslRootCert()) ? null : url.sslRootCert();
    boolean isOptional = sslMode.equals("prefer") || sslMode.equals("require");
    Configuration configuration =
        createBuilder()
            .addresses(HostAddress.from(host.name(), host.port()))
            .database(url.database())
            .user(url.user())
            .password(LoginSettings.readPassword(server, environment))
            .sslMode(!isOptional ? sslMode : rootCertificate == null ? "trust" : "verify-ca")
            .serverSslCert(rootCertificate)
            .tlsSocketType(StrictTlsPlugin.TYPE)
            // RowLimitSocket has the lower limit, and reports it as such.
            .maxAllowedPacket(Integer.MAX_VALUE)
            // Without TLS, nothing authenticates the server anyway.
            .allowPublicKeyRetrieval(sslMode.equals("disable"))
            .restrictedAuth("mysql_native_password,caching_sha2_password,client_ed25519,parsec")
            .allowLocalInfile(false)
            .permitRedirect(false)
            .allowMultiQueries(true)
            .tinyInt1isBit(false)
            .socketFactory(LoginSocketFactory.class.getName())
            .connectTimeout((int) ANSWER_TIMEOUT.toMillis())
            .socketTimeout((int) ANSWER_TIMEOUT.toMillis())
            .tcpKeepIdle((int) SILENCE_TIMEOUT.toSeconds())
            .tcpKeepInterval(KEEPALIVE_INTERVAL_SECONDS)
            .tcpKeepCount(KEEPALIVE_COUNT)
            .connectionAttributes("program_name:crosswind")
            .build();
    var socket = new RowLimitSocket();
    try {
      return new MySqlConnection(
          ScopedValue.where(LoginSocketFactory.SOCKET, socket)
              .call(() -> Driver.connect(configuration)),
          socket);
    } catch (SQLException failure) {
      if (sslMode.equals("prefer")
          && String.valueOf(failure.getMessage()).contains("ssl not enabled in the server")) {
        return logIn("disable");
      }
      QueryError error = MySqlErrors.translateFailure(failure).getError();
      throw error.sqlState().equals(SqlState.CONNECTION_FAILURE)
          ? MySqlErrors.createTransientFailure(
              SqlState.UNABLE_TO_CONNECT,
              "cannot connect to %s: %s".formatted(host, error.message()))
          : new QueryException(error, failure);
    }
  }

  /** A builder that is not derived from a URL lacks the options that the authentication reads. */
  private static Configuration.Builder createBuilder() {
    try {
      return Configuration.parse("jdbc:mariadb:///").toBuilder();
    } catch (SQLException failure) {
      throw MySqlErrors.translateFailure(failure);
    }
  }
}
