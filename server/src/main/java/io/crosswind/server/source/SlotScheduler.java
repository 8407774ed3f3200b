package io.crosswind.server.source;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which statements run at one server.
 *
 * <p>The slot limit bounds the work at the server, not the round trips in flight: a statement
 * weighs {@code idleSeconds / (idleSeconds + roundTripSeconds)} of a slot. Long statements leave a
 * quarter of the slots and connections to short ones. The user with the fewest running statements
 * goes first, and within that the earliest deadline, so short statements overtake long ones for a
 * bounded time.
 */
final class SlotScheduler {
  private static final int MAX_QUEUED_COUNT = 20_000;
  private static final double MAX_SHORT_IDLE_SECONDS = 0.1;
  private static final double MIN_IDLE_SECONDS = 0.001;
  private static final long MAX_SHORT_RUNNING_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double DEADLINE_FACTOR = 10;
  private static final double MAX_DEADLINE_SECONDS = 30;
  private static final int DEFAULT_SLOT_LIMIT = 8;

  private final LongSupplier clock;
  private final Map<String, UserQueue> users = new HashMap<>();
  private final Set<Slot> runningSlots = new HashSet<>();
  private int slotLimit = DEFAULT_SLOT_LIMIT;
  private int connectionLimit = 1;
  private double roundTripSeconds;
  private double usedConnectionCount;
  private int queuedCount;
  private long nextSequence;

  /** A request for a slot. Closing it frees the slot or leaves the queue. */
  final class Slot implements AutoCloseable {
    final CompletableFuture<Boolean> granted = new CompletableFuture<>();
    private final String user;
    private final double idleSeconds;
    private final double connectionShare;
    private final long deadlineNanos;
    private final long sequence = nextSequence++;
    private long startNanos;

    private Slot(String user, double idleSeconds, double connectionShare, long queryStartNanos) {
      this.connectionShare = connectionShare;
      this.user = user;
      this.idleSeconds = idleSeconds > MIN_IDLE_SECONDS ? idleSeconds : MIN_IDLE_SECONDS;
      deadlineNanos =
          queryStartNanos
              + (long) (Math.min(DEADLINE_FACTOR * this.idleSeconds, MAX_DEADLINE_SECONDS) * 1e9);
    }

    private boolean isExpectedLong() {
      return idleSeconds > MAX_SHORT_IDLE_SECONDS;
    }

    @Override
    public void close() {
      releaseSlot(this);
    }
  }

  private static final class UserQueue {
    private static final Comparator<Slot> ORDER =
        Comparator.<Slot>comparingLong(slot -> slot.deadlineNanos)
            .thenComparingLong(slot -> slot.sequence);

    private final TreeSet<Slot> shortSlots = new TreeSet<>(ORDER);
    private final TreeSet<Slot> longSlots = new TreeSet<>(ORDER);
    private int runningCount;

    private NavigableSet<Slot> getQueue(boolean isLong) {
      return isLong ? longSlots : shortSlots;
    }
  }

  SlotScheduler(LongSupplier clock) {
    this.clock = clock;
  }

  /** Queues a request, which {@link Slot#granted} reports as running. */
  synchronized Slot requestSlot(
      String user, double idleSeconds, double connectionShare, long queryStartNanos) {
    if (queuedCount >= MAX_QUEUED_COUNT) {
      throw new QueryException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%d statements are already queued".formatted(queuedCount));
    }
    Slot slot = new Slot(user, idleSeconds, connectionShare, queryStartNanos);
    users.computeIfAbsent(user, _ -> new UserQueue()).getQueue(slot.isExpectedLong()).add(slot);
    queuedCount++;
    grantSlots();
    return slot;
  }

  synchronized void setSlotLimit(int slotCount) {
    slotLimit = Math.max(1, slotCount);
    grantSlots();
  }

  /** Call this periodically: it also notices short statements that have turned out long. */
  synchronized void updateConnections(int newConnectionLimit, double newRoundTripSeconds) {
    connectionLimit = newConnectionLimit;
    roundTripSeconds = newRoundTripSeconds;
    grantSlots();
  }

  synchronized int getSlotLimit() {
    return Math.min(slotLimit, connectionLimit);
  }

  synchronized int getRunningCount() {
    return runningSlots.size();
  }

  synchronized int getFreeConnectionCount() {
    return Math.max(0, connectionLimit - runningSlots.size() - queuedCount);
  }

  synchronized int getQueuedCount() {
    return queuedCount;
  }

  private synchronized void releaseSlot(Slot slot) {
    UserQueue user = users.get(slot.user);
    if (user == null) {
      return;
    }
    if (runningSlots.remove(slot)) {
      user.runningCount--;
      usedConnectionCount -= slot.connectionShare;
    } else if (user.getQueue(slot.isExpectedLong()).remove(slot)) {
      queuedCount--;
    }
    if (user.runningCount == 0 && user.shortSlots.isEmpty() && user.longSlots.isEmpty()) {
      users.remove(slot.user);
    }
    grantSlots();
  }

  private void grantSlots() {
    while (queuedCount > 0 && usedConnectionCount < connectionLimit) {
      Slot slot = chooseNextSlot();
      if (slot == null || usedConnectionCount + slot.connectionShare > connectionLimit) {
        return;
      }
      UserQueue user = requireNonNull(users.get(slot.user));
      user.getQueue(slot.isExpectedLong()).remove(slot);
      user.runningCount++;
      usedConnectionCount += slot.connectionShare;
      queuedCount--;
      slot.startNanos = clock.getAsLong();
      runningSlots.add(slot);
      slot.granted.complete(true);
    }
  }

  private @Nullable Slot chooseNextSlot() {
    long nowNanos = clock.getAsLong();
    int longCount = 0;
    double shortWeight = 0;
    for (Slot slot : runningSlots) {
      if (slot.isExpectedLong() || nowNanos - slot.startNanos > MAX_SHORT_RUNNING_NANOS) {
        longCount++;
      } else {
        shortWeight += slot.idleSeconds / (slot.idleSeconds + roundTripSeconds);
      }
    }
    int limit = getSlotLimit();
    int reservedCount = Math.max(1, limit / 4);
    boolean hasFreeSlot = longCount + shortWeight < limit;
    boolean admitsLong = hasFreeSlot && longCount < Math.max(1, limit - reservedCount);
    boolean admitsShort = hasFreeSlot || shortWeight < reservedCount;
    Slot best = null;
    int bestRunningCount = Integer.MAX_VALUE;
    for (UserQueue user : users.values()) {
      // Underestimated statements must not let one user take the connections that are left.
      boolean isAboveShare = longCount >= limit && user.runningCount >= limit;
      for (boolean isLong : new boolean[] {false, true}) {
        NavigableSet<Slot> queue = user.getQueue(isLong);
        if (queue.isEmpty() || isAboveShare || !(isLong ? admitsLong : admitsShort)) {
          continue;
        }
        if (best == null
            || user.runningCount < bestRunningCount
            || (user.runningCount == bestRunningCount
                && UserQueue.ORDER.compare(queue.first(), best) < 0)) {
          best = queue.first();
          bestRunningCount = user.runningCount;
        }
      }
    }
    return best;
  }
}
