package io.crosswind.server.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.text.Normalizer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;

/**
 * Limits failed logins for each user name at an address, and for each address. Failures elsewhere
 * cannot lock a user out, and the address's limit spares users who have logged in from there.
 */
final class LoginLimiter {
  private static final int FAILURES_PER_USER = 10;
  private static final int FAILURES_PER_ADDRESS = 100;
  private static final Duration PERIOD = Duration.ofMinutes(1);
  private static final int MAX_KNOWN_CLIENT_COUNT = 100_000;

  private final TokenBuckets<List<String>> userFailures;
  private final TokenBuckets<String> addressFailures;
  private final Cache<List<String>, Boolean> knownClients =
      CacheBuilder.newBuilder().maximumSize(MAX_KNOWN_CLIENT_COUNT).build();

  LoginLimiter(LongSupplier clock) {
    userFailures = new TokenBuckets<>(PERIOD.minus(PERIOD.dividedBy(FAILURES_PER_USER)), clock);
    addressFailures =
        new TokenBuckets<>(PERIOD.minus(PERIOD.dividedBy(FAILURES_PER_ADDRESS)), clock);
  }

  /** Throws SQLSTATE 53000 if {@code client} has failed too often. */
  void checkLimit(Client client) {
    List<String> key = createKey(client);
    long waitMillis =
        Math.max(
            userFailures.getWaitMillis(key),
            knownClients.getIfPresent(key) == null
                ? addressFailures.getWaitMillis(client.address())
                : 0);
    if (waitMillis > 0) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.INSUFFICIENT_RESOURCES,
              "too many failed logins from %s: the limits are %d a minute for a user, and %d for all users"
                  .formatted(client.address(), FAILURES_PER_USER, FAILURES_PER_ADDRESS),
              waitMillis));
    }
  }

  /** Checks the limit again, so that concurrent attempts reveal no more than serial ones. */
  synchronized void recordAttempt(Client client, boolean hasSucceeded) {
    checkLimit(client);
    if (hasSucceeded) {
      knownClients.put(createKey(client), true);
    } else {
      userFailures.addCost(createKey(client), PERIOD.dividedBy(FAILURES_PER_USER));
      addressFailures.addCost(client.address(), PERIOD.dividedBy(FAILURES_PER_ADDRESS));
    }
  }

  /** LDAP ignores a name's case, Unicode form and repeated spaces. */
  private static List<String> createKey(Client client) {
    String name = User.isValidName(client.userName()) ? client.userName() : "";
    return List.of(
        Normalizer.normalize(name, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT).replace(" ", ""),
        client.address());
  }
}
