package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.analyst.Anchor.chooseAnchor;
import static io.crosswind.testbed.analyst.QueryDraft.formatTimestamp;
import static java.util.stream.Collectors.joining;

import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Queries that reach their tables through joins. */
final class JoinForms {
  private JoinForms() {}

  static String createInnerJoin(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    Anchor anchor = chooseAnchor(draft, path);
    if (draft.chooseBoolean(0.5)) {
      int index = draft.chooseIndex(1, path.getLastIndex());
      anchor =
          anchor.withPredicate(
              draft.chooseText(
                  path.formatAmount(index) + " > " + draft.drawAmount(),
                  path.formatCategory(index) + " <> " + draft.drawCategory(),
                  JoinPath.getAlias(index) + ".remark LIKE '%pending%'"));
    }
    return completeJoin(draft, path, anchor);
  }

  /** Joins the rest of {@code path} to {@code anchor}. */
  static String completeJoin(QueryDraft draft, JoinPath path, Anchor anchor) {
    return Output.chooseColumns(draft, path, 0)
        .chooseSelect(draft, anchor.formatBody(path.formatJoins("JOIN", 1)));
  }

  /** Lists the tables in reverse order, so that the anchor comes last. */
  static String createCommaJoin(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    Anchor anchor = chooseAnchor(draft, path);
    var tables = new StringBuilder();
    for (int index = path.getLastIndex(); index > 0; index--) {
      tables.append(path.formatTable(index)).append(", ");
      anchor = anchor.withPredicate(path.formatCondition(index));
    }
    return Output.chooseColumns(draft, path, 0)
        .chooseSelect(draft, "FROM " + tables + anchor.fromItem() + anchor.formatWhere());
  }

  /** Some paths use one column in two consecutive joins. */
  static String createUsingJoin(QueryDraft draft) {
    boolean repeatsColumn = draft.chooseBoolean(0.5);
    JoinPath path =
        draft.choosePath(candidate ->
            !repeatsColumn || candidate.getJoinColumn(1).equals(candidate.getJoinColumn(2)));
    String joins =
        IntStream.rangeClosed(1, path.getLastIndex())
            .mapToObj(index ->
                " JOIN %s USING (%s)".formatted(path.formatTable(index), path.getJoinColumn(index)))
            .collect(joining());
    return Output.chooseColumns(draft, path, 0)
        .chooseSelect(draft, chooseAnchor(draft, path).formatBody(joins));
  }

  static String createOuterJoin(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    Anchor anchor = chooseAnchor(draft, path);
    String body =
        draft.chooseText(
            anchor.formatBody(path.formatJoins("LEFT JOIN", 1)),
            anchor.formatBody(
                " LEFT JOIN (%s) ON %s".formatted(path.formatSuffix(1), path.formatCondition(1))),
            anchor
                .withPredicate(path.formatKey(path.getLastIndex()) + " IS NULL")
                .formatBody(path.formatJoins("LEFT JOIN", 1)),
            "FROM %s RIGHT JOIN %s ON %s%s%s"
                .formatted(
                    path.formatTable(1),
                    anchor.fromItem(),
                    path.formatCondition(1),
                    path.formatJoins("LEFT JOIN", 2),
                    anchor.formatWhere()));
    return Output.chooseColumns(draft, path, 0).chooseSelect(draft, body);
  }

  /** Filters the merged column of a full join. */
  static String createFullJoinLookup(QueryDraft draft) {
    JoinPath path =
        draft.choosePath(
            candidate -> candidate.getJoinColumn(1).equals(candidate.getEntity(0).columns().key()));
    Entity entity = path.getEntity(0);
    String column = path.getJoinColumn(1);
    String predicate =
        draft.chooseText(
            "= " + draft.drawKey(entity),
            "IN (%s)".formatted(draft.drawKeyLiterals(entity, "", "")));
    return Output.chooseColumns(draft, path, 2)
        .withKey("b.merged_key")
        .withAmount("b.difference")
        .chooseSelect(
            draft,
            "FROM (SELECT %s AS merged_key, %s AS next_key, %s - %s AS difference FROM %s FULL JOIN %s USING (%s) WHERE %s %s) b LEFT JOIN %s ON %s = b.next_key%s"
                .formatted(
                    column,
                    path.formatOuterColumn(2),
                    path.formatAmount(0),
                    path.formatAmount(1),
                    path.formatTable(0),
                    path.formatTable(1),
                    column,
                    column,
                    predicate,
                    path.formatTable(2),
                    path.formatInnerColumn(2),
                    path.formatJoins("LEFT JOIN", 3)));
  }

  /** Reconciles two selections, and looks up the keys of either. */
  static String createFullJoin(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String side = "(SELECT %s AS item, sum(%s) AS total %s GROUP BY 1)";
    String left =
        side.formatted(
            path.formatOuterColumn(1),
            path.formatAmount(0),
            chooseAnchor(draft, path).formatBody(""));
    String right =
        side.formatted(
            path.formatOuterColumn(1),
            path.formatAmount(0),
            chooseAnchor(draft, path).formatBody(""));
    return Output.chooseColumns(draft, path, 1)
        .withAmount("coalesce(x.total, 0) - coalesce(y.total, 0)")
        .chooseSelect(
            draft,
            "FROM %s x FULL JOIN %s y ON x.item = y.item JOIN %s ON %s = coalesce(x.item, y.item)%s"
                .formatted(
                    left,
                    right,
                    path.formatTable(1),
                    path.formatInnerColumn(1),
                    path.formatJoins("JOIN", 2)));
  }

  /** Matches a key of either of two joined tables, or either of two columns of one table. */
  static String createDisjunction(QueryDraft draft) {
    JoinPath path = draft.choosePath(candidate -> candidate.getEntity(1).isEvent());
    int index = draft.chooseIndex(0, 1);
    return completeJoin(
        draft,
        path,
        Anchor.filterTable(
            path,
            "(%s = %s OR %s IN (%s))"
                .formatted(
                    path.formatKey(0),
                    draft.drawKey(path.getEntity(0)),
                    path.formatKey(index),
                    draft.drawKeyLiterals(path.getEntity(index), "", ""))));
  }

  /** Finds the events around the times of a few other events. */
  static String createRangeJoin(QueryDraft draft) {
    JoinPath path = draft.chooseEventPath();
    Entity other = draft.chooseEventPath().getEntity(0);
    String time = "o." + other.columns().time();
    return completeJoin(
        draft,
        path,
        new Anchor(
                "(%s o JOIN %s ON %s BETWEEN %s - interval '10' minute AND %s + interval '10' minute)"
                    .formatted(other.name(), path.formatTable(0), path.formatTime(0), time, time),
                List.of())
            .withPredicate(
                "o.%s %s"
                    .formatted(
                        other.columns().key(),
                        draft.chooseText(
                            "= " + draft.drawKey(other),
                            "IN (%s, %s)".formatted(draft.drawKey(other), draft.drawKey(other))))));
  }

  /** Joins a calendar from generate_series to events by range. */
  static String createSeriesJoin(QueryDraft draft) {
    JoinPath path = draft.chooseEventPath();
    LocalDateTime start = draft.drawRow(path.getEntity(0)).time().truncatedTo(ChronoUnit.HOURS);
    boolean isLookup = draft.queryClass() == QueryClass.LOOKUP;
    String step = isLookup ? "interval '10' minute" : "interval '6' hour";
    return "SELECT bucket, count(%s) AS row_count, sum(%s) AS total FROM generate_series(%s, %s, %s) AS bucket %s (%s) ON %s >= bucket AND %s < bucket + %s GROUP BY 1 ORDER BY 1"
        .formatted(
            path.formatKey(0),
            path.formatAmount(path.getLastIndex()),
            formatTimestamp(start),
            formatTimestamp(isLookup ? start.plusMinutes(20) : start.plusHours(18)),
            step,
            draft.chooseText("JOIN", "LEFT JOIN"),
            path.formatSuffix(0),
            path.formatTime(0),
            path.formatTime(0),
            step);
  }

  /** Splits a pasted text into keys with a function in FROM. */
  static String createFunctionJoin(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    List<String> keys = draft.drawKeys(path.getEntity(0));
    String function =
        draft.chooseText(
            "regexp_split_to_table('%s', ',')".formatted(String.join(",", keys)),
            "unnest(string_to_array('%s', ' '))".formatted(String.join(" ", keys)),
            "jsonb_array_elements_text('[\"%s\"]')".formatted(String.join("\", \"", keys)));
    return completeJoin(
        draft,
        path,
        Anchor.joinList(
            path,
            function,
            "CAST(pasted.item AS %s)".formatted(draft.model().schema().keyType.getSqlName())));
  }

  /** Looks up the keys in an array column. */
  static String createArrayJoin(QueryDraft draft) {
    JoinPath holderPath =
        draft.choosePath(candidate -> candidate.getEntity(0).arrayColumn() != null);
    String holder =
        "(SELECT a.%s AS items %s) h"
            .formatted(
                Objects.requireNonNull(holderPath.getEntity(0).arrayColumn()),
                chooseAnchor(draft, holderPath).formatBody(""));
    JoinPath path = draft.choosePathFrom(draft.model().schema().getRootEvent());
    String fromItem =
        draft.chooseText(
            "(%s JOIN %s ON %s = ANY (h.items))"
                .formatted(holder, path.formatTable(0), path.formatKey(0)),
            "(%s CROSS JOIN unnest(h.items) AS u(item) JOIN %s ON %s = u.item)"
                .formatted(holder, path.formatTable(0), path.formatKey(0)));
    return completeJoin(draft, path, new Anchor(fromItem, List.of()));
  }
}
