package io.crosswind.server.source.postgresql;

import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.postgres.ServerPing;
import java.time.Duration;

/**
 * Decides whether a control connection that has timed out keeps waiting. It does for a server that
 * is late to everyone while queries depend on it, because a new session would be no faster. A lost
 * connection or a cut link gets no extension. Thread-safe.
 */
final class LatenessPolicy {
  /** The timeout is not extended after this much silence. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(35);

  private static final Duration MAX_DEMAND_AGE = Duration.ofSeconds(1);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

  private final SourceUrl.Host host;
  private volatile long demandNanos = System.nanoTime() - MAX_DEMAND_AGE.toNanos();

  LatenessPolicy(SourceUrl.Host host) {
    this.host = host;
  }

  /** Called several times a second while a query has a lease. */
  void recordDemand() {
    demandNanos = System.nanoTime();
  }

  /** Blocks for a ping. */
  boolean shouldExtendTimeout(long silenceNanos) {
    return System.nanoTime() - demandNanos < MAX_DEMAND_AGE.toNanos()
        && silenceNanos < MAX_SILENCE.toNanos()
        && ServerPing.isServerStalled(host.name(), host.port(), PING_TIMEOUT);
  }
}
