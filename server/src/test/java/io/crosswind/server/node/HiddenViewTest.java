package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reload adds a configured table or view with the name of a saved view. */
class HiddenViewTest {
  private static final String TABLE_ENTRY =
      "tables:\n  - {name: base, source: sales, table: replacement}\n";
  private static final String VIEW_ENTRY = "views:\n  - {name: base, sql: SELECT 99 AS id}\n";
  private static final String DEPENDENT_DEFINITION = "VIEW dependent AS SELECT id FROM base";

  @ParameterizedTest
  @ValueSource(strings = {TABLE_ENTRY, VIEW_ENTRY})
  void dependentViewsFailUntilTheEntryIsRemoved(String entry) throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      createViews(cluster);

      hideBaseView(cluster, entry);

      for (String view : List.of("dependent", "indirect", "row_type")) {
        assertThat(cluster.runQuery(0, "TABLE " + view))
            .startsWith("55000")
            .contains("saved view \"base\"");
      }
      assertThat(cluster.runQuery(0, "TABLE unrelated")).isEqualTo("40000");

      cluster.updateConfig(0, UnaryOperator.identity());

      TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE indirect").equals("1"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TABLE_ENTRY, VIEW_ENTRY})
  void replacedDependentViewReadsTheConfiguredRelation(String entry) throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      createViews(cluster);
      hideBaseView(cluster, entry);
      String detail = "Its definition is: ";
      String message = catchThrowable(() -> statement.execute("TABLE dependent")).getMessage();
      assertThat(message).contains(detail).endsWith("AS SELECT id FROM base");

      statement.execute(
          "CREATE OR REPLACE VIEW " + message.substring(message.indexOf(detail) + detail.length()));

      assertThat(cluster.runQuery(0, "TABLE indirect")).isEqualTo("99");
      statement.execute("DROP VIEW row_type, base");
      assertThat(cluster.runQuery(0, "TABLE indirect")).isEqualTo("99");
    }
  }

  @Test
  void uncommittedViewDoesNotReadAConfiguredTableThatHidesItsInput() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1);
        Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      createViews(cluster);
      connection.setAutoCommit(false);
      statement.execute("CREATE VIEW uncommitted AS SELECT id FROM base");

      hideBaseView(cluster, TABLE_ENTRY);

      try {
        assertThat(TestCluster.queryRows(connection, "TABLE uncommitted")).containsExactly("1");
      } catch (SQLException failure) {
        assertThat(failure.getSQLState()).isEqualTo("55000");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "an unavailable view is not installed in the private PostgreSQL",
      withExceptions = AssertionError.class)
  void listsADependentViewThatFails() throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(1)) {
      createViews(cluster);

      hideBaseView(cluster, TABLE_ENTRY);

      assertThat(cluster.runQuery(0, "SELECT count(*) FROM pg_views WHERE viewname = 'dependent'"))
          .isEqualTo("1");
    }
  }

  private static void createViews(TestCluster cluster) throws SQLException {
    cluster.getSource().executeScript("sales", "CREATE TABLE replacement AS SELECT 99 AS id");
    try (Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE VIEW base AS SELECT 1 AS id");
      statement.execute("CREATE " + DEPENDENT_DEFINITION);
      statement.execute("CREATE VIEW indirect AS TABLE dependent");
      statement.execute("CREATE VIEW row_type AS SELECT (NULL::base).id");
      statement.execute("CREATE VIEW unrelated AS SELECT count(*) FROM orders");
    }
  }

  /** {@code entry} starts with the line of its section. */
  private static void hideBaseView(TestCluster cluster, String entry) throws IOException {
    String sectionLine = entry.substring(0, entry.indexOf('\n') + 1);
    cluster.updateConfig(0, text -> text.replace(sectionLine, entry));
    TestPostgres.waitUntil(() -> cluster.runQuery(0, "TABLE base").equals("99"));
  }
}
