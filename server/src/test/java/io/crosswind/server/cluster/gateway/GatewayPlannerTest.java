package io.crosswind.server.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.cluster.gateway.GatewayPlanner.Candidate;
import io.crosswind.server.cluster.membership.GatewayTable;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
                  null,
                  20))
          .toList();
  private static final Candidate FIRST =
      new Candidate("eu-1", "eu", true, Map.of(), Map.of(), Set.of());
  private static final Candidate SECOND =
      new Candidate("eu-2", "eu", true, Map.of(), Map.of(), Set.of());
  private static final Candidate NEAR =
      new Candidate("us-1", "us", true, Map.of("eu", 80), Map.of(), Set.of());
  private static final Candidate FAR =
      new Candidate("apac-1", "apac", true, Map.of("eu", 160), Map.of(), Set.of());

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

    assertThat(
            planGateways(
                table, NEAR, new Candidate("eu-1", "eu", false, Map.of(), Map.of(), Set.of())))
        .isSameAs(table);
    assertThat(planGateways(table, NEAR, FIRST).assignments().values())
        .containsOnly(new GatewayTable.Assignment("eu-1", 2));
  }

  @Test
  void movesAServerOnlyToANodeThatReachesItAndBackAfterTheRepair() {
    GatewayTable table = planGateways(GatewayTable.EMPTY, FIRST, NEAR, FAR);
    Candidate cutOff = withReachability(FIRST, false);
    assertThat(planGateways(table, cutOff, NEAR, FAR)).isSameAs(table);
    assertThat(
            planGateways(
                table, cutOff, withReachability(NEAR, false), withReachability(FAR, false)))
        .isSameAs(table);

    GatewayTable moved =
        GatewayPlanner.planGateways(
            table,
            SERVERS,
            List.of(cutOff, withReachability(NEAR, false), withReachability(FAR, true)),
            Set.of("s0"));
    assertThat(countServers(moved)).isEqualTo(Map.of("eu-1", 5L, "apac-1", 1L));
    assertThat(countServers(planGateways(moved, FIRST, NEAR, FAR))).isEqualTo(Map.of("eu-1", 6L));
  }

  @Test
  void leavesABusyServerWithItsSubstituteOrItsPausedGateway() {
    GatewayTable table = planGateways(GatewayTable.EMPTY, NEAR);
    for (List<Candidate> candidates : List.of(List.of(NEAR, FIRST), List.of(FIRST))) {
      assertThat(
              countServers(GatewayPlanner.planGateways(table, SERVERS, candidates, Set.of("s3"))))
          .isEqualTo(Map.of("eu-1", 5L, "us-1", 1L));
    }
  }

  @Test
  void standbyIsTheNodeThatTakesTheServerNext() {
    GatewayTable table = planGateways(GatewayTable.EMPTY, FIRST, NEAR, FAR);
    assertThat(GatewayPlanner.planStandbys(table, SERVERS, List.of(FIRST, NEAR, FAR)).values())
        .hasSize(6)
        .containsOnly("us-1");
    assertThat(GatewayPlanner.planStandbys(table, SERVERS, List.of(FIRST))).isEmpty();

    GatewayTable substituted = planGateways(table, NEAR, FAR);
    assertThat(
            GatewayPlanner.planStandbys(substituted, SERVERS, List.of(FIRST, NEAR, FAR)).values())
        .containsOnly("eu-1");
  }

  @Test
  void failsOverToANodeThatIsLoggedIn() {
    GatewayTable table = planGateways(GatewayTable.EMPTY, FIRST, NEAR, FAR);
    var standby = new Candidate("apac-1", "apac", true, Map.of("eu", 160), Map.of(), Set.of("s0"));
    assertThat(planGateways(table, FIRST, NEAR, standby)).isSameAs(table);
    assertThat(countServers(planGateways(table, NEAR, standby)))
        .isEqualTo(Map.of("us-1", 5L, "apac-1", 1L));
  }

  @Test
  void spreadsALostRegionOverLinksOfSimilarLength() {
    var other = new Candidate("sa-1", "sa", true, Map.of("eu", 115), Map.of(), Set.of());
    assertThat(countServers(planGateways(GatewayTable.EMPTY, NEAR, other, FAR)))
        .isEqualTo(Map.of("us-1", 3L, "sa-1", 3L));
    assertThat(
            countServers(
                GatewayPlanner.planGateways(
                    GatewayTable.EMPTY, SERVERS.subList(0, 4), List.of(NEAR, other), Set.of())))
        .isEqualTo(Map.of("us-1", 4L));
  }

  private static Candidate withReachability(Candidate candidate, boolean isReachable) {
    return new Candidate(
        candidate.node(),
        candidate.region(),
        true,
        candidate.regionRttMillis(),
        Map.of("s0", isReachable),
        Set.of());
  }

  private static GatewayTable planGateways(GatewayTable current, Candidate... candidates) {
    return GatewayPlanner.planGateways(current, SERVERS, List.of(candidates), Set.of());
  }

  private static Map<String, Long> countServers(GatewayTable table) {
    return table.assignments().values().stream()
        .collect(Collectors.groupingBy(GatewayTable.Assignment::node, Collectors.counting()));
  }
}
