package io.crosswind.server.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * The queries that wait to be planned, served one user after the other. A query that waits here
 * uses no CPU, whereas one that has started lengthens the run queue for all others.
 */
final class PlanningQueue {
  private final int maxPlanningCount;
  private final IntSupplier acknowledgedCount;
  private final SequencedMap<String, Deque<Turn>> turnsByUser = new LinkedHashMap<>();
  private int planningCount;
  private int maxStartedCount = Integer.MAX_VALUE;

  /** Closing a turn ends it, or leaves the queue. */
  final class Turn implements AutoCloseable {
    final CompletableFuture<Boolean> granted = new CompletableFuture<>();
    private final String user;
    private boolean isGranted;

    private Turn(String user) {
      this.user = user;
    }

    @Override
    public void close() {
      releaseTurn(this);
    }
  }

  /** {@code acknowledgedCount} returns the unfinished queries that have been planned. */
  PlanningQueue(int maxPlanningCount, IntSupplier acknowledgedCount) {
    this.maxPlanningCount = maxPlanningCount;
    this.acknowledgedCount = acknowledgedCount;
  }

  synchronized Turn requestTurn(String user) {
    var turn = new Turn(user);
    turnsByUser.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(turn);
    grantTurns();
    return turn;
  }

  /** Starts no query while {@link #getStartedCount} is at least {@code count}. */
  synchronized void setMaxStartedCount(int count) {
    maxStartedCount = count;
    grantTurns();
  }

  /** Returns the number of queries that are being planned or executed. */
  synchronized int getStartedCount() {
    return planningCount + acknowledgedCount.getAsInt();
  }

  synchronized int getWaitingCount(String user) {
    Deque<Turn> turns = turnsByUser.get(user);
    return turns == null ? 0 : turns.size();
  }

  /** Returns the number of waiting queries that a new one of {@code user} would overtake. */
  synchronized int countOvertakenTurns(String user) {
    int roundCount = getWaitingCount(user) + 1;
    return turnsByUser.values().stream()
        .mapToInt(turns -> Math.max(0, turns.size() - roundCount))
        .sum();
  }

  synchronized int getWaitingCount() {
    return turnsByUser.values().stream().mapToInt(Deque::size).sum();
  }

  /** Call this when an acknowledged query has ended. */
  synchronized void grantTurns() {
    while (!turnsByUser.isEmpty()
        && planningCount < maxPlanningCount
        && getStartedCount() < maxStartedCount) {
      Map.Entry<String, Deque<Turn>> next = turnsByUser.pollFirstEntry();
      Turn turn = next.getValue().removeFirst();
      if (!next.getValue().isEmpty()) {
        turnsByUser.put(next.getKey(), next.getValue());
      }
      planningCount++;
      turn.isGranted = true;
      turn.granted.complete(true);
    }
  }

  private synchronized void releaseTurn(Turn turn) {
    if (turn.isGranted) {
      planningCount--;
      grantTurns();
    } else {
      turnsByUser.computeIfPresent(
          turn.user, (_, turns) -> turns.remove(turn) && turns.isEmpty() ? null : turns);
    }
  }
}
