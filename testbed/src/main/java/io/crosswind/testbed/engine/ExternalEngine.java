package io.crosswind.testbed.engine;

import com.google.common.net.HostAndPort;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A Crosswind cluster that is already running. Clients connect to the given nodes in turn. */
public final class ExternalEngine implements Engine {
  private static final int MAX_CONNECTION_COUNT = 4_000;

  private final List<HostAndPort> addresses;
  private final AtomicInteger connectionCount = new AtomicInteger();

  public ExternalEngine(List<String> addressTexts) {
    addresses = addressTexts.stream().map(HostAndPort::fromString).toList();
  }

  @Override
  public Connection openConnection() throws SQLException {
    HostAndPort address = addresses.get(connectionCount.getAndIncrement() % addresses.size());
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/crosswind?user=analyst&sslmode=disable".formatted(address));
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
