package io.crosswind.testbed.switching;

import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The runs of one layout, and whether each case met its limit. */
final class ResultTable {
  private static final double LIMIT_FACTOR = 1.3;
  private static final double LIMIT_SECONDS = 0.5;
  private static final double MAX_LOSS_FACTOR = 1.5;

  /** The column of a query that starts when the conditions or row counts are already known. */
  static final String KNOWN = "KNOWN";

  /** The column of a query that is told of the event when it happens, and starts again then. */
  static final String RESTARTED = "RESTARTED";

  static final String UNDISTURBED = "UNDISTURBED";

  private static final List<String> COLUMNS =
      List.of(
          UNDISTURBED,
          Mode.ADAPTIVE.name(),
          KNOWN,
          RESTARTED,
          Mode.STAY.name(),
          Mode.STATIC.name());

  private final Table<String, String, List<Run>> runs =
      Tables.newCustomTable(new LinkedHashMap<>(), LinkedHashMap::new);

  void addRun(String caseName, String column, Run run) {
    runs.row(caseName).computeIfAbsent(column, _ -> new ArrayList<>()).add(run);
  }

  /**
   * Prints medians, and whether each case is within 1.3 times, plus 0.5 s, of the oracle: the
   * faster of staying and of the plan that is told of the event when it happens. The last column
   * applies the same limit to {@link #KNOWN}.
   */
  void printTable() {
    String format = "%-38s" + "%12s".repeat(COLUMNS.size()) + "%10s%10s%8s%8s%8s%n";
    System.out.printf(
        format,
        Stream.of(
                Stream.of("Seconds"),
                COLUMNS.stream(),
                Stream.of("switches", "repeated", "oracle", "limit", "known"))
            .flatMap(cells -> cells)
            .toArray());
    runs.rowMap().forEach((caseName, row) -> System.out.printf(format, formatRow(caseName, row)));
    formatGains().forEach(System.out::println);
  }

  /**
   * Returns each case's gain over static plans, and then the totals. An unfinished run counts as
   * its timeout.
   */
  List<String> formatGains() {
    List<String> lines = new ArrayList<>();
    double adaptiveTotal = 0;
    double staticTotal = 0;
    int lossCount = 0;
    for (var entry : runs.rowMap().entrySet()) {
      List<Run> adaptiveRuns = entry.getValue().get(Mode.ADAPTIVE.name());
      List<Run> staticRuns = entry.getValue().get(Mode.STATIC.name());
      if (adaptiveRuns != null && staticRuns != null) {
        double adaptiveSeconds = findMedian(adaptiveRuns).seconds();
        double staticSeconds = findMedian(staticRuns).seconds();
        adaptiveTotal += adaptiveSeconds;
        staticTotal += staticSeconds;
        lossCount += adaptiveSeconds > MAX_LOSS_FACTOR * staticSeconds + LIMIT_SECONDS ? 1 : 0;
        lines.add(
            String.format(
                Locale.ROOT, "%-38s gains %.2fx", entry.getKey(), staticSeconds / adaptiveSeconds));
      }
    }
    if (!lines.isEmpty()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%.0f%% of the static plans' total time; %d of %d cases over %.1f times their static time plus %.1f s",
              100 * adaptiveTotal / staticTotal,
              lossCount,
              lines.size(),
              MAX_LOSS_FACTOR,
              LIMIT_SECONDS));
    }
    return lines;
  }

  static Object[] formatRow(String caseName, Map<String, List<Run>> row) {
    List<Object> cells = new ArrayList<>(List.of(caseName));
    for (String column : COLUMNS) {
      List<Run> columnRuns = row.get(column);
      cells.add(columnRuns == null ? "" : findMedian(columnRuns).formatTime());
    }
    List<Run> adaptiveRuns = row.get(Mode.ADAPTIVE.name());
    if (adaptiveRuns == null) {
      cells.addAll(List.of("", "", "", "", ""));
      return cells.toArray();
    }
    Run adaptive = findMedian(adaptiveRuns);
    cells.add(adaptive.switchCount());
    cells.add(adaptiveRuns.stream().mapToInt(Run::repeatedChunkCount).sum());
    Optional<Run> oracle =
        Stream.of(row.getOrDefault(RESTARTED, row.get(KNOWN)), row.get(Mode.STAY.name()))
            .filter(Objects::nonNull)
            .map(ResultTable::findMedian)
            .min(Comparator.comparingDouble(Run::seconds));
    cells.add(oracle.map(Run::formatTime).orElse(""));
    cells.add(oracle.map(best -> formatVerdict(adaptive, best)).orElse(""));
    cells.add(
        Optional.ofNullable(row.get(KNOWN))
            .map(known -> formatVerdict(adaptive, findMedian(known)))
            .orElse(""));
    return cells.toArray();
  }

  private static String formatVerdict(Run adaptive, Run reference) {
    if (adaptive.isFinished() && !reference.isFinished()) {
      return "unknown";
    }
    return adaptive.isFinished()
            && adaptive.seconds() <= LIMIT_FACTOR * reference.seconds() + LIMIT_SECONDS
        ? "met"
        : "missed";
  }

  private static Run findMedian(List<Run> runs) {
    return runs.stream()
        .sorted(Comparator.comparingDouble(Run::seconds))
        .toList()
        .get(runs.size() / 2);
  }
}
