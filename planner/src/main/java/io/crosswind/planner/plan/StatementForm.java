package io.crosswind.planner.plan;

import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.Stream;

/**
 * The ways in which a server can run one statement. All yield the same rows: they differ only in
 * the division into chunks, and in the settings that steer the server's planner. Each form but
 * {@link #PLANNED} is undivided, and ends with a comment that gives its stage another ID.
 */
public enum StatementForm {
  PLANNED("as planned"),

  /** Pays if each chunk repeats a read or a hash table. */
  UNDIVIDED("undivided"),

  /** Pays if the server scans a table that the plan expects it to search. */
  INDEXED("without sequential scans"),

  /** Pays if the server would choose better than the plan's hints. */
  UNHINTED("without plan hints"),

  /** Pays if an index search or a nested loop visits far more rows than expected. */
  SCANNED("with scans and hash joins");

  /** The rows on a page, for a scan whose table's size is known only in pages. */
  private static final double TYPICAL_PAGE_ROW_COUNT = 70;

  private static final double MAX_ORDERED_PAGE_COUNT = 100;

  private static final double MIN_CHECKED_SECONDS = 0.25;
  private static final double MIN_CHECKED_ROUND_TRIP_COUNT = 20;
  private static final long MAX_CHECKED_INPUT_BYTE_COUNT = 128 * 1024;

  private final String description;
  private final String comment = " /* form=" + name().toLowerCase(Locale.ROOT) + " */";

  StatementForm(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /**
   * Returns whether the gateway asks for the plan of a statement that only searches indexes, and so
   * rules out a scan. A race replaces a shorter statement within twice its time plus 1 s, and more
   * keys take long to send and to plan twice.
   */
  public static boolean isWorthPlanCheck(
      List<PageReads> pageReads, double idleSeconds, double roundTripSeconds, long inputByteCount) {
    return idleSeconds
            >= Math.max(MIN_CHECKED_SECONDS, MIN_CHECKED_ROUND_TRIP_COUNT * roundTripSeconds)
        && inputByteCount <= MAX_CHECKED_INPUT_BYTE_COUNT
        && pageReads.stream()
            .allMatch(reads ->
                reads.access() == PageReads.Access.INDEX
                    && reads.indexUse() == PageReads.IndexUse.UNSPECIFIED);
  }

  /** Returns the form of a stage at a server. */
  public static StatementForm classifyStage(Stage stage) {
    String sql = getStatement(stage).sql();
    return Stream.of(values())
        .filter(each -> sql.endsWith(each.comment))
        .findFirst()
        .orElse(PLANNED);
  }

  /** Returns the text that all forms of a stage at a server have in common. */
  public static String getPlannedSql(Stage stage) {
    String sql = getStatement(stage).sql();
    StatementForm form = classifyStage(stage);
    return form == PLANNED ? sql : sql.substring(0, sql.length() - form.comment.length());
  }

  /** Returns whether the server may run {@code planned} differently in this form. */
  public boolean appliesTo(Stage planned) {
    List<PageReads> pageReads = planned.work().expected().pageReads();
    boolean hasSearch =
        pageReads.stream().anyMatch(each -> each.access() == PageReads.Access.INDEX);
    boolean hasHints =
        pageReads.stream().anyMatch(each -> each.indexUse() != PageReads.IndexUse.UNSPECIFIED);
    return switch (this) {
      case PLANNED -> true;
      case UNDIVIDED ->
          getStatement(planned).chunking() != null
              && (pageReads.size() > 1 || !planned.inputs().isEmpty());
      case INDEXED -> hasSearch && !hasHints;
      case UNHINTED -> hasHints && (hasSearch || pageReads.size() > 1);
      case SCANNED -> hasSearch || pageReads.size() > 1;
    };
  }

  /**
   * Returns {@code planned} in this form, for {@link Plan#mapStages}.
   *
   * @param scanSeconds gives the CPU time of a scan from its rows and pages
   */
  public Stage applyTo(Stage planned, DoubleBinaryOperator scanSeconds) {
    if (this == PLANNED) {
      return planned;
    }
    Operation.SourceSql statement = getStatement(planned);
    Operation.Chunking chunking = statement.chunking();
    Work work = planned.work().expected();
    double cpuSeconds = work.cpuSeconds();
    for (PageReads reads : work.pageReads()) {
      if (this == SCANNED && reads.access() == PageReads.Access.INDEX) {
        double pageCount = (double) reads.tablePageCount();
        cpuSeconds += scanSeconds.applyAsDouble(TYPICAL_PAGE_ROW_COUNT * pageCount, pageCount);
      }
    }
    return planned
        .withOperation(
            new Operation.SourceSql(
                statement.sql() + comment,
                statement.tables(),
                this == SCANNED ? -1 : statement.splittableInput(),
                chunking == null
                    ? null
                    : new Operation.Chunking(
                        chunking.table(),
                        chunking.pageCount(),
                        1,
                        List.of(),
                        chunking.partitionSql()),
                null,
                statement.isRepeatable(),
                null))
        .withWork(
            new WorkEstimate(
                planned.work().logicalKey(),
                new Work(
                    work.rowCount(),
                    work.byteCount(),
                    cpuSeconds,
                    work.pageReads().stream().map(this::convertReads).toList()),
                planned.work().logDeviation()));
  }

  private PageReads convertReads(PageReads reads) {
    PageReads.Access access =
        reads.access() == PageReads.Access.INDEX ? reads.access() : PageReads.Access.SCAN;
    return switch (this) {
      case PLANNED, UNDIVIDED -> reads.withAccess(access, reads.indexUse());
      // A server that may not scan can read all of another index, for its order. Only a few pages
      // may be the first rows of an order, which a bitmap scan cannot supply.
      case INDEXED ->
          reads.withAccess(
              access,
              access == PageReads.Access.INDEX
                      && reads.sequentialPageCount() + reads.randomPageCount()
                          > MAX_ORDERED_PAGE_COUNT
                  ? PageReads.IndexUse.SEARCH
                  : PageReads.IndexUse.FIRST_ROWS);
      case UNHINTED -> reads.withAccess(access, PageReads.IndexUse.UNSPECIFIED);
      case SCANNED ->
          new PageReads(
              reads.table(),
              reads.tablePageCount(),
              PageReads.Access.SCAN,
              (double) reads.tablePageCount(),
              0,
              PageReads.IndexUse.REJECTED);
    };
  }

  private static Operation.SourceSql getStatement(Stage stage) {
    return (Operation.SourceSql) stage.operation();
  }
}
