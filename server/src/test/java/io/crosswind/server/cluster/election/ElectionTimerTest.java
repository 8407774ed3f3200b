package io.crosswind.server.cluster.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ElectionTimerTest {
  private static final int RTT_MILLIS = 100;

  private final AtomicLong currentNanos = new AtomicLong();
  private final ElectionTimer timer = new ElectionTimer(currentNanos::get);

  @Test
  void neverCampaignsBeforeItHasKnownALeader() {
    assertThat(listAttemptMillis(0, 1)).isEmpty();
  }

  @Test
  void firstVoterCampaignsAtOnceAndStopsAfterThreeAttempts() {
    timer.recordLeader(1);
    assertThat(listAttemptMillis(0, 1)).containsExactly(0L, 900L, 1_800L);
  }

  @Test
  void campaignsThreeTimesAfterEachReset() {
    timer.resetAttempts(1);
    assertThat(listAttemptMillis(0, 1)).containsExactly(0L, 900L, 1_800L);
    timer.resetAttempts(4);
    assertThat(listAttemptMillis(0, 4)).containsExactly(0L, 900L, 1_800L);
  }

  @Test
  void secondVoterWaitsForTheFirstVotersCampaign() {
    timer.recordLeader(1);
    assertThat(listAttemptMillis(1, 1)).startsWith(900L);
  }

  @Test
  void campaignsAtOnceWhenItsRankBecomesFirst() {
    timer.recordLeader(1);
    assertThat(timer.tryStartAttempt(1, 1, RTT_MILLIS)).isFalse();
    assertThat(timer.tryStartAttempt(1, 0, RTT_MILLIS)).isTrue();
  }

  @Test
  void waitsForTheOutcomeOfAnotherVotersCampaign() {
    timer.recordLeader(1);
    assertThat(listAttemptMillis(0, 2)).startsWith(300L);
  }

  private List<Long> listAttemptMillis(int rank, long firstTerm) {
    List<Long> attemptMillis = new ArrayList<>();
    for (long millis = 0; millis < 10_000; millis += 10) {
      currentNanos.set(TimeUnit.MILLISECONDS.toNanos(millis));
      if (timer.tryStartAttempt(firstTerm + attemptMillis.size(), rank, RTT_MILLIS)) {
        attemptMillis.add(millis);
      }
    }
    return attemptMillis;
  }
}
