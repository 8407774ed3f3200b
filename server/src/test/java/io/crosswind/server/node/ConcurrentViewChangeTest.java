package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each view change makes the next statement without a source grant all views to its role. */
class ConcurrentViewChangeTest {
  private static final int WRITER_COUNT = 3;
  private static final int REPLACEMENT_COUNT = 150;

  @Test
  void replacesViewsWhileAnotherSessionRunsStatementsWithoutASource() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        var executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection reader = cluster.connect(0, "root")) {
      List<Future<List<String>>> writers =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(index -> executor.submit(() -> replaceView(cluster, "own_" + index)))
              .toList();
      while (!writers.stream().allMatch(Future::isDone)) {
        assertThat(TestCluster.queryRows(reader, "SELECT 1")).containsExactly("1");
      }

      for (Future<List<String>> writer : writers) {
        assertThat(writer.get()).containsExactly(Integer.toString(REPLACEMENT_COUNT));
      }
    }
  }

  /** Returns the rows of the view's last definition. */
  private static List<String> replaceView(TestCluster cluster, String name) throws SQLException {
    try (Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      for (int value = 1; value <= REPLACEMENT_COUNT; value++) {
        statement.execute("CREATE OR REPLACE VIEW %s AS SELECT %d AS n".formatted(name, value));
      }
      return TestCluster.queryRows(connection, "TABLE " + name);
    }
  }
}
