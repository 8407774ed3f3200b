package io.crosswind.server.execution.explain;

import com.google.common.base.Ascii;
import io.crosswind.planner.physical.UnpushedCondition;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.query.StageReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Formats what an administrator could change at the sources to make a query faster. */
public final class SourceAdvice {
  private static final int MAX_LISTED_SOURCE_COUNT = 3;
  private static final int MAX_PLAN_LINE_LENGTH = 500;
  private static final double MIN_INDEXED_ROW_COUNT = 10_000;
  private static final double MAX_INDEXED_FRACTION = 0.02;
  private static final String NAME = "(\"(?:[^\"]|\"\")+\"|[\\w$]+)";

  /** The groups are the table, the expected rows and the filter. */
  private static final Pattern FILTERED_SCAN =
      Pattern.compile(
          "Seq Scan on (?:\\S+\\.)?" + NAME + ".*\\(cost=\\S+ rows=(\\d+) .*\\n *Filter: (.*)");

  /** The groups are a bare or relabelled column, and an operator of B-trees. */
  private static final Pattern COMPARISON =
      Pattern.compile("(?:^|AND )\\(+(?:" + NAME + "|\\(" + NAME + "\\)::text) (=|[<>]=?) ");

  private SourceAdvice() {}

  public static List<String> formatConditions(List<UnpushedCondition> conditions) {
    return conditions.stream()
        .map(condition ->
            "Not pushed down to %s: a condition on %s (%s)%s, because %s"
                .formatted(
                    formatSources(condition.sources()),
                    condition.table().name(),
                    String.join(", ", condition.columnNames()),
                    condition.routineNames().isEmpty()
                        ? ""
                        : " with " + String.join(", ", condition.routineNames()),
                    condition.reason()))
        .toList();
  }

  /** {@code tables} are those of the query at the source that has made {@code planLines}. */
  public static List<String> formatSourcePlan(
      StageReport stage, List<String> planLines, List<SourceTable> tables) {
    List<String> lines = new ArrayList<>();
    if (!planLines.isEmpty()) {
      lines.add("Plan of the slowest statement, %d, on %s:".formatted(stage.id(), stage.site()));
      planLines.forEach(
          line -> lines.add("    " + Ascii.truncate(line, MAX_PLAN_LINE_LENGTH, "...")));
    }
    FILTERED_SCAN
        .matcher(String.join("\n", planLines))
        .results()
        .flatMap(scan ->
            tables.stream()
                .filter(table -> table.name().name().equals(unquoteName(scan.group(1))))
                .flatMap(table ->
                    adviseIndex(table, Double.parseDouble(scan.group(2)), scan.group(3)).stream()))
        .distinct()
        .forEach(lines::add);
    return lines;
  }

  /** The index has the columns of the equalities, followed by that of the first range. */
  private static Optional<String> adviseIndex(SourceTable table, double rowCount, String filter) {
    String operators = filter.replaceAll("'[^']*'", "''");
    if (!table.isHeap()
        || table.rowCount() < MIN_INDEXED_ROW_COUNT
        || rowCount > MAX_INDEXED_FRACTION * table.rowCount()
        || operators.contains(" OR ")) {
      return Optional.empty();
    }
    List<MatchResult> comparisons = COMPARISON.matcher(operators).results().toList();
    List<String> columns =
        Stream.concat(
                comparisons.stream().filter(comparison -> comparison.group(3).equals("=")),
                comparisons.stream()
                    .filter(comparison -> !comparison.group(3).equals("="))
                    .limit(1))
            .map(comparison -> Objects.requireNonNullElse(comparison.group(1), comparison.group(2)))
            .distinct()
            .toList();
    if (columns.isEmpty()
        || table.indexes().stream()
            .anyMatch(
                index -> index.columns().getFirst().equals(unquoteName(columns.getFirst())))) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "Missing index at %s, which reads %.0f rows to keep about %.0f: CREATE INDEX CONCURRENTLY ON %s (%s);",
            table.source(),
            table.rowCount(),
            rowCount,
            SqlText.quoteTableName(table.name()),
            String.join(", ", columns)));
  }

  private static String unquoteName(String name) {
    return name.startsWith("\"")
        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
        : name;
  }

  private static String formatSources(List<String> sources) {
    int otherCount = sources.size() - MAX_LISTED_SOURCE_COUNT;
    return otherCount <= 0
        ? String.join(", ", sources)
        : "%s and %d more"
            .formatted(String.join(", ", sources.subList(0, MAX_LISTED_SOURCE_COUNT)), otherCount);
  }
}
