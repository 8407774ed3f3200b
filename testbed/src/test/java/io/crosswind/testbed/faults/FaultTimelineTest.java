package io.crosswind.testbed.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FaultTimelineTest {
  private final FaultTimeline timeline = new FaultTimeline();

  @Test
  void faultOfOneNodeExcusesOnlyItsOwnSqlClients() {
    timeline.beginFault(Fault.PAUSE_NODE, "east", TargetRole.ANY, Set.of("east"));
    assertThat(isStalledAfter(90)).isFalse();
    assertThat(isStalledAfter(91)).isTrue();
    assertThat(isStalledAfter(91, "west")).isTrue();
    assertThat(isStalledAfter(91, "east")).isFalse();
  }

  @Test
  void lostQuorumExcusesAWaitUntilTheRecoveryTimeout() {
    timeline.beginFault(Fault.PAUSE_NODE, "east", TargetRole.ANY, Set.of("east"));
    FaultTimeline.Entry secondFault =
        timeline.beginFault(Fault.KILL_NODE, "west", TargetRole.ANY, Set.of("west"));
    assertThat(isStalledAfter(91)).isFalse();
    secondFault.markEnded();
    assertThat(isStalledAfter(91)).isTrue();
  }

  private boolean isStalledAfter(int waitSeconds, String... requiredNodeIds) {
    long startNanos = System.nanoTime();
    return timeline.isStalled(
        startNanos, startNanos + TimeUnit.SECONDS.toNanos(waitSeconds), Set.of(requiredNodeIds));
  }
}
