package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkOutageTrackerTest {
  @Test
  void transferThatStartsOnARelayChangesWithEachReturnAndFailureOfItsLink() {
    var tracker = new LinkOutageTracker();
    assertThat(tracker.observeRoute(true, () -> false)).isFalse();
    assertThat(tracker.observeRoute(true, () -> true)).isFalse();
    assertThat(tracker.observeRoute(false, () -> true)).isTrue();
    assertThat(tracker.observeRoute(true, () -> true)).as("overflow of a healthy link").isFalse();
    assertThat(tracker.observeRoute(true, () -> false)).isTrue();
  }
}
