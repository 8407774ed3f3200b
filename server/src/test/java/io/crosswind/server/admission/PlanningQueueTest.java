package io.crosswind.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanningQueueTest {
  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private final PlanningQueue queue = new PlanningQueue(1, acknowledgedCount::get);

  @Test
  void servesAnotherUserBeforeTheRestOfAFlood() {
    List<PlanningQueue.Turn> flood =
        Stream.generate(() -> queue.requestTurn("ann")).limit(500).toList();
    assertThat(queue.countOvertakenTurns("ann")).isZero();
    assertThat(queue.countOvertakenTurns("bob")).isEqualTo(498);
    PlanningQueue.Turn other = queue.requestTurn("bob");

    flood.get(0).close();
    flood.get(1).close();

    assertThat(other.granted).isCompleted();
    assertThat(flood.get(2).granted).isNotDone();
    assertThat(queue.getWaitingCount("ann")).isEqualTo(498);
  }

  @Test
  void holdsQueriesUntilAStartedOneEndsAndSkipsThoseThatLeft() {
    acknowledgedCount.set(3);
    queue.setMaxStartedCount(3);
    PlanningQueue.Turn abandoned = queue.requestTurn("ann");
    PlanningQueue.Turn waiting = queue.requestTurn("bob");
    abandoned.close();
    assertThat(waiting.granted).isNotDone();

    acknowledgedCount.set(2);
    queue.grantTurns();

    assertThat(waiting.granted).isCompleted();
    assertThat(abandoned.granted).isNotDone();
    assertThat(queue.getStartedCount()).isEqualTo(3);
  }
}
