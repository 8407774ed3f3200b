package io.crosswind.testbed.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.process.TestbedException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** The traffic of a source's own clients, which reaches it without Crosswind. */
record SourceTraffic(JdbcClient.Connector connector) {
  private static final double LOOKUPS_PER_SECOND = 20;
  private static final int LOAD_PAGE_COUNT = 128;

  /** Returns the milliseconds of lookups of random orders, which arrive at random times. */
  List<Double> timeLookups(int orderCount, BooleanSupplier isFinished) {
    Queue<Double> millis = new ConcurrentLinkedQueue<>();
    var random = new SplittableRandom();
    try (var client = new JdbcClient(connector, 16, Duration.ofMinutes(1));
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      client.openIdleConnections(8);
      while (!isFinished.getAsBoolean()) {
        // The server's clock leaves out the round trip.
        String sql =
            "SELECT 1000 * date_part('epoch', clock_timestamp() - statement_timestamp()), max(amount) FROM orders WHERE id BETWEEN %1$d AND %1$d + 1"
                .formatted(random.nextInt(orderCount));
        threads.execute(() -> {
          if (client.executeQuery(sql) instanceof QueryOutcome.Succeeded(var answer, _)) {
            millis.add(Double.parseDouble(requireNonNull(answer.rows().getFirst().getFirst())));
          }
        });
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofNanos((long) (random.nextExponential() / LOOKUPS_PER_SECOND * 1e9)));
      }
    } catch (SQLException e) {
      throw new TestbedException("cannot close a source's connections", e);
    }
    return List.copyOf(millis);
  }

  /** Runs one plain sequential scan of the orders, for at most {@code duration}. */
  void scanOrders(Duration duration) {
    try (var client = new JdbcClient(connector, 1, duration)) {
      client.executeQuery("SELECT set_config('max_parallel_workers_per_gather', '0', false)");
      client.executeQuery("SELECT count(*) FROM orders WHERE amount < 0");
    } catch (SQLException e) {
      throw new TestbedException("cannot close a source's connection", e);
    }
  }

  /** Reads random ranges of the largest table, one after the other, for {@code duration}. */
  void loadDevice(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    try (Connection connection = connector.openConnection();
        java.sql.Statement statement = connection.createStatement();
        ResultSet table =
            statement.executeQuery(
                "SELECT relname, relpages FROM pg_class WHERE relkind = 'r' ORDER BY 2 DESC")) {
      table.next();
      String name = table.getString(1);
      int pageCount = table.getInt(2);
      while (System.nanoTime() - endNanos < 0) {
        int page = ThreadLocalRandom.current().nextInt(pageCount);
        statement.execute(
            "SELECT count(*) FROM %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)'"
                .formatted(name, page, page + LOAD_PAGE_COUNT));
      }
    } catch (SQLException e) {
      throw new TestbedException("cannot load a source's device", e);
    }
  }
}
