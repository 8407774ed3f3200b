package io.crosswind.server.execution.worker;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The memory of the decoded rows that a node's readers of results hold while their clients take
 * them. Readers get it in the order of their requests, one batch at a time. Thread-safe.
 */
public final class DeliveryBudget {
  /** Clients that stop reading keep their memory, so one user must leave the rest to others. */
  private static final double MAX_USER_FRACTION = 0.75;

  private final long maxByteCount;
  private final long maxUserByteCount;
  private final Duration timeout;
  private final Set<Account> waitingAccounts = new LinkedHashSet<>();
  private final Map<String, Long> byteCountsByUser = new HashMap<>();
  private long usedByteCount;

  /** One reader's part of the budget. Closing it is final. */
  public final class Account implements AutoCloseable {
    private final String user;
    private CompletableFuture<Boolean> grant = CompletableFuture.completedFuture(true);
    private long requestedByteCount;
    private long heldByteCount;
    private boolean isClosed;

    private Account(String user) {
      this.user = user;
    }

    /**
     * Waits for {@code byteCount} bytes, or for the user's whole share if that is less, and throws
     * SQLSTATE 53200 after the timeout. It releases what the account held.
     */
    void reserveBytes(long byteCount, CancellationToken cancellation) {
      releaseBytes();
      CompletableFuture<Boolean> request = requestBytes(this, byteCount);
      if (!request.isDone()) {
        var _ =
            cancellation.runWithTimeout(
                timeout.toMillis(),
                () ->
                    QueryError.ofRefusal(
                        SqlState.OUT_OF_MEMORY,
                        "no memory to deliver %d bytes of rows within %d s: other clients hold the node's %d MB for results"
                            .formatted(byteCount, timeout.toSeconds(), maxByteCount >> 20),
                        timeout.toMillis()),
                token -> token.await(request));
      }
    }

    void releaseBytes() {
      releaseAccount(this, false);
    }

    @Override
    public void close() {
      releaseAccount(this, true);
    }
  }

  DeliveryBudget(long maxByteCount, Duration timeout) {
    this.maxByteCount = maxByteCount;
    maxUserByteCount = (long) (MAX_USER_FRACTION * (double) maxByteCount);
    this.timeout = timeout;
  }

  public Account openAccount(String user) {
    return new Account(user);
  }

  private synchronized CompletableFuture<Boolean> requestBytes(Account account, long byteCount) {
    if (!account.isClosed) {
      account.requestedByteCount = Math.min(byteCount, maxUserByteCount);
      account.grant = new CompletableFuture<>();
      waitingAccounts.add(account);
      grantRequests();
    }
    return account.grant;
  }

  private synchronized void releaseAccount(Account account, boolean isClosing) {
    account.isClosed |= isClosing;
    account.grant.complete(true);
    if (waitingAccounts.remove(account) || account.heldByteCount > 0) {
      addBytes(account, -account.heldByteCount);
      grantRequests();
    }
  }

  /** A request that does not fit lets later ones pass, because paused clients may never release. */
  private void grantRequests() {
    for (Iterator<Account> accounts = waitingAccounts.iterator(); accounts.hasNext(); ) {
      Account account = accounts.next();
      long byteCount = account.requestedByteCount;
      if (usedByteCount + byteCount <= maxByteCount
          && byteCountsByUser.getOrDefault(account.user, 0L) + byteCount <= maxUserByteCount) {
        accounts.remove();
        addBytes(account, byteCount);
        account.grant.complete(true);
      }
    }
  }

  private void addBytes(Account account, long byteCount) {
    account.heldByteCount += byteCount;
    usedByteCount += byteCount;
    if (byteCountsByUser.merge(account.user, byteCount, Long::sum) == 0) {
      byteCountsByUser.remove(account.user);
    }
  }
}
