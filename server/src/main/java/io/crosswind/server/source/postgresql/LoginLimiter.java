package io.crosswind.server.source.postgresql;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds this process's concurrent logins at each address. A login costs the server a process and
 * cold catalog caches, so hundreds at once would all exceed their timeout, and then start again.
 */
final class LoginLimiter {
  static final int MAX_CONCURRENT_LOGIN_COUNT = 16;

  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(30);
  private static final LoadingCache<String, Semaphore> PERMITS_BY_ADDRESS =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new Semaphore(MAX_CONCURRENT_LOGIN_COUNT, /* fair= */ true));

  private LoginLimiter() {}

  static <T> T runLogin(String address, Supplier<T> login) {
    Semaphore permits = PERMITS_BY_ADDRESS.get(address);
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, QUEUE_TIMEOUT)) {
      throw new QueryException(
          SourceErrors.createTransientError(
              SqlState.CONNECTION_FAILURE,
              "the login has waited %d s for one of %d concurrent logins at %s to end"
                  .formatted(QUEUE_TIMEOUT.toSeconds(), MAX_CONCURRENT_LOGIN_COUNT, address)));
    }
    try {
      return login.get();
    } finally {
      permits.release();
    }
  }
}
