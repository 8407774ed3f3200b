package io.crosswind.testbed.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.crosswind.testbed.client.JdbcClient;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** A Crosswind cluster that is already running. */
public final class ExternalEngine implements Engine {
  private static final int MAX_CONNECTION_COUNT = 4_000;

  private final List<HostAndPort> addresses;
  private final int userCount;
  private final int poolCount;

  /** The pools are spread evenly over the nodes and over {@code userCount} user names. */
  public ExternalEngine(List<String> addressTexts, int userCount, int poolCount) {
    checkArgument(userCount >= 1, "the user count must be at least 1, got %s", userCount);
    this.userCount = userCount;
    this.poolCount = Math.max(poolCount, Math.max(userCount, addressTexts.size()));
    addresses = addressTexts.stream().map(HostAndPort::fromString).toList();
  }

  @Override
  public Connection openConnection() throws SQLException {
    return listConnectors().getFirst().openConnection();
  }

  @Override
  public List<JdbcClient.Connector> listConnectors() {
    return IntStream.range(0, poolCount)
        .mapToObj(index ->
            "jdbc:postgresql://%s/crosswind?user=analyst_%d&sslmode=disable"
                .formatted(addresses.get(index % addresses.size()), index % userCount))
        .<JdbcClient.Connector>map(url -> () -> DriverManager.getConnection(url))
        .toList();
  }

  @Override
  public int getMaxConnectionCount() {
    return MAX_CONNECTION_COUNT;
  }

  /** Returns NaN, because the nodes' processes are on other machines. */
  @Override
  public double readCpuSeconds() {
    return Double.NaN;
  }

  @Override
  public void close() {}
}
