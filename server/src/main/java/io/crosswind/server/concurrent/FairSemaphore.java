package io.crosswind.server.concurrent;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Permits that users share. A free permit goes to the waiting user who holds the fewest, and some
 * are kept for users who hold none, so that nobody waits for another user's long task.
 */
public final class FairSemaphore {
  private final int sharedPermitCount;
  private final int maxPermitCount;

  /** The users who hold or await a permit, the least recently served first. */
  private final Map<String, UserState> users = new LinkedHashMap<>();

  private int heldPermitCount;

  private static final class UserState {
    final Set<Permit> waitingPermits = new LinkedHashSet<>();
    int heldPermitCount;
  }

  /** Closing a permit releases it. Only the first call has an effect. */
  public final class Permit implements AutoCloseable {
    private final String user;
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    private boolean isClosed;

    private Permit(String user) {
      this.user = user;
    }

    /** Completes when the user holds the permit. */
    public CompletableFuture<Boolean> getGrant() {
      return grant;
    }

    @Override
    public void close() {
      releasePermit(this);
    }
  }

  /**
   * @param sharedPermitCount once this many are held, only a user who holds none gets another
   * @param reservedPermitCount how many such users get one
   */
  public FairSemaphore(int sharedPermitCount, int reservedPermitCount) {
    this.sharedPermitCount = sharedPermitCount;
    maxPermitCount = sharedPermitCount + reservedPermitCount;
  }

  /** Queues a request without waiting. Closing the permit also withdraws the request. */
  public synchronized Permit requestPermit(String user) {
    var permit = new Permit(user);
    users.computeIfAbsent(user, _ -> new UserState()).waitingPermits.add(permit);
    grantPermits();
    return permit;
  }

  /** Waits for a permit, or throws the reason of {@code cancellation}. */
  public Permit acquirePermit(String user, CancellationToken cancellation) {
    return awaitPermit(requestPermit(user), cancellation);
  }

  /**
   * Like {@link #acquirePermit(String, CancellationToken)}, but refuses with SQLSTATE 53000 after
   * {@code timeoutMillis}.
   */
  public Permit acquirePermit(
      String user, long timeoutMillis, String resource, CancellationToken cancellation) {
    return acquirePermit(user, timeoutMillis, resource, cancellation, _ -> {});
  }

  /** The granting thread also calls {@code onGrant}, which must not block. */
  Permit acquirePermit(
      String user,
      long timeoutMillis,
      String resource,
      CancellationToken cancellation,
      Consumer<Permit> onGrant) {
    return cancellation.runWithTimeout(
        timeoutMillis,
        () ->
            QueryError.ofRefusal(
                SqlState.INSUFFICIENT_RESOURCES,
                "the node is overloaded: the request waited %d ms for %s"
                    .formatted(timeoutMillis, resource),
                timeoutMillis),
        token -> {
          Permit permit = requestPermit(user);
          var _ = permit.grant.thenRun(() -> onGrant.accept(permit));
          return awaitPermit(permit, token);
        });
  }

  private static Permit awaitPermit(Permit permit, CancellationToken cancellation) {
    try {
      cancellation.await(permit.grant);
      return permit;
    } catch (QueryException failure) {
      permit.close();
      throw failure;
    }
  }

  /** Returns whether a further permit is available to any user at once. */
  public synchronized boolean hasSharedPermit() {
    return heldPermitCount < sharedPermitCount;
  }

  public synchronized int getWaitingCount() {
    return users.values().stream().mapToInt(state -> state.waitingPermits.size()).sum();
  }

  private synchronized void releasePermit(Permit permit) {
    if (permit.isClosed) {
      return;
    }
    permit.isClosed = true;
    UserState state = Objects.requireNonNull(users.get(permit.user));
    if (!state.waitingPermits.remove(permit)) {
      state.heldPermitCount--;
      heldPermitCount--;
    }
    if (state.heldPermitCount == 0 && state.waitingPermits.isEmpty()) {
      users.remove(permit.user);
    }
    grantPermits();
  }

  private void grantPermits() {
    while (heldPermitCount < maxPermitCount) {
      UserState next = null;
      for (UserState state : users.values()) {
        if (!state.waitingPermits.isEmpty()
            && (next == null || state.heldPermitCount < next.heldPermitCount)) {
          next = state;
        }
      }
      if (next == null || (next.heldPermitCount > 0 && !hasSharedPermit())) {
        return;
      }
      Permit permit = next.waitingPermits.iterator().next();
      next.waitingPermits.remove(permit);
      next.heldPermitCount++;
      heldPermitCount++;
      users.remove(permit.user);
      users.put(permit.user, next);
      permit.grant.complete(true);
    }
  }
}
