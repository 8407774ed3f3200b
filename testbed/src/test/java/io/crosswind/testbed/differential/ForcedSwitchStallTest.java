package io.crosswind.testbed.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import io.crosswind.testbed.IntermittentFailure;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.differential.QueryChecker.Difference;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.process.Parallel;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** Repeats the generated query of {@code journal/bugs/bug-exactness-40.md} on a new node. */
class ForcedSwitchStallTest {
  private static final long SCHEMA_SEED = 9005;
  private static final int CONNECTION_COUNT = 8;
  private static final String QUERY_CANCELED = "57014";
  private static final Map<String, String> SESSION_SETTINGS =
      Map.of("TimeZone", "America/New_York");
  private static final Map<String, String> PLAN_SETTINGS =
      Map.of("crosswind.force_switches", "on", "crosswind.random_plan_seed", "256344");
  private static final String JOIN_SQL =
      """
      SELECT 0 AS c0, NULL::integer AS c1, NULL::text AS c2, trim_scale(avg(CAST('Infinity' AS numeric))) AS c3
      FROM t7 a0 LEFT JOIN t9 a1 USING (k, region) AS a2 JOIN t2 a3 ON (a0.k <> a3.k) JOIN t2 a4 ON (a0.k = a4.k)
      GROUP BY a4.id ORDER BY 1 NULLS FIRST, 2 DESC, 3, 4 LIMIT 1
      """;

  @Test
  @IntermittentFailure("it reached the timeout of 30 s once on saturated cores; cause unknown")
  void finishesASmallJoinUnderForcedSwitches() {
    Queue<Difference> differences = new ConcurrentLinkedQueue<>();
    try (Fleet fleet =
        TestCluster.startFleet(
            new SchemaGenerator(SCHEMA_SEED).generateTables(),
            SCHEMA_SEED,
            Layout.SINGLE_NODE,
            PostgresVersions.SAME,
            Path.of("target", "forced-switch-stall"))) {
      Parallel.runForEach(
          Collections.nCopies(CONNECTION_COUNT, JOIN_SQL),
          sql -> {
            try (var checker =
                new QueryChecker(fleet.getReference(), fleet.getNodes().getFirst())) {
              var expected = checker.executeOnReference(sql, SESSION_SETTINGS);
              Verify.verify(
                  expected instanceof QueryOutcome.Succeeded,
                  "the reference returned %s",
                  expected);
              checker
                  .findDifference(sql, expected, SESSION_SETTINGS, PLAN_SETTINGS)
                  .ifPresent(differences::add);
            } catch (SQLException failure) {
              throw new IllegalStateException(failure);
            }
          });
    }
    // Only a timeout is the known issue. A VerifyException fails the test instead of aborting it.
    differences.forEach(
        each -> Verify.verify(each.kind().equals(QUERY_CANCELED), "%s", each.formatScript()));
    assertThat(differences).isEmpty();
  }
}
