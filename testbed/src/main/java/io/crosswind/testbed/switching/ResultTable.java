package io.crosswind.testbed.switching;

import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The runs of one layout, and whether each case met its limit. */
final class ResultTable {
  private static final double LIMIT_FACTOR = 1.3;
  private static final double LIMIT_SECONDS = 0.5;

  /** The column of a query that starts when the conditions or row counts are already known. */
  static final String KNOWN = "KNOWN";

  static final String UNDISTURBED = "UNDISTURBED";

  private static final List<String> COLUMNS =
      List.of(UNDISTURBED, Mode.ADAPTIVE.name(), KNOWN, Mode.STAY.name(), Mode.STATIC.name());

  private final Table<String, String, List<Run>> runs =
      Tables.newCustomTable(new LinkedHashMap<>(), LinkedHashMap::new);

  void addRun(String caseName, String column, Run run) {
    runs.row(caseName).computeIfAbsent(column, _ -> new ArrayList<>()).add(run);
  }

  /**
   * Prints medians. The limit is 1.3 times, plus 0.5 s, the faster of staying and knowing; or of
   * the undisturbed query if neither was run.
   */
  void printTable() {
    String format = "%-38s" + "%12s".repeat(COLUMNS.size()) + "%10s%10s%7s%n";
    System.out.printf(
        format,
        Stream.of(
                Stream.of("Seconds"), COLUMNS.stream(), Stream.of("switches", "repeated", "limit"))
            .flatMap(cells -> cells)
            .toArray());
    runs.rowMap().forEach((caseName, row) -> System.out.printf(format, formatRow(caseName, row)));
  }

  private static Object[] formatRow(String caseName, Map<String, List<Run>> row) {
    List<Object> cells = new ArrayList<>(List.of(caseName));
    for (String column : COLUMNS) {
      List<Run> columnRuns = row.get(column);
      cells.add(columnRuns == null ? "" : findMedian(columnRuns).formatTime());
    }
    List<Run> adaptiveRuns = row.get(Mode.ADAPTIVE.name());
    if (adaptiveRuns == null) {
      cells.addAll(List.of("", "", ""));
      return cells.toArray();
    }
    double bestSeconds =
        Stream.of(row.get(KNOWN), row.get(Mode.STAY.name()))
            .filter(Objects::nonNull)
            .mapToDouble(columnRuns -> findMedian(columnRuns).seconds())
            .min()
            .orElseGet(() -> findMedian(row.getOrDefault(UNDISTURBED, adaptiveRuns)).seconds());
    Run adaptive = findMedian(adaptiveRuns);
    cells.add(adaptive.switchCount());
    cells.add(adaptiveRuns.stream().mapToInt(Run::repeatedChunkCount).sum());
    cells.add(
        adaptive.isFinished() && adaptive.seconds() <= LIMIT_FACTOR * bestSeconds + LIMIT_SECONDS
            ? "met"
            : "missed");
    return cells.toArray();
  }

  private static Run findMedian(List<Run> runs) {
    return runs.stream()
        .sorted(Comparator.comparingDouble(Run::seconds))
        .toList()
        .get(runs.size() / 2);
  }
}
