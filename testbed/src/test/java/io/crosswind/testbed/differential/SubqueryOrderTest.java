package io.crosswind.testbed.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Commands;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that SQL does not promise, but that PostgreSQL keeps. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SubqueryOrderTest {
  private static final String SORTED_ROWS = "(SELECT * FROM sorted_scans ORDER BY score DESC) s";
  private static final String UNION_ROWS =
      "(SELECT id FROM " + SORTED_ROWS + " UNION ALL SELECT 0) q";

  private static final String JOIN_SQL =
      "SELECT array_agg(s.id) FROM sorted_accounts a, " + SORTED_ROWS + " WHERE a.id = account_id";

  private final Fleet fleet =
      CaseFleet.startFleet(PostgresVersions.SAME, CaseFile.readFiles("subquery-order"::equals));

  @AfterAll
  void closeFleet() {
    fleet.close();
  }

  @Test
  void keepsTheOrderOfTheFinalRows() {
    compareOrderedRows("SELECT id FROM " + UNION_ROWS);
  }

  @Test
  void keepsTheOrderForALimitWhoseInputCanFail() {
    compareOrderedRows("SELECT id FROM " + UNION_ROWS + " WHERE 1000 / (id + 1) > 0 LIMIT 3");
  }

  @Test
  void keepsTheOrderForALimitAboveAUnion() {
    compareOrderedRows("SELECT id FROM " + UNION_ROWS + " LIMIT 2");
  }

  /** PostgreSQL keeps this order only if it chooses the sorted subquery as the outer input. */
  @Test
  void keepsTheOrderAcrossAJoin() {
    compareOrderedRows(JOIN_SQL);
  }

  @Test
  void keepsTheOrderOfTheFinalRowsAcrossAJoin() {
    String join = " SELECT s.id, a.id FROM s LEFT JOIN sorted_accounts a ON a.id = account_id";
    String rows = "(SELECT id, account_id FROM sorted_scans ORDER BY score DESC LIMIT 200)";
    compareOrderedRows("WITH s AS " + rows + join);
    compareOrderedRows("WITH s AS " + rows + join + " WHERE s.id > (SELECT min(id) FROM s)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s.id, count(*) OVER () FROM %s",
        "SELECT s.id, row_number() OVER () FROM %s",
        "SELECT s.id, lag(s.id) OVER (), count(*) OVER () FROM %s",
        "SELECT s.id, unnest(ARRAY[s.id, 1]) FROM %s",
        "SELECT s.id, n FROM %s, unnest(ARRAY[s.id, 1]) n",
        "SELECT s.id, n FROM %s, LATERAL (SELECT count(*) n FROM sorted_scans t WHERE t.score = s.id) l",
        "SELECT s.id, n FROM %s LEFT JOIN LATERAL (SELECT t.id n FROM sorted_scans t WHERE t.score = s.id LIMIT 1) l ON true"
      })
  void keepsTheOrderOfAJoinAcrossAWindowOrLateral(String template) {
    String sql =
        template.formatted(SORTED_ROWS + " LEFT JOIN sorted_accounts a ON a.id = account_id");
    compareOrderedRows(sql);
    compareOrderedRows(sql + " LIMIT 3");
  }

  @Test
  void postgresLosesTheOrderAcrossAMergeJoin() {
    String url = fleet.getReference().getAdminUrl();
    assertThat(runPsql(url, "SET enable_hashjoin = off; SET enable_nestloop = off; " + JOIN_SQL))
        .isNotEqualTo(runPsql(url, JOIN_SQL));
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
