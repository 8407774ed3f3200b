package io.crosswind.testbed.engine;

import io.crosswind.testbed.client.AnswerComparator;
import java.sql.Connection;
import java.sql.SQLException;

/** A running federated query engine. */
public interface Engine extends AutoCloseable {
  /** Opens a connection from a client in the home region. */
  Connection openConnection() throws SQLException;

  /** Returns the size of the clients' connection pool. */
  int getMaxConnectionCount();

  default AnswerComparator getComparator() {
    return AnswerComparator.EXACT;
  }

  /** Returns the CPU time of the engine's processes since an arbitrary start. */
  double readCpuSeconds();

  @Override
  void close();
}
