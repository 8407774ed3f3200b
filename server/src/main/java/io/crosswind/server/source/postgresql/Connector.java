package io.crosswind.server.source.postgresql;

import com.google.common.net.InetAddresses;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.ConnectionOptions;
import io.crosswind.server.postgres.Endpoint;
import io.crosswind.server.postgres.PostgresConnection;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens connections to one server with the settings that protect it and fix what SQL means. */
record Connector(
    ServerConfig server, SecurityConfig security, Function<String, @Nullable String> environment) {
  /** How long the server tolerates silence before it ends the connection. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  /** How long the gateway waits for an answer on a control connection. */
  static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  /** How often a busy backend checks that its client is still connected. */
  static final Duration DISCONNECT_CHECK_INTERVAL = Duration.ofMillis(100);

  /** How long a statement waits for a lock. */
  static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);

  /** Only the login role may see and end its own sessions, not a group that it acts as. */
  static final String LOGIN_ROLE_SQL = "SET ROLE NONE";

  private static final int MAX_PASSWORD_FILE_BYTE_COUNT = 1 << 16;
  private static final String SILENCE_MILLIS = Long.toString(SILENCE_TIMEOUT.toMillis());

  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          // Override whatever the role or the database sets, so that SQL means the same everywhere.
          // RoleSettings has the parameters whose original values views need.
          Map.entry("quote_all_identifiers", "off"),
          Map.entry("TimeZone", "UTC"),
          Map.entry("DateStyle", "ISO, MDY"),
          Map.entry("IntervalStyle", "postgres"),
          Map.entry("extra_float_digits", "1"),
          Map.entry("default_transaction_isolation", "read committed"),
          Map.entry("default_transaction_read_only", "on"),
          Map.entry("client_min_messages", "error"),
          // One slot is one process.
          Map.entry("max_parallel_workers_per_gather", "0"),
          Map.entry("jit", "off"),
          // For the prepared checks. A stage's own statement overrides it.
          Map.entry("plan_cache_mode", "force_generic_plan"),
          // A gateway that dies, hangs or is cut off leaves nothing behind.
          Map.entry(
              "client_connection_check_interval",
              Long.toString(DISCONNECT_CHECK_INTERVAL.toMillis())),
          Map.entry("idle_in_transaction_session_timeout", SILENCE_MILLIS),
          Map.entry("tcp_user_timeout", SILENCE_MILLIS),
          Map.entry("tcp_keepalives_idle", "30"),
          Map.entry("tcp_keepalives_interval", "3"),
          Map.entry("lock_timeout", Long.toString(LOCK_TIMEOUT.toMillis())),
          Map.entry("statement_timeout", "5min"));

  PostgresConnection openWorker(String applicationName) {
    return openConnection(applicationName, "0");
  }

  /**
   * Opens a connection that either side closes if the other falls silent. Its transactions hold the
   * snapshots of many queries, so the role's {@code transaction_timeout} applies to workers only.
   */
  PostgresConnection openControl(String applicationName) {
    PostgresConnection connection = openConnection(applicationName, SILENCE_MILLIS);
    connection.setReadTimeout(ANSWER_TIMEOUT);
    try {
      connection.executePipeline(
          List.of(
              Command.of(
                  "SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'"),
              Command.of(LOGIN_ROLE_SQL)));
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  private PostgresConnection openConnection(String applicationName, String idleTimeoutMillis) {
    Map<String, String> parameters = new HashMap<>(SETTINGS);
    parameters.put("application_name", applicationName);
    parameters.put("idle_session_timeout", idleTimeoutMillis);
    SourceUrl url = server.url();
    String rootCertificate = url.sslRootCert();
    if ("system".equals(rootCertificate) && chooseTlsMode() != Endpoint.TlsMode.VERIFY_FULL) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "sslrootcert=system requires sslmode=verify-full, got " + url.sslMode());
    }
    var endpoint =
        new Endpoint.Tcp(
            url.host(),
            url.port(),
            chooseTlsMode(),
            rootCertificate == null || rootCertificate.equals("system")
                ? null
                : Path.of(rootCertificate));
    PostgresConnection connection;
    try {
      connection =
          PostgresConnection.open(
              new ConnectionOptions(
                  endpoint, url.database(), url.user(), readPassword(), parameters));
    } catch (QueryException failure) {
      if (failure.getError().message().contains("unsupported startup parameter")) {
        throw RoleSettings.createPoolerError(failure.getError().message());
      }
      if (failure.getError().sqlState().equals(SqlState.UNDEFINED_OBJECT)) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "PostgreSQL 14 or later is required: " + failure.getMessage());
      }
      throw failure;
    }
    try {
      RoleSettings.fixSettings(connection);
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  private Endpoint.TlsMode chooseTlsMode() {
    String mode = server.url().sslMode();
    if (mode != null) {
      return Endpoint.TlsMode.valueOf(mode.toUpperCase(Locale.ROOT).replace('-', '_'));
    }
    String host = server.url().host();
    boolean isLoopback =
        host.equalsIgnoreCase("localhost")
            || (InetAddresses.isInetAddress(host)
                && InetAddresses.forString(host).isLoopbackAddress());
    boolean needsNoVerification =
        (security.isInsecure() || isLoopback) && server.url().sslRootCert() == null;
    return needsNoVerification ? Endpoint.TlsMode.PREFER : Endpoint.TlsMode.VERIFY_FULL;
  }

  private @Nullable String readPassword() {
    if (server.passwordFile() != null) {
      return readPasswordFile(server.passwordFile());
    }
    String variable = server.passwordEnv();
    if (variable == null) {
      return null;
    }
    String password = environment.apply(variable);
    if (password == null) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "the environment variable %s (password_env) is not set".formatted(variable));
    }
    return password;
  }

  /** Reads the file for each connection, so that a new password needs no restart. */
  private static String readPasswordFile(Path file) {
    List<String> lines;
    try (InputStream input = Files.newInputStream(file)) {
      String text =
          new String(input.readNBytes(MAX_PASSWORD_FILE_BYTE_COUNT), StandardCharsets.UTF_8);
      lines = text.replace("\uFEFF", "").lines().filter(line -> !line.isBlank()).toList();
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "cannot read password_file %s: %s".formatted(file, failure.getClass().getSimpleName()));
    }
    if (lines.size() != 1 || lines.getFirst().indexOf('\0') >= 0) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "password_file %s must have exactly one line of UTF-8 text".formatted(file));
    }
    return lines.getFirst();
  }
}
