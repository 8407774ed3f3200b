package io.crosswind.server.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bounds the rows that plans fetch from the sources. The cases are in the {@code .plan} files. */
class FetchedRowsTest {
  private static final Catalog CATALOG = PlanFixtures.createCatalog();
  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase(@TempDir Path directory) {
    database = LocalDatabase.start(new LocalOptions(directory, null, 2, 1L << 30, "UTC"));
    database.installCatalog(CATALOG, Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  static List<Arguments> listCases() throws IOException {
    List<Arguments> cases = new ArrayList<>();
    for (String name : List.of("key_transfer", "row_goals", "partial_results")) {
      List<String> lines =
          Resources.readLines(
                  FetchedRowsTest.class.getResource(name + ".plan"), StandardCharsets.UTF_8)
              .stream()
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .toList();
      for (int index = 0; index < lines.size(); index += 2) {
        cases.add(
            Arguments.of(
                lines.get(index + 1),
                Splitter.on(' ').withKeyValueSeparator('=').split(lines.get(index))));
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void fetchesBoundedRows(String sql, Map<String, String> directives) {
    double maxRowCount = Double.parseDouble(directives.getOrDefault("max_rows", "Infinity"));
    double minRowCount = Double.parseDouble(directives.getOrDefault("min_rows", "0"));

    assertThat(estimateFetchedRows(sql, Set.of()))
        .as(sql)
        .isBetween(minRowCount - 1, maxRowCount + 1);
    if (directives.containsKey("rewrite")) {
      assertThat(
              estimateFetchedRows(
                  sql, Set.copyOf(Splitter.on(',').splitToList(directives.get("rewrite")))))
          .as("without %s: %s", directives.get("rewrite"), sql)
          .isGreaterThan(maxRowCount + 1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "fetching all rows is predicted to be faster than the window at the sources",
      withExceptions = AssertionError.class)
  void evaluatesAWindowOverWholePartitionsAtTheSources() {
    fetchesBoundedRows(
        "SELECT max(gap) FROM (SELECT id - lag(id) OVER (PARTITION BY shop, item ORDER BY id) gap FROM sales) t",
        Map.of("max_rows", "10", "rewrite", "subtree_pushdown"));
  }

  @Test
  @ExpectedToFail(
      value = "fetching all rows is predicted to be faster than groups that exceed work_mem",
      withExceptions = AssertionError.class)
  void splitsSumsOnAJoinKeyWithManyValues() {
    fetchesBoundedRows(
        "SELECT tier, sum(price * team), count(*) FILTER (WHERE home = 'x' AND item > 3), sum(CASE WHEN team = 1 THEN price ELSE 0 END) FROM sales JOIN users u ON u.id = user_id GROUP BY 1",
        Map.of("max_rows", "400000", "rewrite", "partial_aggregation"));
  }

  @Test
  @ExpectedToFail(
      value = "no join key moves below the row numbers of the outer table",
      withExceptions = AssertionError.class)
  void passesJoinKeysBelowASortedLateralSubqueryWithoutAPrimaryKey() {
    fetchesBoundedRows(
        "SELECT v.* FROM users u JOIN (SELECT b.user_id, array_agg(s.id) FROM bills b, LATERAL (SELECT id FROM sales WHERE user_id = b.user_id ORDER BY price) s GROUP BY 1) v ON v.user_id = u.id WHERE u.team = 7",
        Map.of("max_rows", "10000"));
  }

  @Test
  @ExpectedToFail(
      value = "no join key moves below the row numbers of the sorted subquery",
      withExceptions = AssertionError.class)
  void passesJoinKeysBelowASetReturningSelectListOverSortedRows() {
    fetchesBoundedRows(
        "SELECT v.* FROM users u JOIN (SELECT id, array_agg(n) FROM (SELECT * FROM sales ORDER BY id) s, LATERAL (SELECT unnest(ARRAY[item, user_id]) n) l GROUP BY id) v ON v.id = u.id WHERE u.team = 7",
        Map.of("max_rows", "10000"));
  }

  @Test
  @ExpectedToFail(
      value = "no LIMIT moves below the row numbers of the sorted subquery",
      withExceptions = AssertionError.class)
  void passesALimitBelowASetReturningSelectListOverSortedRows() {
    fetchesBoundedRows(
        "SELECT id, array_agg(n) FROM (SELECT * FROM sales ORDER BY id) s, LATERAL (SELECT unnest(ARRAY[item, user_id]) n) l GROUP BY id ORDER BY id LIMIT 3",
        Map.of("max_rows", "10000"));
  }

  private static double estimateFetchedRows(String sql, Set<String> disabledRewrites) {
    return PlanFixtures.createPlanSpace(
            database, CATALOG, SessionSettings.createDefault("UTC"), sql, disabledRewrites)
        .choosePlan(
            PlanFixtures.createCostModel(1), ExecutionProgress.NOT_STARTED, new SplittableRandom(1))
        .stages()
        .stream()
        .filter(stage -> stage.site() instanceof Site.Server)
        .mapToDouble(stage -> stage.work().expected().rowCount())
        .sum();
  }
}
