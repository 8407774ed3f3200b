package io.crosswind.testbed.faults;

import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.TestbedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads 10 MB from another region just after every link has fallen to 2 Mbit/s, beside lookups. */
final class SlowLinkScenario {
  private static final int ROW_COUNT = 10_000;
  private static final double PAYLOAD_BYTE_COUNT = 10e6;
  private static final double SLOW_BYTES_PER_SECOND = 2e6 / 8;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
  private static final int TIMEOUT_SECONDS = 180;

  private final Fleet fleet;

  /** Creates the table, whose rows compress to about 1,000 bytes each. */
  SlowLinkScenario(Fleet fleet) {
    this.fleet = fleet;
    fleet
        .getServer("bank_west")
        .executeSql(
            """
            CREATE TABLE payloads AS SELECT id, (SELECT string_agg(encode(sha512((id * 100 + part)::text::bytea), 'base64'), '')
              FROM generate_series(1, 15) AS part) AS body FROM generate_series(1, %d) AS id;
            ANALYZE payloads\
            """
                .formatted(ROW_COUNT));
  }

  /**
   * A transfer over the normal links comes first. The bytes include all headers and other traffic.
   */
  void measureTransfers() throws SQLException {
    var network = new NetworkFaults(fleet);
    Uninterruptibles.sleepUninterruptibly(SETTLING_TIME);

    for (int lossPercent = -1; lossPercent <= 1; lossPercent++) {
      Runnable undo = lossPercent < 0 ? () -> {} : network.slowLinks(lossPercent);
      long startByteCount = fleet.getNetwork().readWanBytes();
      var isRunning = new AtomicBoolean(true);
      CompletableFuture<List<Double>> lookups =
          CompletableFuture.supplyAsync(() -> timeLookups(isRunning), Thread::startVirtualThread);
      double seconds;
      try {
        seconds = timeQuery("SELECT body FROM bank_west.payloads", ROW_COUNT);
      } finally {
        isRunning.set(false);
      }
      long byteCount = fleet.getNetwork().readWanBytes() - startByteCount;

      List<Double> lookupSeconds = lookups.join();
      undo.run();
      if (lossPercent < 0) {

        System.out.printf(
            "%nnormal links: %.1f s, %.1f MB on all links%n", seconds, byteCount / 1e6);
      } else {
        System.out.printf(
            "2 Mbit/s, %d%% loss: %.1f s (%.2fx one link's time), %.1f MB (%.2fx); %d lookups, p50 %.2f s, maximum %.2f s%n",
            lossPercent,
            seconds,
            seconds * SLOW_BYTES_PER_SECOND / PAYLOAD_BYTE_COUNT,
            byteCount / 1e6,
            (double) byteCount / PAYLOAD_BYTE_COUNT,
            lookupSeconds.size(),
            Quantiles.median().compute(lookupSeconds),
            Collections.max(lookupSeconds));
      }
      Uninterruptibles.sleepUninterruptibly(SETTLING_TIME);
    }
  }

  /** A lookup that fails counts as infinitely slow. */
  private List<Double> timeLookups(AtomicBoolean isRunning) {
    List<Double> seconds = new ArrayList<>();
    do {
      try {
        seconds.add(
            timeQuery("SELECT amount FROM bank_west.accounts WHERE id = " + seconds.size(), 1));
      } catch (SQLException e) {
        System.out.println("a lookup failed: " + e.getMessage());
        seconds.add(Double.POSITIVE_INFINITY);
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    } while (isRunning.get());
    return seconds;
  }

  private double timeQuery(String sql, int expectedRowCount) throws SQLException {
    try (Connection connection = fleet.getNodes().getFirst().openConnection();
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(TIMEOUT_SECONDS);
      long startNanos = System.nanoTime();
      int rowCount = WireObserver.readRows(statement.executeQuery(sql)).size();
      if (rowCount != expectedRowCount) {
        throw new TestbedException(
            "expected %d rows, got %d from %s".formatted(expectedRowCount, rowCount, sql));
      }
      return (System.nanoTime() - startNanos) / 1e9;
    }
  }
}
