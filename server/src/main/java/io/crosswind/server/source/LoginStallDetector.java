package io.crosswind.server.source;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pings a server that has no session, and detects one that answers pings but completes no login, as
 * behind a proxy whose backend is down.
 */
final class LoginStallDetector {
  /** A server that has answered pings for less than this may have just returned. */
  private static final Duration MIN_STALL_DURATION = Duration.ofSeconds(2);

  private static final Duration MIN_LOGIN_TIMEOUT = Duration.ofMillis(500);

  /** A login with TLS and SCRAM has fewer round trips than this many pings. */
  private static final int PINGS_PER_LOGIN = 6;

  private final Predicate<Duration> ping;
  private final Runnable login;
  private final BooleanSupplier hasEveryNodeFailed;
  private final Lock loginLock = new ReentrantLock(true);
  private volatile @Nullable Long firstAnswerNanos;
  private long stalledLoginStartNanos = System.nanoTime();

  LoginStallDetector(Predicate<Duration> ping, Runnable login, BooleanSupplier hasEveryNodeFailed) {
    this.ping = ping;
    this.login = login;
    this.hasEveryNodeFailed = hasEveryNodeFailed;
  }

  /**
   * Returns whether the server answers a ping with {@code timeout}. Once the logins of all nodes
   * have stalled, it must also accept or reject a login that starts after this call.
   */
  boolean pingServer(Duration timeout) {
    long startNanos = System.nanoTime();
    if (!ping.test(timeout)) {
      clearStall();
      return false;
    }
    long pingNanos = System.nanoTime() - startNanos;
    if (firstAnswerNanos == null) {
      firstAnswerNanos = startNanos;
    }
    return !isStalled(startNanos)
        || !hasEveryNodeFailed.getAsBoolean()
        || awaitLogin(startNanos, MIN_LOGIN_TIMEOUT.plusNanos(PINGS_PER_LOGIN * pingNanos));
  }

  /** Called when the server has accepted or rejected a login. */
  void clearStall() {
    firstAnswerNanos = null;
  }

  private boolean isStalled(long nowNanos) {
    Long startNanos = firstAnswerNanos;
    return startNanos != null && nowNanos - startNanos >= MIN_STALL_DURATION.toNanos();
  }

  /** Returns false if a login that began after {@code callNanos} has exceeded its timeout. */
  private boolean awaitLogin(long callNanos, Duration timeout) {
    loginLock.lock();
    try {
      if (isStalled(callNanos) && stalledLoginStartNanos - callNanos < 0) {
        stalledLoginStartNanos = System.nanoTime();
        Thread thread = Thread.startVirtualThread(login);
        Uninterruptibles.joinUninterruptibly(thread, timeout);
        if (thread.isAlive()) {
          // The interrupt of a virtual thread closes its socket.
          thread.interrupt();
        } else {
          clearStall();
          return true;
        }
      }
      return !isStalled(callNanos);
    } finally {
      loginLock.unlock();
    }
  }
}
