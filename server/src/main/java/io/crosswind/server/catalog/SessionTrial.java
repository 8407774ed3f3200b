package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.SourceStatement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Does at one server what a gateway does, on two connections: it claims the server, probes its
 * load, takes a snapshot and runs a checked statement. It acts as a cluster of its own, so it
 * neither fences a running gateway nor changes its budget. It locks and reads no table.
 */
final class SessionTrial {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long MAX_SPOOL_BYTE_COUNT = 1 << 20;

  private SessionTrial() {}

  /** Returns the first error that a gateway would get. */
  static Optional<String> findError(
      SourceDriver driver, ClusterConfig config, ServerConfig server, SourceSchema schema) {
    long clusterId = ThreadLocalRandom.current().nextLong();
    String nodeKey = "check " + clusterId;
    try (ServerSession session =
        driver.openSession(
            server,
            config.security(),
            new SourceDriver.Ownership(
                clusterId,
                nodeKey,
                Set.of(nodeKey),
                1,
                SourceDriver.Mode.SOLE_GATEWAY,
                Set.of(),
                Set.of()),
            new ConnectionBudget.Settings(1, ConnectionBudget.MIN_SESSION_CONNECTION_COUNT),
            new SpoolFactory(
                Path.of(System.getProperty("java.io.tmpdir")), MAX_SPOOL_BYTE_COUNT, 0))) {
      var _ = session.probeLoad(2, 0);
      SourceStatement statement = createStatement(config, schema);
      var _ = session.readDefinitionHashes(statement.tables());
      try (ServerSession.Snapshot snapshot =
          session.acquireSnapshot(System.nanoTime(), !session.canShareSnapshots())) {
        var _ =
            new CancellationToken()
                .runWithTimeout(
                    TIMEOUT.toMillis(),
                    () ->
                        QueryError.of(
                            SqlState.QUERY_CANCELED,
                            "no answer within " + TIMEOUT.toSeconds() + " s"),
                    token -> snapshot.executeStatement(statement, () -> {}, _ -> {}, token));
      }
      return Optional.empty();
    } catch (QueryException failure) {
      return Optional.of(failure.getError().message())
          .filter(_ -> failure.getError().kind() != QueryError.Kind.SCHEMA_CHANGED);
    }
  }

  private static SourceStatement createStatement(ClusterConfig config, SourceSchema schema) {
    return new SourceStatement(
        "SELECT 1",
        schema.tables().stream()
            .filter(table -> !table.traits().isView() && table.traits().isDeterministic())
            .limit(1)
            .map(table -> new TableVersion(table.name(), table.definitionHash(), table.traits()))
            .toList(),
        List.of(),
        -1,
        SessionSettings.createDefault(config.postgres().timeZone()),
        "check",
        "check",
        0,
        0,
        TIMEOUT.toMillis());
  }
}
