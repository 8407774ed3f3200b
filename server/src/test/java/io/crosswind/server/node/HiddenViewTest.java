package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reload adds a configured table with the name of a saved view. */
class HiddenViewTest {
  @Test
  @ExpectedToFail(
      value = "a saved view resolves its inputs by name",
      withExceptions = AssertionError.class)
  void savedViewDoesNotReadAConfiguredTableThatHidesItsInput() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      cluster.getSource().executeScript("sales", "CREATE TABLE replacement AS SELECT 99 AS id");
      statement.execute("CREATE VIEW base AS SELECT 1 AS id");
      statement.execute("CREATE VIEW dependent AS SELECT id FROM base");

      cluster.updateConfig(
          0,
          text ->
              text.replace(
                  "tables:\n", "tables:\n  - {name: base, source: sales, table: replacement}\n"));
      TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE base").equals("99"));

      assertThat(cluster.runQuery(0, "TABLE dependent")).matches("(?s)1|55000 .*");
    }
  }
}
