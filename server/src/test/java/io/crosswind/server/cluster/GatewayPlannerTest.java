package io.crosswind.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.cluster.GatewayPlanner.Candidate;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayPlannerTest {
  private static final List<ServerConfig> SERVERS =
      IntStream.range(0, 6)
          .mapToObj(index ->
              new ServerConfig(
                  "s" + index,
                  "s" + index,
                  "eu",
                  false,
                  SourceUrl.parseUrl("postgresql://reader@db.example/db"),
                  null,
                  20))
          .toList();
  private static final Candidate FIRST = new Candidate("eu-1", "eu", true, Map.of());
  private static final Candidate SECOND = new Candidate("eu-2", "eu", true, Map.of());
  private static final Candidate NEAR = new Candidate("us-1", "us", true, Map.of("eu", 80));
  private static final Candidate FAR = new Candidate("apac-1", "apac", true, Map.of("eu", 160));

  @Test
  void spreadsServersOverTheirRegionAndMovesOnlyThoseOfAFailedNode() {
    GatewayTable table = planGateways(GatewayTable.EMPTY, FAR, NEAR, FIRST, SECOND);
    assertThat(countServers(table)).isEqualTo(Map.of("eu-1", 3L, "eu-2", 3L));
    assertThat(planGateways(table, SECOND, FIRST, NEAR)).isSameAs(table);

    assertThat(planGateways(table, NEAR, SECOND).assignments().values())
        .filteredOn(assignment -> assignment.equals(new GatewayTable.Assignment("eu-2", 1)))
        .hasSize(3);
  }

  @Test
  void usesTheNearestNodeUntilOneInTheRegionIsStable() {
    GatewayTable table = planGateways(GatewayTable.EMPTY, FAR, NEAR);
    assertThat(countServers(table)).isEqualTo(Map.of("us-1", 6L));

    assertThat(planGateways(table, NEAR, new Candidate("eu-1", "eu", false, Map.of())))
        .isSameAs(table);
    assertThat(planGateways(table, NEAR, FIRST).assignments().values())
        .containsOnly(new GatewayTable.Assignment("eu-1", 2));
  }

  private static GatewayTable planGateways(GatewayTable current, Candidate... candidates) {
    return GatewayPlanner.planGateways(current, SERVERS, List.of(candidates));
  }

  private static Map<String, Long> countServers(GatewayTable table) {
    return table.assignments().values().stream()
        .collect(Collectors.groupingBy(GatewayTable.Assignment::node, Collectors.counting()));
  }
}
