package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks that no relation of a user becomes an input of the view that is granted to them. */
class GrantedViewTest {
  private static final String ALL_IDS = " AS SELECT generate_series(1, 3) AS id";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startSecuredWithConfig(text -> text);
    cluster.runCommand(TestCluster.PASSWORD, "add-user", "ana", "--grant", "granted");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void uncommittedViewDoesNotReplaceAnInputThatAReloadAdds() throws Exception {
    try (Connection ana = cluster.connect(0, "ana");
        var statement = ana.createStatement()) {
      statement.execute("BEGIN; CREATE VIEW pending" + ALL_IDS);
      configureViews("pending", /* hasInput= */ true);

      assertThat(readGrantedView(ana)).contains("is unavailable");
      statement.execute("ROLLBACK");
      assertThat(readGrantedView(ana)).isEqualTo("[1]");
    }
  }

  @Test
  void savedViewDoesNotReplaceAnInputThatAReloadRemoves() throws Exception {
    try (Connection ana = cluster.connect(0, "ana");
        var statement = ana.createStatement()) {
      statement.execute("CREATE VIEW saved" + ALL_IDS);
      configureViews("saved", /* hasInput= */ true);
      assertThat(readGrantedView(ana)).isEqualTo("[1]");

      configureViews("saved", /* hasInput= */ false);

      assertThat(readGrantedView(ana)).contains("is unavailable");
      statement.execute("BEGIN; CREATE OR REPLACE VIEW saved" + ALL_IDS + " WHERE true");
      assertThat(readGrantedView(ana)).contains("is unavailable");
    }
  }

  @Test
  void temporaryTableDoesNotReplaceAnInput() throws Exception {
    try (Connection ana = cluster.connect(0, "ana");
        var statement = ana.createStatement()) {
      statement.execute("CREATE VIEW uploaded" + ALL_IDS);
      statement.execute("CREATE TEMPORARY TABLE uploaded" + ALL_IDS);
      configureViews("uploaded", /* hasInput= */ true);
      assertThat(readGrantedView(ana)).isEqualTo("[1]");

      statement.execute("BEGIN; DROP VIEW public.uploaded");
      assertThat(readGrantedView(ana)).contains("is unavailable");
      statement.execute("ROLLBACK");
      configureViews("uploaded", /* hasInput= */ false);
      assertThat(readGrantedView(ana)).contains("is unavailable");
    }
  }

  private static void configureViews(String input, boolean hasInput) throws IOException {
    String marker = input + "_" + hasInput;
    String views =
        (hasInput
                ? "  - {name: %s, sql: 'SELECT id FROM customers WHERE id = 1'}\n".formatted(input)
                : "")
            + "  - {name: granted, sql: 'SELECT id FROM orders WHERE id IN (SELECT id FROM %s)'}\n"
                .formatted(input)
            + "  - {name: %s, sql: SELECT 1}\n".formatted(marker);
    cluster.updateConfig(0, text -> text.replace("\nviews:\n", "\nviews:\n" + views));
    TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE " + marker).equals("1"));
  }

  /** Returns the rows or the error message. */
  private static String readGrantedView(Connection connection) {
    try {
      return TestCluster.queryRows(connection, "TABLE granted ORDER BY 1").toString();
    } catch (SQLException failure) {
      return failure.toString();
    }
  }
}
