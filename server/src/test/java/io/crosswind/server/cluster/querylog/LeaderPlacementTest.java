package io.crosswind.server.cluster.querylog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderPlacementTest {
  private static final Map<String, Map<String, Integer>> RTT_MILLIS =
      Map.of(
          "east", Map.of("east", 0, "west", 65, "eu", 85),
          "west", Map.of("east", 65, "west", 0, "eu", 140),
          "eu", Map.of("east", 85, "west", 140, "eu", 0));

  @Test
  void neverPrefersVoterBecauseOneOfItsLinksIsDown() {
    int down = Integer.MAX_VALUE;
    Map<String, Map<String, Integer>> rttMillis =
        Map.of(
            "east",
            Map.of("east", 0, "west", 65, "eu", 85),
            "west",
            Map.of("east", 65, "west", 0, "eu", down),
            "eu",
            Map.of("east", 85, "west", down, "eu", 0));
    LeaderPlacement placement = new LeaderPlacement();
    IntStream.range(0, 1_000)
        .forEach(index -> placement.recordSave(index % 2 == 0 ? "eu" : "west"));

    assertThat(placement.findBetterLeader("east", rttMillis, rttMillis.keySet(), "east")).isEmpty();
  }

  @Test
  void prefersTheFirstNodeUntilQueriesArriveElsewhere() {
    LeaderPlacement placement = new LeaderPlacement();
    assertThat(placement.findBetterLeader("eu", RTT_MILLIS, RTT_MILLIS.keySet(), "east"))
        .contains("east");
    assertThat(placement.findBetterLeader("east", RTT_MILLIS, RTT_MILLIS.keySet(), "east"))
        .isEmpty();

    IntStream.range(0, 1_000).forEach(_ -> placement.recordSave("eu"));

    assertThat(placement.findBetterLeader("east", RTT_MILLIS, RTT_MILLIS.keySet(), "east"))
        .contains("eu");
  }
}
