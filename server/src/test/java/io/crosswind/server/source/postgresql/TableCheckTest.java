package io.crosswind.server.source.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A constraint is added after the snapshot, and dropped between a statement and its final check.
 */
class TableCheckTest {
  private static final TableName PARENT = new TableName("public", "parent");
  private static final TableName PLAIN = new TableName("public", "plain");
  private static final TableTraits PARTITIONED =
      new TableTraits(false, true, false, false, false, false, true, null, Map.of());

  @TempDir Path directory;
  private Function<TableCheck, List<Command>> finalCommands = TableCheck::createFinalCommands;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsATransientCheckConstraint(boolean isResultSmall) {
    assertDetected(
        "ADD CONSTRAINT c CHECK (amount IS NOT NULL)", "DROP CONSTRAINT c", isResultSmall);
  }

  @Test
  void detectsATransientNotNullConstraint() {
    assertDetected(
        "ALTER amount SET NOT NULL", "ALTER amount DROP NOT NULL", /* isResultSmall= */ true);
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER amount SET NOT NULL, ALTER amount DROP NOT NULL",
    "ADD CONSTRAINT c CHECK (amount IS NOT NULL), DROP CONSTRAINT c"
  })
  void detectsATransientConstraintOfAPlainTable(String addition, String removal) {
    assertDetected(
        runCheck(
            PLAIN,
            TableTraits.STORED,
            true,
            "DELETE FROM plain; ALTER TABLE plain " + addition,
            "SELECT count(*) FROM (SELECT amount FROM plain UNION ALL SELECT amount FROM plain) AS u WHERE amount IS NULL",
            "ALTER TABLE plain " + removal));
  }

  /**
   * The key removes the join, whose two rows the snapshot still has. The UPDATE is the first step
   * of DROP INDEX CONCURRENTLY.
   */
  @ParameterizedTest
  @CsvSource({
    "plain, DROP INDEX i",
    "child, DROP INDEX i",
    "plain, UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'i'::regclass"
  })
  void detectsATransientUniqueKey(String table, String removal) {
    boolean isPlain = table.equals("plain");
    assertDetected(
        runCheck(
            isPlain ? PLAIN : PARENT,
            isPlain ? TableTraits.STORED : PARTITIONED,
            true,
            "DELETE FROM %1$s; CREATE UNIQUE INDEX i ON %1$s (id)".formatted(table),
            "SELECT count(*) - 1 FROM (VALUES (1)) AS v (id) LEFT JOIN %s USING (id)"
                .formatted(table),
            removal));
  }

  @Test
  @ExpectedToFail(
      value = "a large result's early check can follow the end of its statement",
      withExceptions = AssertionError.class)
  void earlyCheckDetectsATransientConstraint() {
    finalCommands = TableCheck::createComparisonCommands;
    assertDetected(
        "ALTER amount SET NOT NULL", "ALTER amount DROP NOT NULL", /* isResultSmall= */ false);
  }

  @Test
  void acceptsHarmlessChangesAfterTheSnapshot() {
    TableCheck check =
        runCheck(
            PLAIN,
            TableTraits.STORED,
            true,
            "GRANT SELECT ON plain TO public; ALTER TABLE plain ALTER amount SET DEFAULT 1; CREATE INDEX ON plain (id)",
            "SELECT count(*) - 2 FROM plain",
            "ANALYZE plain");

    assertThatCode(check::throwIfFailed).doesNotThrowAnyException();
  }

  private void assertDetected(String addition, String removal, boolean isResultSmall) {
    assertDetected(
        runCheck(
            PARENT,
            PARTITIONED,
            isResultSmall,
            "DELETE FROM child; ALTER TABLE child " + addition,
            "SELECT count(*) FROM parent WHERE amount IS NULL",
            "ALTER TABLE child " + removal));
  }

  private static void assertDetected(TableCheck check) {
    assertThatThrownBy(check::throwIfFailed).hasMessageContaining("after the snapshot was taken");
  }

  /** {@code sql} must return 0, which shows that its plan has used a new constraint. */
  private TableCheck runCheck(
      TableName name,
      TableTraits traits,
      boolean isResultSmall,
      String addition,
      String sql,
      String removal) {
    try (var server = new TestPostgres(directory);
        PostgresConnection connection = server.openConnection("postgres")) {
      connection.executeScript(
          """
          CREATE TABLE parent (id int, amount int) PARTITION BY RANGE (id);
          CREATE TABLE child PARTITION OF parent DEFAULT; INSERT INTO parent VALUES (1, NULL), (1, NULL);
          CREATE TABLE plain AS TABLE parent; CREATE INDEX ON plain (amount)
          """);
      TableState state =
          TableState.parseResult(
              connection
                  .executePipeline(List.of(TableState.createCommand(name, traits)))
                  .getFirst());
      var table = new TableVersion(name, Objects.requireNonNull(state).definitionHash(), traits);
      var check =
          new TableCheck(
              List.of(table),
              List.of(),
              new HashMap<>(Map.of(name, TableAccess.DIRECT)),
              isResultSmall);
      connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
      connection.executePipeline(check.createCommandsBefore());
      server.executeScript("postgres", addition);
      assertThat(connection.execute(sql).getFirstRow().getLong(0)).isZero();
      connection.executePipeline(check.createCommandsAfter());
      connection.execute("COMMIT");
      server.executeScript("postgres", removal);
      connection.executePipeline(finalCommands.apply(check));
      return check;
    }
  }
}
