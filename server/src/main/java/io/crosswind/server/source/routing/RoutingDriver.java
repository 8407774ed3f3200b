package io.crosswind.server.source.routing;

import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.source.PromotionHistory;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.mysql.MySqlDriver;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes each call to the driver for its server's protocol. */
public final class RoutingDriver implements SourceDriver {
  private final SourceDriver postgres;
  private final SourceDriver mySql;

  /** {@code environment} returns the value of a {@code password_env} variable. */
  public RoutingDriver(Function<String, @Nullable String> environment) {
    this(environment, new PromotionHistory());
  }

  public RoutingDriver(
      Function<String, @Nullable String> environment, PromotionHistory promotions) {
    postgres = new PostgresDriver(environment, promotions);
    mySql = new MySqlDriver(environment);
  }

  @Override
  public ServerSession openSession(
      ServerConfig server,
      SecurityConfig security,
      Ownership ownership,
      ConnectionBudget.Settings budgetSettings,
      SpoolFactory spoolFactory) {
    return getDriver(server).openSession(server, security, ownership, budgetSettings, spoolFactory);
  }

  @Override
  public boolean pingServer(ServerConfig server, Duration timeout) {
    return getDriver(server).pingServer(server, timeout);
  }

  @Override
  public <T> T inspectServer(
      ServerConfig server, SecurityConfig security, Function<SchemaReader, T> action) {
    return getDriver(server).inspectServer(server, security, action);
  }

  @Override
  public String formatProof(
      ServerConfig server,
      SourceSchema schema,
      SourceTable table,
      String expression,
      List<String> values) {
    return getDriver(server).formatProof(server, schema, table, expression, values);
  }

  private SourceDriver getDriver(ServerConfig server) {
    return switch (server.url().protocol()) {
      case POSTGRESQL -> postgres;
      case MYSQL -> mySql;
    };
  }
}
