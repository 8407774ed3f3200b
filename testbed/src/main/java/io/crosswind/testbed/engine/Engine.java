package io.crosswind.testbed.engine;

import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A running federated query engine. */
public interface Engine extends AutoCloseable {
  /** Opens a connection from a client in the home region. */
  Connection openConnection() throws SQLException;

  /** Returns a connector for each of the clients' connection pools. */
  default List<JdbcClient.Connector> listConnectors() {
    return List.of(this::openConnection);
  }

  /** Returns the size of each connection pool. */
  int getMaxConnectionCount();

  default AnswerComparator getComparator() {
    return AnswerComparator.EXACT;
  }

  /** Returns the CPU time of the engine's processes since an arbitrary start. */
  double readCpuSeconds();

  @Override
  void close();
}
