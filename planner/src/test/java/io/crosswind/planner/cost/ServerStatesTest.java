package io.crosswind.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.crosswind.planner.plan.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerStatesTest {
  private final List<String> readSources = new ArrayList<>();
  private final ServerStates states =
      new ServerStates(
          ImmutableMap.of("b", "b", "b_r1", "b", "a", "a"),
          source -> {
            readSources.add(source);
            return List.of(
                new ClusterState.ServerState(
                    new Site.Server(source, source, "n0", 0),
                    "r0",
                    LoadState.of(1, 1, 1),
                    LinkState.UNMEASURED));
          });

  @Test
  void readsOnlyTheRequestedSourceAndOnlyOnce() {
    assertThat(states.get("b")).isNotNull().isSameAs(states.listServers("b").getFirst());
    assertThat(states.get("b_r1")).isNull();
    assertThat(states.get("unknown")).isNull();

    assertThat(readSources).containsExactly("b");
  }

  @Test
  void iteratesOverReachableServersInOrder() {
    assertThat(states.keySet()).containsExactly("b", "a");
  }
}
