package io.crosswind.server.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.rules.Normalizer;
import io.crosswind.planner.rules.QueryBinder;
import io.crosswind.server.analysis.AlgebraFixture.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each query and its printed algebra on one PostgreSQL, before and after the rules. The
 * properties {@code schemaFile} and {@code queryFile} select another corpus.
 */
class RoundTripTest {
  private static final Pattern FIRST_VERSION = Pattern.compile("^/\\* since (\\d+) \\*/");
  private static final Pattern FINAL_ORDER = Pattern.compile("ORDER BY [^()]*$");

  @Test
  void printedAlgebraGivesTheSameAnswers(@TempDir Path directory) throws IOException {
    List<String> differences = new ArrayList<>();
    int comparedCount = 0;
    try (var fixture = new AlgebraFixture(directory, readScript("schemaFile", "schema.sql"))) {
      int version = fixture.getMajorVersion();
      for (String sql : AlgebraFixture.splitStatements(readScript("queryFile", "queries.sql"))) {
        Matcher since = FIRST_VERSION.matcher(sql);
        if (since.find() && Integer.parseInt(since.group(1)) > version) {
          continue;
        }
        Outcome expected = fixture.executeQuery(sql, "public");
        // Whether a generated query fails may depend on its plan.
        if (expected.sqlState().isEmpty() || System.getProperty("queryFile") == null) {
          comparedCount++;
          findDifference(fixture, sql, expected).ifPresent(differences::add);
        }
      }
    }
    assertThat(comparedCount).isPositive();
    assertThat(String.join("\n\n", differences))
        .as("%d of %d differ", differences.size(), comparedCount)
        .isEmpty();
  }

  private static String readScript(String property, String resourceName) throws IOException {
    String path = System.getProperty(property);
    return path == null
        ? AlgebraFixture.readResource(resourceName)
        : Files.readString(Path.of(path));
  }

  private static Optional<String> findDifference(
      AlgebraFixture fixture, String sql, Outcome expected) {
    if (sql.startsWith("/* fails */") == expected.sqlState().isEmpty()) {
      return Optional.of(sql + "\nunexpected outcome at the reference: " + expected);
    }
    try {
      PlanningRequest request = fixture.createRequest(sql, Set.of());
      var allocator = new VariableAllocator(request.nextVariableId());
      for (Relation relation :
          List.of(
              QueryBinder.bindQuery(request, allocator),
              Normalizer.flatten(QueryBinder.bindQuery(request, allocator), allocator),
              Normalizer.normalize(request, allocator))) {
        String printedSql = fixture.printSql(relation);
        Outcome actual = fixture.executeQuery(printedSql, "pg_catalog");
        if (!actual.sqlState().equals(expected.sqlState())
            || !formatRows(actual, sql, relation).equals(formatRows(expected, sql, relation))) {
          return Optional.of(
              "%s\n%s\n%sexpected %.500s\nactual %.500s"
                  .formatted(sql, printedSql, Relations.formatTree(relation), expected, actual));
        }
      }
      return Optional.empty();
    } catch (RuntimeException failure) {
      return Optional.of(
          sql
              + "\n%.1500s"
                  .formatted(com.google.common.base.Throwables.getStackTraceAsString(failure)));
    }
  }

  /** A relation without columns prints a dummy one. */
  private static List<String> formatRows(Outcome outcome, String sql, Relation relation) {
    Stream<String> rows =
        outcome.rows().stream().map(row -> relation.columns().isEmpty() ? "" : row.toString());
    // A generated ORDER BY may leave ties.
    boolean isOrdered = System.getProperty("queryFile") == null && FINAL_ORDER.matcher(sql).find();
    return (isOrdered ? rows : rows.sorted()).toList();
  }
}
