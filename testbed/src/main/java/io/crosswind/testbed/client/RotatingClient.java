package io.crosswind.testbed.client;

import io.crosswind.testbed.process.TestbedException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** One connection pool for each connector. Queries use the pools in turn. */
public final class RotatingClient implements QueryClient, AutoCloseable {
  private final List<JdbcClient> pools;
  private final AtomicInteger queryCount = new AtomicInteger();

  /** Opens one connection in each pool. */
  public RotatingClient(
      List<JdbcClient.Connector> connectors, int maxConnectionsPerPool, Duration timeout) {
    pools =
        connectors.stream()
            .map(connector -> new JdbcClient(connector, maxConnectionsPerPool, timeout))
            .toList();
    pools.parallelStream()
        .forEach(pool -> {
          if (pool.executeQuery("SELECT 1") instanceof QueryOutcome.Failed failure) {
            throw new TestbedException("cannot open a connection: " + failure);
          }
        });
  }

  @Override
  public QueryOutcome executeQuery(String sql) {
    return selectPool().executeQuery(sql);
  }

  /** Returns a client of the same pools that cancels queries after {@code queryTimeout}. */
  public QueryClient withTimeout(Duration queryTimeout) {
    return sql -> selectPool().executeQuery(sql, queryTimeout);
  }

  /** Returns a view that sets a session parameter before each query. */
  public QueryClient withParameter(String name, String value, Duration queryTimeout) {
    List<String> setup = List.of("SET %s = '%s'".formatted(name, value.replace("'", "''")));
    return sql -> selectPool().executeQuery(setup, sql, queryTimeout);
  }

  private JdbcClient selectPool() {
    return pools.get(Math.floorMod(queryCount.getAndIncrement(), pools.size()));
  }

  @Override
  public void close() throws SQLException {
    for (JdbcClient pool : pools) {
      pool.close();
    }
  }
}
