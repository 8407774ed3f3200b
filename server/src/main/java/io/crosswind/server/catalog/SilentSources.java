package io.crosswind.server.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Knows the sources that answer no node, so that no query waits for their proofs. A source that
 * answers any node is never silent, whatever has happened to its gateway.
 */
final class SilentSources {
  /** Covers a TCP handshake and one more round trip between continents. */
  private static final Duration PING_TIMEOUT = Duration.ofMillis(550);

  /** Replaces {@link #PING_TIMEOUT} for the {@link #slowSources}. */
  private static final Duration SLOW_PING_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration SLOW_PING_THRESHOLD = Duration.ofMillis(400);

  /** How long a source that answers pings has had no session before its logins are tested. */
  private static final Duration LOGIN_DELAY = Duration.ofMillis(1_500);

  private static final Duration LOGIN_TIMEOUT = Duration.ofMillis(2_500);

  /** A timeout that fires later than this proves a pause of this node, and nothing else. */
  private static final Duration MAX_TIMER_DELAY = Duration.ofMillis(100);

  /** Limits the pings of a source that refuses connections. */
  private static final Duration MIN_SILENT_PING_INTERVAL = Duration.ofMillis(250);

  /** Limits the pings of a source that is only slow. */
  private static final Duration ANSWERED_PING_INTERVAL = Duration.ofMillis(500);

  /** A silent source is watched until no query has asked about it for this long. */
  private static final Duration WATCH_RETENTION = Duration.ofMinutes(10);

  private enum Outcome {
    ANSWERED,
    SILENT,
    UNKNOWN
  }

  private static final class Watch {
    private volatile boolean isSilent;
    private volatile boolean lacksPingAnswer;
    private volatile long lastUseNanos = System.nanoTime();
    private boolean hasAnswerDuringTest;

    synchronized void startTest() {
      hasAnswerDuringTest = false;
    }

    synchronized void endTest(Outcome outcome) {
      isSilent = outcome == Outcome.SILENT && !hasAnswerDuringTest;
    }

    synchronized void recordAnswer() {
      hasAnswerDuringTest = true;
      isSilent = false;
    }
  }

  private final Membership membership;
  private final Exchange exchange;
  private final CancellationToken shutdown;
  private final Map<String, Watch> watches = new ConcurrentHashMap<>();

  /** The sources whose last answered ping took longer than {@link #SLOW_PING_THRESHOLD}. */
  private final Set<String> slowSources = ConcurrentHashMap.newKeySet();

  /** When each source's gateway first reported that it has no session, since its last answer. */
  private final Cache<String, Long> disconnectionNanos =
      Caffeine.newBuilder().expireAfterWrite(WATCH_RETENTION).executor(Runnable::run).build();

  private final Cache<String, Boolean> recentAnswers =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).executor(Runnable::run).build();

  SilentSources(Membership membership, Exchange exchange, CancellationToken shutdown) {
    this.membership = membership;
    this.exchange = exchange;
    this.shutdown = shutdown;
  }

  boolean isSilent(String source) {
    Watch watch = watches.get(source);
    if (watch == null) {
      return false;
    }
    watch.lastUseNanos = System.nanoTime();
    return watch.isSilent;
  }

  /**
   * Tests whether all of {@code sources} are silent. One that has recently answered stands for the
   * others, so that a congested link does not carry the pings of a whole region.
   */
  void suspectAll(List<String> sources) {
    sources.stream()
        .filter(recentAnswers.asMap()::containsKey)
        .findFirst()
        .map(List::of)
        .orElse(sources)
        .forEach(this::suspectSource);
  }

  /** Tests {@code source} until it answers, unless such a test is running or has just ended. */
  void suspectSource(String source) {
    watches.computeIfAbsent(
        source,
        _ -> {
          var watch = new Watch();
          Thread.startVirtualThread(() -> watchSource(source, watch));
          return watch;
        });
  }

  /** Notes that the gateway of {@code source} is alive, and has no session with it. */
  void recordDisconnection(String source) {
    disconnectionNanos.asMap().putIfAbsent(source, System.nanoTime());
  }

  /** Notes that {@code source} has answered its gateway. */
  void recordAnswer(String source) {
    disconnectionNanos.invalidate(source);
    Watch watch = watches.get(source);
    if (watch != null) {
      watch.recordAnswer();
    }
  }

  private void watchSource(String source, Watch watch) {
    try {
      Outcome previousOutcome = Outcome.ANSWERED;
      while (!shutdown.isCancelled()
          && System.nanoTime() - watch.lastUseNanos < WATCH_RETENTION.toNanos()) {
        long startNanos = System.nanoTime();
        watch.startTest();
        Outcome outcome = testSource(source, watch);
        watch.endTest(outcome);
        recentAnswers.asMap().compute(source, (_, _) -> outcome == Outcome.ANSWERED ? true : null);
        // The first answer after an outage does not show whether the source is slow.
        if (outcome == Outcome.ANSWERED && previousOutcome == Outcome.ANSWERED) {
          Uninterruptibles.sleepUninterruptibly(ANSWERED_PING_INTERVAL);
          return;
        }
        previousOutcome = outcome;
        Uninterruptibles.sleepUninterruptibly(
            MIN_SILENT_PING_INTERVAL.minusNanos(System.nanoTime() - startNanos));
      }
    } finally {
      watches.remove(source, watch);
    }
  }

  /** A proxy without a backend answers pings, and neither accepts nor rejects a login. */
  private Outcome testSource(String source, Watch watch) {
    Outcome ping = pingSource(source, watch);
    if (ping != Outcome.ANSWERED) {
      watch.lacksPingAnswer = true;
      return ping;
    }
    if (watch.lacksPingAnswer) {
      // The source has just returned, and its gateway needs time to log in.
      disconnectionNanos.invalidate(source);
    }
    Long lateNanos = disconnectionNanos.getIfPresent(source);
    if (lateNanos == null || System.nanoTime() - lateNanos < LOGIN_DELAY.toNanos()) {
      return ping;
    }
    return awaitAnswer(
        askNodes(new SourceProbe.PingRequest(source, true), LOGIN_TIMEOUT), LOGIN_TIMEOUT);
  }

  /** An answer that arrives after the timeout still ends the silence of {@code watch}. */
  private Outcome pingSource(String source, Watch watch) {
    long startNanos = System.nanoTime();
    Duration timeout = slowSources.contains(source) ? SLOW_PING_TIMEOUT : PING_TIMEOUT;
    return awaitAnswer(
        askNodes(new SourceProbe.PingRequest(source, false), SLOW_PING_TIMEOUT)
            .thenApply(hasAnswer -> {
              if (hasAnswer) {
                long elapsedNanos = System.nanoTime() - startNanos;
                if (elapsedNanos > SLOW_PING_THRESHOLD.toNanos()) {
                  slowSources.add(source);
                } else {
                  slowSources.remove(source);
                }
                if (elapsedNanos > timeout.toNanos()) {
                  watch.recordAnswer();
                }
              }
              return hasAnswer;
            }),
        timeout);
  }

  /** Completes at the first answer. A rejected login is an answer, and a refused ping is none. */
  private CompletableFuture<Boolean> askNodes(SourceProbe.PingRequest request, Duration timeout) {
    var hasAnswer = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] calls =
        membership.listNodes().stream()
            .map(NodeConfig::id)
            .filter(membership::isAlive)
            .map(node ->
                exchange
                    .call(node, request, SourceProbe.Response.class, timeout)
                    .thenAccept(response -> {
                      if (response.isReachable() || request.needsLogin()) {
                        hasAnswer.complete(true);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(calls).handle((_, _) -> hasAnswer.complete(false));
    return hasAnswer;
  }

  private static Outcome awaitAnswer(CompletableFuture<Boolean> hasAnswer, Duration timeout) {
    long startNanos = System.nanoTime();
    if (Timeouts.completeOnTimeout(hasAnswer.copy(), false, timeout).join()) {
      return Outcome.ANSWERED;
    }
    return System.nanoTime() - startNanos > timeout.plus(MAX_TIMER_DELAY).toNanos()
        ? Outcome.UNKNOWN
        : Outcome.SILENT;
  }
}
