package io.crosswind.server.catalog;

import io.crosswind.planner.estimation.TokenBucket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Refreshes the sources that a query waits for, in parallel and within bounds. */
final class SourceRefreshes {
  private static final Duration MENTION_REFRESH_TIMEOUT = Duration.ofSeconds(2);

  private static final double MENTION_REFRESHES_PER_SECOND = 3;

  private static final double MAX_MENTION_REFRESH_BURST = 50;

  private final TokenBucket mentionRefreshBudget = new TokenBucket(MAX_MENTION_REFRESH_BURST);
  private final Consumer<String> refresher;

  SourceRefreshes(Consumer<String> refresher) {
    this.refresher = refresher;
  }

  /** Does nothing if queries have asked for too many refreshes. */
  void refreshWithinBudget(Set<String> sources) {
    if (tryAcquireRefresh()) {
      startRefreshes(sources).join();
    }
  }

  private boolean tryAcquireRefresh() {
    synchronized (mentionRefreshBudget) {
      boolean isAvailable =
          mentionRefreshBudget.refillTokens(System.nanoTime() / 1e9, MENTION_REFRESHES_PER_SECOND)
              >= 1;
      mentionRefreshBudget.spendTokens(isAvailable ? 1 : 0);
      return isAvailable;
    }
  }

  /** Returns a future that completes within {@link #MENTION_REFRESH_TIMEOUT}, and never fails. */
  CompletableFuture<?> startRefreshes(Set<String> sources) {
    return startRefreshes(sources, MENTION_REFRESH_TIMEOUT);
  }

  /** Returns a future that completes within {@code timeout}, and never fails. */
  CompletableFuture<?> startRefreshes(Set<String> sources, Duration timeout) {
    return CompletableFuture.allOf(
            sources.stream()
                .map(source ->
                    CompletableFuture.runAsync(
                        () -> refresher.accept(source), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null);
  }
}
