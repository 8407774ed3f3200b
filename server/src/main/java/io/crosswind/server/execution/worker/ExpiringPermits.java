package io.crosswind.server.execution.worker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits the stages that run at once. A permit expires, so an underestimated stage cannot stall the
 * queue. Stages start in order of arrival, each deferred by its user's other unfinished requests.
 */
final class ExpiringPermits {
  private final Duration timeout;
  private final Multiset<String> requestingUsers = HashMultiset.create();
  private final Queue<Permit> waitingPermits =
      new PriorityQueue<>(
          (first, second) -> Long.signum(first.deadlineNanos - second.deadlineNanos));
  private int freePermitCount;

  /** Closing a permit releases it or withdraws the request. */
  final class Permit implements AutoCloseable {
    final CompletableFuture<Boolean> granted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();
    private final long deadlineNanos;

    private Permit(String user, long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
      var _ = released.thenRun(() -> releasePermit(this, user));
    }

    @Override
    public void close() {
      released.complete(true);
    }
  }

  ExpiringPermits(int permitCount, Duration timeout) {
    freePermitCount = permitCount;
    this.timeout = timeout;
  }

  synchronized Permit requestPermit(String user, double idleSeconds, long arrivalNanos) {
    long workNanos = Math.min(timeout.toNanos(), (long) (idleSeconds * 1e9));
    var permit = new Permit(user, arrivalNanos + requestingUsers.add(user, 1) * workNanos);
    waitingPermits.add(permit);
    grantPermits();
    return permit;
  }

  private synchronized void releasePermit(Permit permit, String user) {
    requestingUsers.remove(user);
    if (!waitingPermits.remove(permit)) {
      freePermitCount++;
      grantPermits();
    }
  }

  private void grantPermits() {
    while (freePermitCount > 0 && !waitingPermits.isEmpty()) {
      freePermitCount--;
      Permit permit = waitingPermits.remove();
      var _ = permit.released.completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS);
      permit.granted.complete(true);
    }
  }
}
