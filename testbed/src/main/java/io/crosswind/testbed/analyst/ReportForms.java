package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.analyst.Anchor.chooseAnchor;

/** Queries whose aggregates or windows need more than sums of partial results. */
final class ReportForms {
  /** A whole-table report joins three tables; longer paths take minutes on one PostgreSQL. */
  private static final int WHOLE_TABLE_LAST_INDEX = 2;

  private ReportForms() {}

  static String createTotals(QueryDraft draft) {
    JoinPath path = choosePath(draft);
    return "SELECT %s AS first_category, %s AS last_category, count(*) AS row_count, sum(%s) AS total %s GROUP BY %s ORDER BY 1, 2"
        .formatted(
            path.formatCategory(0),
            path.formatCategory(path.getLastIndex()),
            path.formatAmount(1),
            chooseBody(draft, path),
            draft.chooseText(
                "1, 2",
                "1, 2 HAVING count(*) > 1",
                "ROLLUP (%s, %s)"
                    .formatted(path.formatCategory(0), path.formatCategory(path.getLastIndex()))));
  }

  static String createDistinctCounts(QueryDraft draft) {
    JoinPath path = choosePath(draft);
    return "SELECT %s AS category, count(DISTINCT %s) AS first_count, count(DISTINCT %s) AS last_count %s GROUP BY 1 ORDER BY 1"
        .formatted(
            path.formatCategory(draft.chooseIndex(0, 2)),
            path.formatKey(0),
            path.formatKey(path.getLastIndex()),
            chooseBody(draft, path));
  }

  static String createPercentile(QueryDraft draft) {
    JoinPath path = choosePath(draft);
    Output output = Output.chooseColumns(draft, path, 0);
    return "SELECT %s AS category, %s(0.9) WITHIN GROUP (ORDER BY %s) AS percentile %s GROUP BY 1 ORDER BY 1"
        .formatted(
            output.category(),
            draft.chooseText("percentile_disc", "percentile_cont"),
            output.amount(),
            chooseBody(draft, path));
  }

  /** Averages an interval between two tables' times, and computes a standard deviation. */
  static String createDurations(QueryDraft draft) {
    JoinPath path = choosePath(draft);
    return "SELECT %s AS category, avg(%s - %s) AS mean_delay, round(stddev(%s), 2) AS deviation %s GROUP BY 1 ORDER BY 1"
        .formatted(
            path.formatCategory(path.getLastIndex()),
            path.formatTime(1),
            path.formatTime(0),
            path.formatAmount(draft.chooseIndex(0, 2)),
            chooseBody(draft, path));
  }

  /** Each window's order makes rows that it does not distinguish equal in the result. */
  static String createWindow(QueryDraft draft) {
    JoinPath path = choosePath(draft);
    Output output = Output.chooseColumns(draft, path, 0);
    String partition = draft.chooseText(path.formatKey(0), path.formatKey(1), output.category());
    String order =
        String.join(", ", output.time(), output.key(), output.amount(), output.category());
    String window =
        draft.chooseText(
            "sum(%s) OVER (PARTITION BY %s ORDER BY %s)"
                .formatted(output.amount(), partition, order),
            "%s - lag(%s) OVER (PARTITION BY %s ORDER BY %s)"
                .formatted(output.amount(), output.amount(), partition, order),
            "%s * rank() OVER (PARTITION BY %s ORDER BY %s DESC)"
                .formatted(output.amount(), partition, output.amount()));
    return Output.OF_SUBQUERY.chooseSelect(
        draft,
        "FROM (SELECT %s %s) t"
            .formatted(output.withAmount(window).formatColumns(), chooseBody(draft, path)));
  }

  /** Runs a window whose partitions each lie in one source. */
  static String createPartitionWindow(QueryDraft draft) {
    JoinPath path =
        draft.choosePath(candidate ->
            candidate.getEntity(0).location().isPartitioned()
                && !candidate.getJoinColumn(1).equals(candidate.getEntity(0).columns().key()));
    String amount = path.formatAmount(0);
    String window =
        "%s - lag(%s) OVER (PARTITION BY a.%s, %s ORDER BY %s, %s)"
            .formatted(
                amount,
                amount,
                draft.model().schema().partitionColumn,
                path.formatOuterColumn(1),
                path.formatTime(0),
                path.formatKey(0));
    return "SELECT t.category, count(t.amount) AS row_count, max(t.amount) AS largest_change FROM (SELECT %s %s) t GROUP BY 1 ORDER BY 1"
        .formatted(
            Output.ofTable(path, 0).withAmount(window).formatColumns(),
            chooseAnchor(draft, path).formatBody(""));
  }

  /** Counts the rows of two whole tables that have no match in the other. */
  static String createReconciliation(QueryDraft draft) {
    JoinPath path =
        draft.choosePath(candidate ->
            candidate.getEntity(1).isEvent()
                && candidate.getEntity(0).location() != candidate.getEntity(1).location());
    return "SELECT %s IS NULL AS lacks_first, %s IS NULL AS lacks_second, count(*) AS row_count, sum(coalesce(%s, 0) - coalesce(%s, 0)) AS difference FROM %s FULL JOIN %s ON %s GROUP BY 1, 2 ORDER BY 1, 2"
        .formatted(
            path.formatKey(0),
            path.formatKey(1),
            path.formatAmount(0),
            path.formatAmount(1),
            path.formatTable(0),
            path.formatTable(1),
            path.formatCondition(1));
  }

  /** Joins two partitioned tables without naming the partition column. */
  static String createPartitionedJoin(QueryDraft draft) {
    JoinPath path =
        draft.choosePath(candidate ->
            candidate.getEntity(0).location().isPartitioned()
                && candidate.getEntity(1).location().isPartitioned());
    return "SELECT date_trunc('month', %s) AS event_month, count(*) AS row_count, sum(%s) AS total %s GROUP BY 1 ORDER BY 1"
        .formatted(
            path.formatTime(0),
            path.formatAmount(1),
            chooseAnchor(draft, path)
                .formatBody(
                    " JOIN %s ON %s".formatted(path.formatTable(1), path.formatCondition(1))));
  }

  private static JoinPath choosePath(QueryDraft draft) {
    return draft.choosePath(path ->
        draft.queryClass() != QueryClass.WHOLE_TABLE
            || path.getLastIndex() == WHOLE_TABLE_LAST_INDEX);
  }

  private static String chooseBody(QueryDraft draft, JoinPath path) {
    return chooseAnchor(draft, path).formatBody(path.formatJoins("JOIN", 1));
  }
}
