package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientPauseTest {
  @Test
  void pausesBetweenFetchesAreNotLearnedAsQueryTime() throws Exception {
    String sql = "SELECT id FROM customers";
    try (TestCluster cluster = TestCluster.startUnshared(1);
        Connection connection = cluster.connect(0, "root", "defaultRowFetchSize=5")) {
      connection.setAutoCommit(false);
      for (int count = 0; count < 20; count++) {
        ResultSet rows = connection.createStatement().executeQuery(sql);
        Thread.sleep(500);
        assertThat(TestCluster.readRows(rows)).hasSize(20);
      }
      // An estimate includes its own planning time, which a busy machine can prolong.
      List<Integer> estimates = new ArrayList<>();
      for (int count = 0; count < 10; count++) {
        try (var statement = connection.createStatement()) {
          TestCluster.readRows(statement.executeQuery(sql));
          estimates.add(
              Integer.parseInt(
                  String.valueOf(statement.getWarnings().getMessage())
                      .replaceAll(".* estimated_ms=(\\d+).*", "$1")));
        }
      }
      assertThat(Collections.min(estimates)).isLessThan(150);
    }
  }
}
