package io.crosswind.server.analysis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.cardinality.RelationEstimator;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.rules.Normalizer;
import io.crosswind.planner.rules.RuleTrace;
import io.crosswind.planner.rules.RuleTrace.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the normal form of each query in {@code rules.plan} with the expected tree, and bounds
 * the size of the result for large queries. With {@code -DplanFile=PATH} it writes the actual
 * trees.
 *
 * <p>A case has a line {@code -- normalize} with the directives {@code expected_rule=NAME} for each
 * rule that must fire, and {@code unexpected_rule=NAME} for each that must not.
 */
class RulePlanTest {
  private static final String SEPARATOR = "\n----\n";
  private static final Pattern DIRECTIVE = Pattern.compile("\\b(un)?expected_rule=(\\w+)");
  private static AlgebraFixture fixture;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    fixture = new AlgebraFixture(directory, AlgebraFixture.readResource("schema.sql"));
  }

  @AfterAll
  static void stopServers() {
    fixture.close();
  }

  private static Relation normalize(String sql) {
    return normalize(sql, RuleTrace.NONE);
  }

  private static Relation normalize(String sql, RuleTrace trace) {
    PlanningRequest request = fixture.createRequest(sql, Set.of());
    return Normalizer.normalize(request, new VariableAllocator(request.nextVariableId()), trace);
  }

  @Test
  void queriesHaveTheExpectedNormalForm() throws IOException {
    String expected = AlgebraFixture.readResource("rules.plan");
    var actual = new StringJoiner("\n");
    for (String sql : listQueries(expected)) {
      actual.add(sql + SEPARATOR + Relations.formatTree(normalize(sql)));
    }
    String path = System.getProperty("planFile");
    if (path != null) {
      Files.writeString(Path.of(path), actual.toString());
    }
    assertThat(actual.toString()).isEqualTo(expected);
  }

  @Test
  void queriesFireTheExpectedRules() throws IOException {
    Set<String> appliedRules = new HashSet<>();
    Set<String> namedRules = new HashSet<>();
    var assertions = new SoftAssertions();
    for (String sql : listQueries(AlgebraFixture.readResource("rules.plan"))) {
      RuleTrace trace = RuleTrace.startRecording();
      normalize(sql, trace);
      trace.listSteps().forEach(step -> appliedRules.add(step.ruleName()));
      List<String> firedRules =
          trace.listSteps().stream().filter(Step::hasFired).map(Step::ruleName).distinct().toList();
      List<MatchResult> directives = DIRECTIVE.matcher(sql).results().toList();
      assertions.assertThat(directives).as("%s%nfired %s", sql, firedRules).isNotEmpty();
      for (MatchResult directive : directives) {
        namedRules.add(directive.group(2));
        if (directive.group(1) == null) {
          assertions.assertThat(firedRules).as(sql).contains(directive.group(2));
        } else {
          assertions.assertThat(firedRules).as(sql).doesNotContain(directive.group(2));
        }
      }
    }
    // A misspelled unexpected_rule would always hold.
    assertions.assertThat(appliedRules).containsAll(namedRules);
    assertions.assertAll();
  }

  private static List<String> listQueries(String planFile) {
    return Splitter.on("\n\n")
        .splitToStream(planFile)
        .map(testCase -> testCase.substring(0, testCase.indexOf(SEPARATOR.stripTrailing())))
        .toList();
  }

  @Test
  void printedTextGrowsLinearlyWithTheQuery() {
    List<String> queries =
        List.of(
            chainTables(
                30,
                "SELECT CASE WHEN id > 5 THEN id - 1 WHEN id < 0 THEN -id ELSE id END AS id FROM %s"),
            chainTables(
                30,
                "SELECT x.id FROM %1$s x JOIN %1$s y USING (id) WHERE x.id IN (1, 2, 3) AND y.id > 0"),
            chainTables(300, "SELECT id + 1 AS id FROM %s WHERE id > 0"),
            joinParts(300, " UNION ALL ", index -> "SELECT id FROM a WHERE k = " + index),
            "SELECT id FROM a WHERE (id, k) IN ("
                + joinParts(300, ", ", index -> "(" + index + ", 1)")
                + ")",
            "SELECT t0.id FROM a t0 "
                + joinParts(40, " ", "JOIN a t%d USING (id)"::formatted)
                + " WHERE id = 3");
    for (String sql : queries) {
      String printedSql = fixture.printSql(normalize(sql));
      assertThat(printedSql.length()).as("%.200s", sql).isLessThan(20 * sql.length());
      assertThat(fixture.executeQuery("EXPLAIN " + printedSql, "pg_catalog").message()).isEmpty();
    }
  }

  @Test
  void estimatesAChainOfSemiJoinsInQuadraticTime() {
    int levelCount = 20;
    String sql =
        chainTables(
                levelCount, "SELECT DISTINCT id FROM %s WHERE id IN (SELECT k FROM a WHERE id = 7)")
            .replace(" WHERE id = 3", "");
    var estimator = new RelationEstimator(fixture.createRequest(sql, Set.of()).catalog());

    estimator.estimateRows(normalize(sql));

    assertThat(estimator.getEstimateCount())
        .isBetween((long) levelCount, 10L * levelCount * levelCount);
  }

  /** Each WITH query is {@code format} with the name of the one before it. */
  private static String chainTables(int count, String format) {
    return "WITH w0 AS (SELECT id FROM a), %s SELECT id FROM w%d WHERE id = 3"
        .formatted(
            joinParts(
                count,
                ", ",
                index -> "w%d AS (%s)".formatted(index, format.formatted("w" + (index - 1)))),
            count);
  }

  private static String joinParts(int count, String separator, IntFunction<String> part) {
    return IntStream.rangeClosed(1, count).mapToObj(part).collect(joining(separator));
  }
}
