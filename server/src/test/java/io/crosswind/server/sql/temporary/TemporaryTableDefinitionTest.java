package io.crosswind.server.sql.temporary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Definitions of temporary tables that need a private PostgreSQL of version 18. */
class TemporaryTableDefinitionTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    Path binaryDirectory =
        Path.of(System.getProperty("crosswind.home"), ".tools/postgresql-18/bin");
    cluster =
        TestCluster.startWithConfig(
            sections -> sections + "postgres: {bin_dir: '%s'}\n".formatted(binaryDirectory));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void notNullConstraintsKeepTheirNames() throws SQLException {
    try (Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TEMP TABLE upload (
            quantity int CONSTRAINT "Quantity required" NOT NULL, note text NOT NULL, price int,
            id int CONSTRAINT id_required NOT NULL GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
          INSERT INTO upload VALUES (1, 'a');
          ALTER TABLE upload ADD CONSTRAINT price_required NOT NULL price NOT VALID;
          ALTER TABLE upload RENAME note TO remark
          """);
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT conname FROM pg_constraint WHERE conrelid = 'upload'::regclass AND contype = 'n' ORDER BY conkey"))
          .containsExactly(
              "Quantity required", "upload_note_not_null", "price_required", "id_required");
      assertThatThrownBy(() -> statement.execute("INSERT INTO upload VALUES (NULL, 'b', 2)"))
          .hasFieldOrPropertyWithValue("SQLState", "23502");

      statement.execute(
          """
          ALTER TABLE upload DROP CONSTRAINT "Quantity required";
          ALTER TABLE upload DROP CONSTRAINT upload_note_not_null;
          ALTER TABLE upload DROP CONSTRAINT price_required;
          INSERT INTO upload DEFAULT VALUES
          """);
      assertThat(TestCluster.queryRows(connection, "TABLE upload ORDER BY id"))
          .containsExactly("1|a|null|1", "null|null|null|3");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a write reads all columns of the changed rows",
      withExceptions = AssertionError.class)
  void insertDoesNotEvaluateAVirtualColumn() throws SQLException {
    try (Connection connection = cluster.connect(0, "root");
        var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE upload (total int, quantity int, price int GENERATED ALWAYS AS (total / quantity) VIRTUAL)");
      assertThatNoException()
          .isThrownBy(() -> statement.execute("INSERT INTO upload VALUES (10, 0)"));
    }
  }
}
