package io.crosswind.testbed.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.Parallel;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicContainer;
import org.junit.jupiter.api.DynamicNode;
import org.junit.jupiter.api.DynamicTest;

/**
 * Compares a node with one PostgreSQL on cases in which a rewrite or a printer can lose meaning.
 * {@code -Dcases=REGEX} runs only the files whose topic matches. A script may have these comments:
 *
 * <ul>
 *   <li>{@code -- many plans} adds random plans.
 *   <li>{@code -- ordered} also compares the order of the rows.
 *   <li>{@code -- refused} expects 0A000 for each query, which the reference must answer.
 *   <li>{@code -- collation conflict} lets the reference fail with 42P22.
 *   <li>{@code -- without retry} forbids a restart after an error, for each query that starts a
 *       line.
 * </ul>
 */
final class CaseComparison {
  private static final int CONNECTION_COUNT = 4;

  private static final List<PlanVariant> VARIANTS =
      List.of(
          PlanVariant.CHOSEN,
          PlanVariant.RANDOM,
          PlanVariant.RANDOM,
          PlanVariant.FORCED_SWITCHES,
          PlanVariant.FALLBACK);

  private CaseComparison() {}

  /** Returns the tests of all case files, on one fleet that is closed with the stream. */
  static Stream<DynamicNode> listTests(PostgresVersions versions) {
    assumeTrue(
        versions.isInstalled(), "PostgreSQL 18 is not installed; run 'scripts/setup --tests'");
    List<CaseFile> files = CaseFile.readFiles(CaseComparison::isSelected);
    Fleet fleet = CaseFleet.startFleet(versions, files);
    return Stream.concat(
            files.stream().map(file -> createContainer(fleet, file)),
            Stream.of(
                DynamicTest.dynamicTest(
                    "bound-parameters", () -> compareQueries(fleet, listParameterQueries())),
                DynamicTest.dynamicTest(
                    "hostile-strings", () -> compareQueries(fleet, HostileStrings.listQueries()))))
        .filter(node -> isSelected(node.getDisplayName()))
        .onClose(fleet::close);
  }

  private static boolean isSelected(String topic) {
    return topic.matches(System.getProperty("cases", ".*"));
  }

  private static DynamicNode createContainer(Fleet fleet, CaseFile file) {
    return DynamicContainer.dynamicContainer(
        file.topic(),
        file.scripts().stream()
            .map(script ->
                DynamicTest.dynamicTest(
                    script.lines().findFirst().orElseThrow(), () -> compareScript(fleet, script))));
  }

  private static List<String> listParameterQueries() {
    return Stream.of(
            "SELECT k + $'1' AS x, k + $'1' AS y, count(*) FROM people GROUP BY ROLLUP (1, 2)",
            "SELECT k + $'1' AS x, k + 1 AS y, count(*) FROM people, other GROUP BY CUBE (1, 2)",
            "SELECT count(*) FROM other JOIN people USING (id) WHERE $'now'::timestamptz = now()",
            "SELECT id FROM codes WHERE code = CAST($'us-east' AS char(2))",
            "SELECT count(*) FROM orders WHERE branch = $' +02 '::int",
            "SELECT count(*) FROM orders WHERE branch = ANY ($'{ 2 , NULL}'::int[])")
        .map(sql -> sql.replace("$", SettingsSession.PARAMETER_MARKER))
        .toList();
  }

  static void compareScript(Fleet fleet, String script) {
    if (script.contains("-- refused")) {
      checkRefusal(fleet, script);
      return;
    }
    Multiset<String> expected = runPsql(fleet.getReference().getAdminUrl(), script);
    boolean allowsConflict = script.contains("-- collation conflict");
    assertThat(expected)
        .as(script)
        .noneMatch(line ->
            line.contains("ERROR:  42") && !(allowsConflict && line.contains("ERROR:  42P22")));
    var choices = new Choices(script.hashCode());
    for (PlanVariant variant : listVariants(script)) {

      var settings = new StringBuilder("SET crosswind.notices = off;");
      variant
          .createSettings(choices)
          .forEach((name, value) -> settings.append(" SET %s = '%s';".formatted(name, value)));
      String url = fleet.getNodes().getFirst().getSqlUrl();
      Multiset<String> actual = runPsql(url, settings + script);
      assertThat(actual.equals(expected))
          .withFailMessage(
              "%s%n%s%nmissing lines %s, unexpected lines %s",
              settings,
              script,
              Iterables.limit(Multisets.difference(expected, actual), 6),
              Iterables.limit(Multisets.difference(actual, expected), 6))
          .isTrue();
      if (script.contains("-- without retry")) {
        String explained = script.replaceAll("(?m)^(SELECT|WITH) ", "EXPLAIN ANALYZE $0");
        assertThat(runPsql(url, settings + explained))
            .as("%s%n%s", settings, script)
            .filteredOn(line -> line.contains("restart after") || line.contains("ERROR:"))
            .isEmpty();
      }
    }
  }

  private static void checkRefusal(Fleet fleet, String script) {
    assertThat(runPsql(fleet.getReference().getAdminUrl(), script))
        .as(script)
        .noneMatch(line -> line.contains("ERROR:"));
    assertThat(
            runPsql(
                fleet.getNodes().getFirst().getSqlUrl(), "SET crosswind.notices = off;" + script))
        .as(script)
        .isNotEmpty()
        .allMatch(line -> line.endsWith("ERROR:  0A000"));
  }

  private static List<PlanVariant> listVariants(String script) {
    List<PlanVariant> variants = new ArrayList<>(VARIANTS);
    if (script.contains("-- many plans")) {
      variants.addAll(Collections.nCopies(25, PlanVariant.RANDOM));
      variants.addAll(Collections.nCopies(10, PlanVariant.SOME_REWRITES_OFF));
    }
    return variants;
  }

  /** Returns the lines of the results, with the SQLSTATE of each error. */
  private static Multiset<String> runPsql(String url, String script) {
    List<String> command =
        List.of(
            "timeout",
            "120",
            "psql",
            "--no-psqlrc",
            "--quiet",
            "--csv",
            "--set=VERBOSITY=sqlstate",
            url);
    Stream<String> lines = Commands.runCommand(command, script).lines();
    return HashMultiset.create(
        (script.contains("-- ordered")
                ? Streams.mapWithIndex(lines, (line, index) -> index + ": " + line)
                : lines)
            .toList());
  }

  private static void compareQueries(Fleet fleet, List<String> queries) {
    Queue<String> differences = new ConcurrentLinkedQueue<>();
    Parallel.runForEach(
        Lists.partition(queries, Math.ceilDiv(queries.size(), CONNECTION_COUNT)),
        part -> {
          try (var checker = new QueryChecker(fleet.getReference(), fleet.getNodes().getFirst())) {
            for (String sql : part) {
              var choices = new Choices(sql.hashCode());
              Map<String, String> planSettings = choices.pickItem(VARIANTS).createSettings(choices);
              checker
                  .findDifference(
                      sql, checker.executeOnReference(sql, Map.of()), Map.of(), planSettings)
                  .ifPresent(difference -> differences.add("\n" + difference.formatScript()));
            }
          } catch (SQLException failure) {
            throw new IllegalStateException(failure);
          }
        });
    assertThat(String.join("", differences)).isEmpty();
  }
}
