package io.crosswind.server.source.postgresql;

import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.ServerPing;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.source.PromotionHistory;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Connects to PostgreSQL sources. */
public final class PostgresDriver implements SourceDriver {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final Function<String, @Nullable String> environment;
  private final Duration idleTimeout;
  private final Duration stallTimeout;
  private final HostSelector hostSelector;
  private final Map<String, InstanceHistory> historyByAddress = new ConcurrentHashMap<>();

  /** {@code environment} returns the value of a {@code password_env} variable. */
  public PostgresDriver(Function<String, @Nullable String> environment) {
    this(environment, IDLE_TIMEOUT);
  }

  /** {@code promotions} is shared with the other nodes. */
  public PostgresDriver(
      Function<String, @Nullable String> environment, PromotionHistory promotions) {
    this(environment, IDLE_TIMEOUT, Connector.ANSWER_TIMEOUT, promotions);
  }

  public PostgresDriver(Function<String, @Nullable String> environment, Duration idleTimeout) {
    this(environment, idleTimeout, Connector.ANSWER_TIMEOUT);
  }

  /**
   * @param idleTimeout how long a near server's unused connections stay open
   * @param stallTimeout how long a worker connection may stall before it counts as lost
   */
  public PostgresDriver(
      Function<String, @Nullable String> environment, Duration idleTimeout, Duration stallTimeout) {
    this(environment, idleTimeout, stallTimeout, new PromotionHistory());
  }

  private PostgresDriver(
      Function<String, @Nullable String> environment,
      Duration idleTimeout,
      Duration stallTimeout,
      PromotionHistory promotions) {
    hostSelector = new HostSelector(promotions);
    this.environment = environment;
    this.idleTimeout = idleTimeout;
    this.stallTimeout = stallTimeout;
  }

  @Override
  public ServerSession openSession(
      ServerConfig server,
      SecurityConfig security,
      Ownership ownership,
      ConnectionBudget.Settings budgetSettings,
      SpoolFactory spoolFactory) {
    HostSelector.Selection selection = selectHost(server, security);
    Connector connector = selection.getConnector();
    PostgresSession session =
        PostgresSession.open(
            server,
            connector,
            historyByAddress.computeIfAbsent(
                connector.server().url().formatAddress(),
                _ -> new InstanceHistory(System::nanoTime)),
            new Fence(server.name(), ownership),
            spoolFactory,
            new PoolSizer.Options(ownership.clusterId(), budgetSettings, idleTimeout),
            stallTimeout);
    selection.monitorPromotions(session.getSessionToken());
    return session;
  }

  @Override
  public boolean pingServer(ServerConfig server, Duration timeout) {
    List<SourceUrl.Host> hosts = server.url().hosts();
    return hosts.stream()
        .gather(
            Gatherers.mapConcurrent(
                hosts.size(), host -> ServerPing.pingServer(host.name(), host.port(), timeout)))
        .anyMatch(Boolean::booleanValue);
  }

  @Override
  public <T> T inspectServer(
      ServerConfig server, SecurityConfig security, Function<SchemaReader, T> action) {
    try (PostgresConnection connection =
        selectHost(server, security).getConnector().openWorker("crosswind check")) {
      connection.setReadTimeout(Connector.STATEMENT_TIMEOUT.plus(Connector.ANSWER_TIMEOUT));
      return action.apply(new PostgresSchemaReader(connection, server, new CancellationToken()));
    }
  }

  private HostSelector.Selection selectHost(ServerConfig server, SecurityConfig security) {
    return hostSelector.selectHost(server, host -> new Connector(host, security, environment));
  }
}
