package io.crosswind.server.source.postgresql;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.postgres.AuthenticationPolicy;
import io.crosswind.server.postgres.AuthenticationPolicy.ChannelBinding;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.ConnectionOptions;
import io.crosswind.server.postgres.Endpoint;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.source.LoginSettings;
import io.crosswind.server.source.SourceErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens connections to one server with the settings that protect it and fix what SQL means. See
 * journal/source-settings.md.
 *
 * @param server has one host; see {@link HostSelector}
 * @param knownAbilities what earlier logins have found
 * @param loginVerifier receives the state of each new connection, and may reject it. If it is null,
 *     a login needs fewer privileges, so that {@code check} can list the missing ones.
 */
record Connector(
    ServerConfig server,
    SecurityConfig security,
    Function<String, @Nullable String> environment,
    AtomicReference<Abilities> knownAbilities,
    @Nullable LoginVerifier loginVerifier) {
  /** How long the server tolerates silence before it ends the connection. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  /**
   * How long the server's kernel waits for an acknowledgement or an open window. It must exceed
   * {@code tcp_keepalives_idle} by several probes, or Linux ends a connection after one lost probe.
   */
  private static final Duration TCP_TIMEOUT = Duration.ofSeconds(60);

  /** How long the gateway waits for an answer on a control connection. */
  static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  /** How often a busy backend checks that its client is still connected. */
  static final Duration DISCONNECT_CHECK_INTERVAL = Duration.ofMillis(100);

  /** How long a statement may run, unless it is a stage's. */
  static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(5);

  /** How long a statement waits for a lock. */
  static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);

  /** Only the login role may see and end its own sessions, not a group that it acts as. */
  static final String LOGIN_ROLE_SQL = "SET ROLE NONE";

  /** Bounds the idle backends of a pooler that one connection attempt discards. */
  private static final int MAX_LOGIN_COUNT = 200;

  private static final String DISCONNECT_CHECK_PARAMETER = "client_connection_check_interval";
  private static final String DIVISION_BY_ZERO_STATE = "22012";
  private static final String SILENCE_MILLIS = Long.toString(SILENCE_TIMEOUT.toMillis());

  /** How a session operates. {@link RoleSettings} has the parameters that affect answers. */
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("exit_on_error", "off"),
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
              DISCONNECT_CHECK_PARAMETER, Long.toString(DISCONNECT_CHECK_INTERVAL.toMillis())),
          Map.entry("idle_in_transaction_session_timeout", SILENCE_MILLIS),
          Map.entry("tcp_user_timeout", Long.toString(TCP_TIMEOUT.toMillis())),
          Map.entry("tcp_keepalives_idle", "30"),
          Map.entry("tcp_keepalives_interval", "3"),
          Map.entry("lock_timeout", Long.toString(LOCK_TIMEOUT.toMillis())),
          Map.entry("statement_timeout", Long.toString(STATEMENT_TIMEOUT.toMillis())));

  /**
   * Fails unless the backend has started with this connection's parameters, so that no later
   * command changes one that a pooler shares. A login trigger may have changed the value, but not
   * the one that a reset restores.
   */
  private static final String DIRECT_CHECK_SQL =
      "SELECT 1 / (pg_catalog.set_config('plan_cache_mode', NULL, false) = 'force_generic_plan')::int";

  /** Undoes what an earlier client of a pooled backend has left. */
  private static final List<String> RESET_STATEMENTS =
      List.of("RESET ALL", "RESET ROLE", "DISCARD TEMP");

  /**
   * What the path to a server and its platform allow.
   *
   * @param isDirect false behind a pooler
   * @param checksDisconnect whether the server accepts {@code client_connection_check_interval}
   */
  record Abilities(boolean isDirect, boolean checksDisconnect) {
    /** Returns these abilities without the one whose lack has caused {@code error}, if any. */
    Abilities omitRefused(QueryError error) {
      return new Abilities(
          isDirect
              && !error.sqlState().equals(DIVISION_BY_ZERO_STATE)
              && !error.message().contains("unsupported startup parameter"),
          checksDisconnect
              && !(error.sqlState().equals(SqlState.INVALID_PARAMETER_VALUE)
                  && error.message().contains(DISCONNECT_CHECK_PARAMETER)));
    }
  }

  Connector(
      ServerConfig server,
      SecurityConfig security,
      Function<String, @Nullable String> environment) {
    this(server, security, environment, new AtomicReference<>(new Abilities(true, true)), null);
  }

  Connector withLoginVerifier(LoginVerifier verifier) {
    return new Connector(server, security, environment, knownAbilities, verifier);
  }

  /** The caller must bound its waits on the connection. */
  PostgresConnection openWorker(String applicationName) {
    return openWorker(applicationName, "0");
  }

  /**
   * Like {@link #openWorker(String)}, but the server ends an idle direct connection until it has
   * run {@link #createConfirmationCommand}. A takeover cannot end a login that is in flight.
   */
  PostgresConnection openUnconfirmedWorker(String applicationName) {
    return openWorker(
        applicationName, requireNonNull(knownAbilities.get()).isDirect() ? SILENCE_MILLIS : "0");
  }

  /** Has no effect once the backend {@code controlProcessId} has exited. */
  static Command createConfirmationCommand(int controlProcessId) {
    return Command.of(
        "SELECT set_config('idle_session_timeout', '0', false) FROM pg_stat_get_activity($1::int)",
        Integer.toString(controlProcessId));
  }

  private PostgresConnection openWorker(String applicationName, String idleTimeoutMillis) {
    PostgresConnection connection =
        openConnection(applicationName, idleTimeoutMillis, SETTINGS, List.of());
    connection.setReadTimeout(Duration.ZERO);
    return connection;
  }

  /**
   * Opens a connection that either side closes if the other falls silent. Its transactions hold the
   * snapshots of many queries, so the role's {@code transaction_timeout} applies to workers only.
   */
  PostgresConnection openControl(String applicationName) {
    return openControl(applicationName, SETTINGS);
  }

  /** Like {@link #openControl}, but with the server's own {@code default_transaction_read_only}. */
  PostgresConnection openHostCheck(String applicationName) {
    return openControl(
        applicationName,
        Maps.filterKeys(SETTINGS, name -> !name.equals("default_transaction_read_only")));
  }

  private PostgresConnection openControl(String applicationName, Map<String, String> settings) {
    return openConnection(
        applicationName,
        SILENCE_MILLIS,
        settings,
        List.of(
            Command.of(
                "SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'"),
            Command.of(LOGIN_ROLE_SQL)));
  }

  /** Logs in again after each ability that turns out to be missing, and each outdated backend. */
  private PostgresConnection openConnection(
      String applicationName,
      String idleTimeoutMillis,
      Map<String, String> settings,
      List<Command> lastCommands) {
    for (int loginCount = 1; ; loginCount++) {
      Abilities abilities = requireNonNull(knownAbilities.get());
      long startNanos = System.nanoTime();
      try {
        PostgresConnection connection =
            LoginLimiter.runLogin(
                server.formatEndpoint(),
                () ->
                    openConnection(
                        abilities, applicationName, idleTimeoutMillis, settings, lastCommands));
        if (connection.isOpen()) {
          return connection;
        }
        if (loginCount == MAX_LOGIN_COUNT) {
          throw new QueryException(
              SourceErrors.createTransientError(
                  SqlState.CONNECTION_FAILURE,
                  "the pooler has supplied %d backends that may predate the role's settings; run RECONNECT there"
                      .formatted(loginCount)));
        }
      } catch (QueryException failure) {
        Abilities remaining = abilities.omitRefused(failure.getError());
        if (remaining.equals(abilities)) {
          if (loginVerifier != null) {
            loginVerifier.recordFailure(
                failure.getError(), Duration.ofNanos(System.nanoTime() - startNanos));
          }
          throw failure.getError().sqlState().equals(SqlState.UNDEFINED_OBJECT)
              ? new QueryException(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "PostgreSQL 14 or later is required: " + failure.getMessage())
              : failure;
        }
        knownAbilities.compareAndSet(abilities, remaining);
      }
    }
  }

  /**
   * Logs in, and prepares the connection in one round trip that ends with {@code lastCommands}. It
   * is closed if a pooler has started its backend before the role's settings last changed.
   */
  private PostgresConnection openConnection(
      Abilities abilities,
      String applicationName,
      String idleTimeoutMillis,
      Map<String, String> settings,
      List<Command> lastCommands) {
    Map<String, String> parameters = new HashMap<>(settings);
    parameters.put("application_name", applicationName);
    // A pinned backend is idle only if its pooler has taken it back, and then it must exit.
    parameters.put("idle_session_timeout", abilities.isDirect() ? idleTimeoutMillis : "1");
    if (!abilities.checksDisconnect()) {
      parameters.remove(DISCONNECT_CHECK_PARAMETER);
    }
    if (loginVerifier != null) {
      loginVerifier.recordLoginStart();
    }
    PostgresConnection connection =
        logIn(abilities.isDirect() ? parameters : Map.of("application_name", applicationName));
    ConnectionMetrics.recordConnection(server.name(), connection);
    List<Command> commands = new ArrayList<>();
    if (abilities.isDirect()) {
      commands.add(Command.of(DIRECT_CHECK_SQL));
    } else {
      connection.pinBackend(Duration.ofMillis(Long.parseLong(idleTimeoutMillis)));
      RESET_STATEMENTS.forEach(sql -> commands.add(Command.of(sql)));
    }
    commands.add(RoleSettings.createLoginCommand(parameters));
    var isOutdated = new AtomicBoolean();
    if (loginVerifier != null) {
      commands.add(connection.createProcessIdCommand());
      commands.add(
          LoginState.createCommand()
              .withResultListener(
                  result -> loginVerifier.verifyLogin(LoginState.parseResult(result))));
      if (!abilities.isDirect()) {
        commands.add(
            loginVerifier.createAgeCommand(server.url().user(), () -> isOutdated.set(true)));
      }
    }
    commands.addAll(lastCommands);
    try {
      connection.setReadTimeout(ANSWER_TIMEOUT);
      connection.executePipeline(commands);
      connection.freezeParameters(RoleSettings.FROZEN_PARAMETERS);
      if (isOutdated.get()) {
        connection.close();
      }
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  private PostgresConnection logIn(Map<String, String> parameters) {
    SourceUrl url = server.url();
    String rootCertificate = url.sslRootCert();
    String sslMode = LoginSettings.chooseSslMode(url, security);
    var authentication =
        new AuthenticationPolicy(
            ChannelBinding.valueOf(url.channelBinding().toUpperCase(Locale.ROOT)),
            url.allowedAuthMethods());
    var endpoint =
        new Endpoint.Tcp(
            getHost().name(),
            getHost().port(),
            Endpoint.TlsMode.valueOf(sslMode.toUpperCase(Locale.ROOT).replace('-', '_')),
            rootCertificate == null || rootCertificate.equals("system")
                ? null
                : Path.of(rootCertificate),
            url.sslCert() == null || url.sslKey() == null
                ? null
                : new Endpoint.ClientCertificate(Path.of(url.sslCert()), Path.of(url.sslKey())));
    return PostgresConnection.open(
        new ConnectionOptions(
            endpoint,
            url.database(),
            url.user(),
            LoginSettings.readPassword(server, environment),
            parameters,
            authentication));
  }

  private SourceUrl.Host getHost() {
    return server.url().hosts().getFirst();
  }
}
