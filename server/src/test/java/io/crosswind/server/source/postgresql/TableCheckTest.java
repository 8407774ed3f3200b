package io.crosswind.server.source.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A constraint is added after the snapshot, and dropped between a statement and its final check.
 */
class TableCheckTest {
  private static final TableName PARENT = new TableName("public", "parent");
  private static final TableTraits PARTITIONED =
      new TableTraits(false, true, false, false, false, false, true, null, Map.of());

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsATransientCheckConstraint(boolean isResultSmall) {
    assertDetected(
        "ADD CONSTRAINT c CHECK (amount IS NOT NULL)", "DROP CONSTRAINT c", isResultSmall);
  }

  @Test
  @ExpectedToFail(
      value = "NOT NULL does not change the table's pg_class row",
      withExceptions = AssertionError.class)
  void detectsATransientNotNullConstraint() {
    assertDetected(
        "ALTER amount SET NOT NULL", "ALTER amount DROP NOT NULL", /* isResultSmall= */ true);
  }

  private void assertDetected(String addition, String removal, boolean isResultSmall) {
    try (var server = new TestPostgres(directory);
        PostgresConnection connection = server.openConnection("postgres")) {
      connection.executeScript(
          """
          CREATE TABLE parent (id int, amount int) PARTITION BY RANGE (id);
          CREATE TABLE child PARTITION OF parent DEFAULT; INSERT INTO parent VALUES (1, NULL)
          """);
      TableState state =
          TableState.parseResult(
              connection
                  .executePipeline(List.of(TableState.createCommand(PARENT, PARTITIONED)))
                  .getFirst());
      var table =
          new TableVersion(PARENT, Objects.requireNonNull(state).definitionHash(), PARTITIONED);
      var check =
          new TableCheck(
              List.of(table), new HashMap<>(Map.of(PARENT, TableAccess.DIRECT)), isResultSmall);
      connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
      connection.executePipeline(check.createCommandsBefore());
      server.executeScript("postgres", "DELETE FROM child; ALTER TABLE child " + addition);
      assertThat(
              connection
                  .execute("SELECT count(*) FROM parent WHERE amount IS NULL")
                  .getFirstRow()
                  .getLong(0))
          .isZero();
      connection.executePipeline(check.createCommandsAfter());
      connection.execute("COMMIT");
      server.executeScript("postgres", "ALTER TABLE child " + removal);
      connection.executePipeline(check.createFinalCommands());

      assertThatThrownBy(check::throwIfFailed).hasMessageContaining("after the snapshot was taken");
    }
  }
}
