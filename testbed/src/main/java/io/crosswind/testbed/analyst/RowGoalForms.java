package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.analyst.QueryDraft.formatTimestamp;

import io.crosswind.testbed.analyst.RowModel.Row;
import java.util.List;

/** Queries without a selective predicate that need only a few rows of a join. */
final class RowGoalForms {
  private RowGoalForms() {}

  static String createTopN(QueryDraft draft) {
    JoinPath path = draft.chooseEventPath();
    return formatPage(draft, path, chooseCommonFilter(draft, path));
  }

  static String createKeysetPage(QueryDraft draft) {
    JoinPath path = draft.chooseEventPath();
    Row row = draft.drawRow(path.getEntity(0));
    String time = formatTimestamp(row.time());
    String predicate =
        draft.chooseText(
            path.formatTime(0) + " < " + time,
            "(%s, %s) < (%s, %s)"
                .formatted(
                    path.formatTime(0),
                    path.formatKey(0),
                    time,
                    draft.formatKeyLiteral(path.getEntity(0), row.ordinal())));
    return formatPage(draft, path, chooseCommonFilter(draft, path).withPredicate(predicate));
  }

  /** The sort keys determine every output column, so that the page has one correct content. */
  private static String formatPage(QueryDraft draft, JoinPath path, Anchor anchor) {
    int lastIndex = path.getLastIndex();
    return "SELECT %s AS event_time, %s AS id, %s AS item, %s AS amount %s ORDER BY 1 DESC, 2 DESC, 3 LIMIT %s"
        .formatted(
            path.formatTime(0),
            path.formatKey(0),
            path.formatKey(lastIndex),
            path.formatAmount(lastIndex),
            anchor.formatBody(path.formatJoins(draft.chooseText("JOIN", "JOIN", "LEFT JOIN"), 1)),
            draft.chooseText("10", "20", "50"));
  }

  /** Counts the rows of a preview, because any ten rows would be correct. */
  static String createLimit(QueryDraft draft) {
    JoinPath path = draft.chooseEventPath();
    return "SELECT count(t.id) AS row_count, count(t.category) AS category_count FROM (SELECT %s %s LIMIT %s) t"
        .formatted(
            Output.chooseColumns(draft, path, 0).formatColumns(),
            chooseCommonFilter(draft, path).formatBody(path.formatJoins("JOIN", 1)),
            draft.chooseText("10", "100"));
  }

  static String createExistenceTest(QueryDraft draft) {
    JoinPath path = draft.chooseEventPath();
    return "SELECT EXISTS (SELECT 1 %s) AS has_rows"
        .formatted(chooseCommonFilter(draft, path).formatBody(path.formatJoins("JOIN", 1)));
  }

  /** Starts from the last hour of a table, whose end a subquery finds. */
  static String createLatestRows(QueryDraft draft) {
    JoinPath path = draft.chooseEventPath();
    Entity entity = path.getEntity(0);
    String predicate =
        "%s >= (SELECT max(%s) FROM %s) - interval '1' hour"
            .formatted(path.formatTime(0), entity.columns().time(), entity.name());
    return JoinForms.completeJoin(draft, path, Anchor.filterTable(path, predicate));
  }

  private static Anchor chooseCommonFilter(QueryDraft draft, JoinPath path) {
    int index = draft.chooseIndex(0, path.getLastIndex());
    return draft.chooseElement(
        List.of(
            new Anchor(path.formatTable(0), List.of()),
            Anchor.filterTable(path, path.formatCategory(index) + " = " + draft.drawCategory()),
            Anchor.filterTable(path, path.formatAmount(index) + " > " + draft.drawAmount())));
  }
}
