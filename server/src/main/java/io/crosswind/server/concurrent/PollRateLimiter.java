package io.crosswind.server.concurrent;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lengthens the interval of a poller that each running query has, so that a backlog of queries does
 * not take the CPU time that would end it. See journal/catalog-proof-bursts.md.
 */
public final class PollRateLimiter {
  /** All pollers together wake 500 times a second for each core. */
  private static final long NANOS_PER_POLLER =
      2_000_000 / Runtime.getRuntime().availableProcessors();

  private final Duration minInterval;
  private final Duration maxInterval;
  private final AtomicInteger pollerCount = new AtomicInteger();

  public PollRateLimiter(Duration minInterval, Duration maxInterval) {
    this.minInterval = minInterval;
    this.maxInterval = maxInterval;
  }

  /** Waits for one interval, or until {@code sleeper} is woken. */
  public void awaitNextPoll(Sleeper sleeper) {
    long nanos = NANOS_PER_POLLER * pollerCount.incrementAndGet();
    try {
      sleeper.sleep(
          Duration.ofNanos(Math.clamp(nanos, minInterval.toNanos(), maxInterval.toNanos())));
    } finally {
      pollerCount.decrementAndGet();
    }
  }
}
