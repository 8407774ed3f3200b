package io.crosswind.server.source.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.source.ServerInstance;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InstanceHistoryTest {
  private static final ServerInstance FIRST = new ServerInstance(1, 5432);
  private static final ServerInstance SECOND = new ServerInstance(2, 5432);

  private final AtomicLong nowNanos = new AtomicLong();
  private final InstanceHistory history = new InstanceHistory(nowNanos::get);

  @Test
  void restartsAndALateReturnAreNoAlternation() {
    assertThat(history.recordLogin(FIRST)).isFalse();
    assertThat(history.recordLogin(SECOND)).isFalse();
    assertThat(history.recordLogin(SECOND)).isFalse();
    assertThat(history.recordLogin(new ServerInstance(3, 5432))).isFalse();
    nowNanos.addAndGet(InstanceHistory.WINDOW.toNanos() + 1);
    assertThat(history.recordLogin(FIRST)).isFalse();
  }

  @Test
  void alternationLastsUntilOneInstanceHasAnsweredForTheWindow() {
    history.recordLogin(FIRST);
    history.recordLogin(SECOND);
    assertThat(history.recordLogin(FIRST)).isTrue();
    nowNanos.addAndGet(InstanceHistory.WINDOW.toNanos());
    assertThat(history.recordLogin(FIRST)).isTrue();
    nowNanos.incrementAndGet();
    assertThat(history.recordLogin(FIRST)).isFalse();
  }
}
