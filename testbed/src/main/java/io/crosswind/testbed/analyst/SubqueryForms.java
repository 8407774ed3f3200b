package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.analyst.Anchor.chooseAnchor;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Queries that reach their tables through subqueries and common table expressions. */
final class SubqueryForms {
  private SubqueryForms() {}

  /** Nests one subquery for each table, with the anchor innermost. */
  static String createInSubquery(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String body = chooseAnchor(draft, path).formatBody("");
    // PostgreSQL searches an array linearly unless it uses an index, so only lookups build one.
    boolean usesArrays = draft.queryClass() == QueryClass.LOOKUP && draft.chooseBoolean(0.3);
    for (int index = 1; index <= path.getLastIndex(); index++) {
      String subquery = "(SELECT %s %s)".formatted(path.formatOuterColumn(index), body);
      body =
          "FROM %s WHERE %s %s"
              .formatted(
                  path.formatTable(index),
                  path.formatInnerColumn(index),
                  usesArrays ? "= ANY (ARRAY" + subquery + ")" : "IN " + subquery);
    }
    return Output.ofTable(path, path.getLastIndex()).chooseSelect(draft, body);
  }

  static String createExists(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String subquery =
        "EXISTS (SELECT 1 FROM %s WHERE %s AND %s > %d)"
            .formatted(
                path.formatSuffix(1),
                path.formatCondition(1),
                path.formatAmount(path.getLastIndex()),
                draft.drawAmount());
    String predicate =
        draft.chooseText(
            subquery,
            "NOT " + subquery,
            "(%s = %s OR %s)".formatted(path.formatCategory(0), draft.drawCategory(), subquery));
    return Output.ofTable(path, 0)
        .chooseSelect(draft, chooseAnchor(draft, path).withPredicate(predicate).formatBody(""));
  }

  /** Compares each row with a correlated subquery, through ALL, ANY, NOT IN or an aggregate. */
  static String createQuantifiedComparison(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String body = "FROM %s WHERE %s".formatted(path.formatSuffix(1), path.formatCondition(1));
    int lastIndex = path.getLastIndex();
    String predicate =
        draft.chooseText(
            "%s %s (SELECT %s %s)"
                .formatted(
                    path.formatAmount(0),
                    draft.chooseText("> ALL", "< ANY"),
                    path.formatAmount(lastIndex),
                    body),
            "%s NOT IN (SELECT %s %s)"
                .formatted(path.formatCategory(0), path.formatCategory(lastIndex), body),
            "%s > (SELECT min(%s) %s)"
                .formatted(path.formatAmount(0), path.formatAmount(lastIndex), body));
    return Output.ofTable(path, 0)
        .chooseSelect(draft, chooseAnchor(draft, path).withPredicate(predicate).formatBody(""));
  }

  static String createScalarSubquery(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    int lastIndex = path.getLastIndex();
    String body = "FROM %s WHERE %s".formatted(path.formatSuffix(1), path.formatCondition(1));
    String amount =
        draft.chooseText(
            "(SELECT sum(%s) %s)".formatted(path.formatAmount(lastIndex), body),
            "(SELECT %s %s ORDER BY %s DESC, %s LIMIT 1)"
                .formatted(
                    path.formatAmount(lastIndex),
                    body,
                    path.formatTime(lastIndex),
                    path.formatKey(lastIndex)));
    String time =
        "(SELECT max(%s) FROM %s WHERE %s)"
            .formatted(path.formatTime(1), path.formatTable(1), path.formatCondition(1));
    String columns =
        new Output(path.formatKey(0), path.formatCategory(0), amount, time).formatColumns();
    return Output.OF_SUBQUERY.chooseSelect(
        draft,
        "FROM (SELECT %s %s) t".formatted(columns, chooseAnchor(draft, path).formatBody("")));
  }

  /** Takes the latest rows for each anchor row, and joins on from them. */
  static String createLateralTopN(QueryDraft draft) {
    JoinPath path = draft.choosePath(candidate -> candidate.getEntity(1).isEvent());
    String joinType = draft.chooseText("JOIN", "LEFT JOIN");
    String joins =
        " %s LATERAL (SELECT * FROM %s WHERE %s ORDER BY %s DESC, %s LIMIT %d) b ON true%s"
            .formatted(
                joinType,
                path.formatTable(1),
                path.formatCondition(1),
                path.formatTime(1),
                path.formatKey(1),
                draft.chooseIndex(1, 3),
                path.formatJoins(joinType, 2));
    return Output.chooseColumns(draft, path, 0)
        .chooseSelect(draft, chooseAnchor(draft, path).formatBody(joins));
  }

  static String createLateralAggregate(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    int lastIndex = path.getLastIndex();
    String joins =
        " CROSS JOIN LATERAL (SELECT sum(%s) AS total, max(%s) AS latest FROM %s WHERE %s%s) s"
            .formatted(
                path.formatAmount(lastIndex),
                path.formatTime(lastIndex),
                path.formatSuffix(1),
                path.formatCondition(1),
                draft.chooseText(
                    "", " AND %s < %s".formatted(path.formatAmount(1), path.formatAmount(0))));
    return new Output(path.formatKey(0), path.formatCategory(0), "s.total", "s.latest")
        .chooseSelect(draft, chooseAnchor(draft, path).formatBody(joins));
  }

  /** Has one common table expression for each table, each reading the one before it. */
  static String createChainedCte(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String keyword = draft.chooseText("AS", "AS", "AS MATERIALIZED");
    var steps = new ArrayList<String>();
    String body = chooseAnchor(draft, path).formatBody("");
    for (int index = 1; index <= path.getLastIndex(); index++) {
      steps.add(
          "step%d %s (SELECT %s AS item, sum(%s) AS total %s GROUP BY 1)"
              .formatted(
                  index,
                  keyword,
                  path.formatOuterColumn(index),
                  path.formatAmount(index - 1),
                  body));
      body =
          "FROM step%d s JOIN %s ON %s = s.item"
              .formatted(index, path.formatTable(index), path.formatInnerColumn(index));
    }
    return "WITH %s %s"
        .formatted(
            String.join(", ", steps),
            Output.ofTable(path, path.getLastIndex())
                .withAmount("s.total")
                .chooseSelect(draft, body));
  }

  /** Reads one common table expression twice. */
  static String createSharedCte(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String amount = path.getEntity(0).columns().amount();
    Anchor reader =
        new Anchor(
            "selected a",
            List.of(
                "%s >= (SELECT avg(%s) FROM selected)".formatted(path.formatAmount(0), amount)));
    return "WITH selected AS (SELECT a.* %s) %s"
        .formatted(
            chooseAnchor(draft, path).formatBody(""), JoinForms.completeJoin(draft, path, reader));
  }

  /** Follows a self-reference in either direction, and joins on from the rows found. */
  static String createRecursion(QueryDraft draft) {
    JoinPath path =
        draft.choosePath(candidate -> candidate.getEntity(0).selfReferenceColumn() != null);
    Entity entity = path.getEntity(0);
    String key = entity.columns().key();
    String link = Objects.requireNonNull(entity.selfReferenceColumn());
    return ("WITH RECURSIVE walk(item, link, depth) AS (SELECT %s, %s, 1 FROM %s WHERE %s = %s"
            + " UNION ALL SELECT n.%s, n.%s, w.depth + 1 FROM walk w JOIN %s n ON %s WHERE w.depth < 5) %s")
        .formatted(
            key,
            link,
            entity.name(),
            key,
            draft.drawKey(entity),
            key,
            link,
            entity.name(),
            draft.chooseText("n.%s = w.link".formatted(key), "n.%s = w.item".formatted(link)),
            JoinForms.completeJoin(draft, path, Anchor.joinList(path, "walk", "pasted.item")));
  }

  /** Starts from a subquery with a volatile column whose value does not change the answer. */
  static String createVolatileSubquery(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String fromItem =
        "(SELECT a.*, random() AS sample %s) a".formatted(chooseAnchor(draft, path).formatBody(""));
    return JoinForms.completeJoin(draft, path, new Anchor(fromItem, List.of("a.sample < 2")));
  }

  /** Joins the anchor to a grouped or ranked view of a whole table. */
  static String createViewJoin(QueryDraft draft) {
    JoinPath path = draft.choosePath(candidate -> candidate.getEntity(1).isEvent());
    String column = path.formatInnerColumn(1);
    String order = path.formatTime(1) + " DESC, " + path.formatKey(1);
    String joins =
        draft.chooseText(
            " JOIN (SELECT b.*, row_number() OVER (PARTITION BY %s ORDER BY %s) AS recency FROM %s) b ON %s AND b.recency = 1"
                .formatted(column, order, path.formatTable(1), path.formatCondition(1)),
            " JOIN (SELECT DISTINCT ON (%s) * FROM %s ORDER BY %s, %s) b ON %s"
                .formatted(column, path.formatTable(1), column, order, path.formatCondition(1)),
            " JOIN (SELECT %s AS item, max(%s) AS latest FROM %s GROUP BY 1) g ON g.item = %s JOIN %s ON %s AND %s = g.latest"
                .formatted(
                    column,
                    path.formatTime(1),
                    path.formatTable(1),
                    path.formatOuterColumn(1),
                    path.formatTable(1),
                    path.formatCondition(1),
                    path.formatTime(1)));
    return Output.chooseColumns(draft, path, 0)
        .chooseSelect(
            draft, chooseAnchor(draft, path).formatBody(joins + path.formatJoins("JOIN", 2)));
  }

  /** Combines the anchor's keys with other keys, and looks the result up. */
  static String createSetOperation(QueryDraft draft) {
    JoinPath path = draft.choosePath();
    String select = "SELECT " + path.formatOuterColumn(1) + " ";
    String left = select + chooseAnchor(draft, path).formatBody("");
    String right =
        draft.chooseText(
            draft.chooseText("UNION ", "UNION ALL ", "EXCEPT ")
                + select
                + chooseAnchor(draft, path).formatBody(""),
            "%s SELECT %s FROM %s WHERE %s > %d"
                .formatted(
                    draft.chooseText("INTERSECT", "EXCEPT"),
                    path.formatInnerColumn(1),
                    path.formatTable(1),
                    path.formatAmount(1),
                    draft.drawAmount()));
    return Output.chooseColumns(draft, path, 1)
        .chooseSelect(
            draft,
            "FROM (%s %s) AS s(item) JOIN %s ON %s = s.item%s"
                .formatted(
                    left,
                    right,
                    path.formatTable(1),
                    path.formatInnerColumn(1),
                    path.formatJoins("JOIN", 2)));
  }

  /** Joins the anchor to the UNION ALL of two tables that have its key. */
  static String createUnionJoin(QueryDraft draft) {
    JoinPath path =
        draft.choosePath(
            candidate -> candidate.getJoinColumn(1).equals(candidate.getJoinColumn(2)));
    String branch = "SELECT %s FROM %s";
    String joins =
        " JOIN (%s UNION ALL %s) t ON t.id = %s"
            .formatted(
                branch.formatted(
                    Output.ofTable(path, 1).withKey(path.formatInnerColumn(1)).formatColumns(),
                    path.formatTable(1)),
                branch.formatted(
                    Output.ofTable(path, 2).withKey(path.formatInnerColumn(2)).formatColumns(),
                    path.formatTable(2)),
                path.formatOuterColumn(1));
    return Output.OF_SUBQUERY.chooseSelect(draft, chooseAnchor(draft, path).formatBody(joins));
  }
}
