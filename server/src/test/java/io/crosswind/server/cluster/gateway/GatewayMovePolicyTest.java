package io.crosswind.server.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.cluster.gateway.GatewayMovePolicy.Condition;
import io.crosswind.server.cluster.gateway.GatewayPlanner.Candidate;
import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GatewayMovePolicyTest {
  private static final List<ServerConfig> SERVERS =
      List.of(
          new ServerConfig(
              "s",
              "s",
              "eu",
              false,
              SourceUrl.parseUrl("postgresql://reader@db.example/db"),
              null,
              null,
              20));
  private static final Candidate LOCAL =
      new Candidate("local", "eu", true, Map.of(), Map.of(), Set.of());
  private static final Candidate REMOTE =
      new Candidate("remote", "us", true, Map.of("eu", 80), Map.of(), Set.of());

  @Test
  void serverMovesToASuccessorThatHasLoggedIn() {
    assertThat(listGatewaysAfterTenSeconds(Set.of("local", "remote"))).containsExactly("local");
  }

  @Test
  @ExpectedToFail(
      value = "an optional move waits only 3 s for a login at a saturated server",
      withExceptions = AssertionError.class)
  void serverStaysAtAWorkingGatewayWhileItsSuccessorLogsIn() {
    assertThat(listGatewaysAfterTenSeconds(Set.of("remote"))).containsExactly("remote");
  }

  private static List<String> listGatewaysAfterTenSeconds(Set<String> connectedNodes) {
    var nowNanos = new AtomicLong();
    var policy = new GatewayMovePolicy(new HealthyView(connectedNodes), nowNanos::get);
    GatewayTable table =
        GatewayPlanner.planGateways(GatewayTable.EMPTY, SERVERS, List.of(REMOTE), Set.of());
    table = policy.planMoves(table, SERVERS, List.of(LOCAL, REMOTE));

    nowNanos.set(Duration.ofSeconds(10).toNanos());

    return policy.planMoves(table, SERVERS, List.of(LOCAL, REMOTE)).assignments().values().stream()
        .map(GatewayTable.Assignment::node)
        .toList();
  }

  private record HealthyView(Set<String> connectedNodes) implements GatewayMovePolicy.ClusterView {
    @Override
    public Condition getCondition(String node) {
      return Condition.HEALTHY;
    }

    @Override
    public boolean allowsStandbyGateway(String server) {
      return true;
    }

    @Override
    public boolean isConnected(String node, String server) {
      return connectedNodes.contains(node);
    }

    @Override
    public Optional<Long> findSnapshotStartNanos(String node, String server) {
      return Optional.empty();
    }

    @Override
    public boolean isWorthWaitingFor(String node, long workStartNanos) {
      return false;
    }

    @Override
    public Duration getDrainTimeout() {
      return Duration.ofSeconds(20);
    }
  }
}
