package io.crosswind.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LoginTimingTest {
  private static final Duration INTERVAL = Duration.ofMinutes(1);

  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicInteger lookupCount = new AtomicInteger();
  private final LoginLimiter limiter = new LoginLimiter(nowNanos::get);

  @Test
  void eleventhFailureWaitsSixSecondsUnderAnySpelling() {
    for (int count = 0; count < 10; count++) {
      limiter.recordAttempt(createClient("ana", "10.0.0.1"), false);
    }
    assertThatThrownBy(() -> limiter.recordAttempt(createClient(" ＡNA", "10.0.0.1"), true))
        .hasMessageContaining("too many failed logins");
    limiter.checkLimit(createClient("ana", "10.0.0.2"));
    limiter.checkLimit(createClient("ben", "10.0.0.1"));
    nowNanos.addAndGet(Duration.ofSeconds(6).toNanos());
    limiter.checkLimit(createClient("ana", "10.0.0.1"));
  }

  @Test
  void addressLimitSparesUsersWhoHaveLoggedIn() {
    limiter.recordAttempt(createClient("root", "10.0.0.1"), true);
    for (int count = 0; count < 100; count++) {
      limiter.recordAttempt(createClient("user" + count, "10.0.0.1"), false);
    }
    assertThatThrownBy(() -> limiter.checkLimit(createClient("ana", "10.0.0.1")))
        .hasMessageContaining("too many failed logins");
    assertThatCode(() -> limiter.checkLimit(createClient("root", "10.0.0.1")))
        .doesNotThrowAnyException();
  }

  @Test
  void identityOutlastsOnlyAShortOutage() {
    Identity identity =
        createIdentity(() -> {
          throw new QueryException(SqlState.CANNOT_CONNECT_NOW, "unavailable");
        });
    nowNanos.set(RecheckedIdentity.MAX_OUTAGE.toNanos());
    assertThat(identity.getGroups()).containsExactly("sales");
    assertThat(identity.getGroups()).containsExactly("sales");
    assertThat(lookupCount).hasValue(1);
    nowNanos.incrementAndGet();
    assertThatThrownBy(identity::getGroups).hasMessageContaining("unavailable");
  }

  @Test
  void rejectedPasswordIsSentOnce() {
    Identity identity = createIdentity(Optional::empty);
    nowNanos.set(INTERVAL.toNanos() - 1);
    assertThat(identity.getGroups()).containsExactly("sales");
    for (int count = 0; count < 3; count++) {
      nowNanos.addAndGet(INTERVAL.toNanos());
      assertThatThrownBy(identity::getGroups).hasMessageContaining("no longer accepts");
    }
    assertThat(lookupCount).hasValue(1);
  }

  private Identity createIdentity(Supplier<Optional<Identity.Fixed>> lookup) {
    return new RecheckedIdentity(
        new Identity.Fixed("ana", List.of("sales")),
        () -> {
          lookupCount.incrementAndGet();
          return lookup.get();
        },
        INTERVAL,
        nowNanos::get);
  }

  private static Client createClient(String userName, String address) {
    return new Client(userName, "sql", address);
  }
}
