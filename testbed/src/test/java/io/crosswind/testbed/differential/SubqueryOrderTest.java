package io.crosswind.testbed.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Commands;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Orders that SQL does not promise, but that PostgreSQL keeps. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SubqueryOrderTest {
  private static final String SORTED_ROWS = "(SELECT * FROM sorted_scans ORDER BY score DESC) s";
  private static final String UNION_ROWS =
      "(SELECT id FROM " + SORTED_ROWS + " UNION ALL SELECT 0) q";

  private final Fleet fleet =
      CaseFleet.startFleet(PostgresVersions.SAME, CaseFile.readFiles("subquery-order"::equals));

  @AfterAll
  void closeFleet() {
    fleet.close();
  }

  @Test
  @ExpectedToFail(value = "no sort keys are added", withExceptions = AssertionError.class)
  void keepsTheOrderAcrossAJoin() {
    compareOrderedRows(
        "SELECT array_agg(s.id) FROM sorted_accounts a, "
            + SORTED_ROWS
            + " WHERE a.id = account_id");
  }

  @Test
  void keepsTheOrderOfTheFinalRows() {
    compareOrderedRows("SELECT id FROM " + UNION_ROWS);
  }

  @Test
  @ExpectedToFail(value = "no sort keys are added", withExceptions = AssertionError.class)
  void keepsTheOrderAcrossASetReturningSelectList() {
    compareOrderedRows(
        "SELECT array_agg(n) FROM (SELECT generate_series(id, id + 1) n FROM "
            + UNION_ROWS
            + ") r");
  }

  @Test
  @ExpectedToFail(value = "no sort keys are added", withExceptions = AssertionError.class)
  void keepsTheOrderForAWindowWithPeers() {
    compareOrderedRows(
        "SELECT id, lag(id) OVER (), rank() OVER () FROM " + UNION_ROWS + " ORDER BY id");
  }

  @Test
  void keepsTheOrderForALimitWhoseInputCanFail() {
    compareOrderedRows("SELECT id FROM " + UNION_ROWS + " WHERE 1000 / (id + 1) > 0 LIMIT 3");
  }

  @Test
  @ExpectedToFail(value = "no sort keys are added", withExceptions = AssertionError.class)
  void keepsTheOrderForALimitAboveLateral() {
    compareOrderedRows(
        "SELECT id FROM generate_series(3, 3) k, LATERAL (SELECT id FROM sorted_scans WHERE id > k ORDER BY score DESC) q LIMIT 2");
  }

  @Test
  void keepsTheOrderForALimitAboveAUnion() {
    compareOrderedRows("SELECT id FROM " + UNION_ROWS + " LIMIT 2");
  }

  @Test
  @ExpectedToFail(value = "no sort keys are added", withExceptions = AssertionError.class)
  void keepsTheOrderForARowNumberAboveAUnion() {
    compareOrderedRows("SELECT id, row_number() OVER () FROM " + UNION_ROWS + " ORDER BY id");
  }

  @Test
  @ExpectedToFail(value = "no sort keys are added", withExceptions = AssertionError.class)
  void keepsTheOrderBesideAnUnsortedInputOfAUnion() {
    compareOrderedRows(
        "SELECT array_agg(id) FROM (SELECT id FROM "
            + SORTED_ROWS
            + " UNION ALL SELECT 0 FROM sorted_scans) q");
  }

  @Test
  @ExpectedToFail(value = "no sort keys are added", withExceptions = AssertionError.class)
  void keepsTheOrderOfAFunctionForALimitAboveASubqueryFilter() {
    compareOrderedRows(
        "SELECT id, (SELECT n FROM unnest(ARRAY[id * 17, id, id * 5]) n WHERE (SELECT count(*) FROM sorted_scans s WHERE s.id = n) > 0 LIMIT 1) FROM sorted_accounts ORDER BY id");
  }

  private void compareOrderedRows(String sql) {
    assertThat(runPsql(fleet.getNodes().getFirst().getSqlUrl(), sql))
        .isEqualTo(runPsql(fleet.getReference().getAdminUrl(), sql));
  }

  /** Returns the rows of {@code sql} in order, and throws if it fails. */
  private static String runPsql(String url, String sql) {
    return Commands.runCommand(
        List.of(
            "timeout",
            "120",
            "psql",
            "--no-psqlrc",
            "--quiet",
            "--csv",
            "--set=ON_ERROR_STOP=1",
            url),
        "SET crosswind.notices = off; " + sql);
  }
}
