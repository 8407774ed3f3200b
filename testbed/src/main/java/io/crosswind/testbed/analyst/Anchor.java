package io.crosswind.testbed.analyst;

import static io.crosswind.testbed.analyst.QueryDraft.formatTimestamp;
import static java.util.stream.Collectors.joining;

import io.crosswind.testbed.analyst.RowModel.Row;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The rows that a query starts from: a FROM item that defines alias {@code a}, and predicates. */
record Anchor(String fromItem, List<String> predicates) {
  private static final double PARTITION_PREDICATE_PROBABILITY = 0.2;

  /** Returns an anchor of the draft's class on the first table of {@code path}. */
  static Anchor chooseAnchor(QueryDraft draft, JoinPath path) {
    Entity entity = path.getEntity(0);
    Row row = draft.drawRow(entity);
    LocalDateTime day = row.time().truncatedTo(ChronoUnit.DAYS);
    Anchor anchor =
        switch (draft.queryClass()) {
          case LOOKUP -> chooseLookup(draft, path, row);
          case DAY -> chooseTimeRange(draft, path, day, day.plusDays(1));
          case MONTH -> chooseTimeRange(draft, path, day.minusDays(29), day.plusDays(1));
          case WHOLE_TABLE -> new Anchor(path.formatTable(0), List.of());
        };
    if (draft.queryClass() != QueryClass.WHOLE_TABLE
        && entity.location().isPartitioned()
        && draft.chooseBoolean(PARTITION_PREDICATE_PROBABILITY)) {
      return anchor.withPredicate(
          "a.%s = '%s'"
              .formatted(
                  draft.model().schema().partitionColumn,
                  RowModel.formatBranch(row.branchIndex())));
    }
    return anchor;
  }

  private static Anchor chooseLookup(QueryDraft draft, JoinPath path, Row row) {
    Entity entity = path.getEntity(0);
    var options = new ArrayList<Supplier<Anchor>>();
    options.add(() ->
        filterTable(
            path, path.formatKey(0) + " = " + draft.formatKeyLiteral(entity, row.ordinal())));
    options.add(() -> choosePastedList(draft, path));
    if (entity.hasLabelIndex()) {
      options.add(() ->
          filterTable(
              path,
              "a.%s = '%s'"
                  .formatted(
                      entity.columns().label(), RowModel.formatLabel(entity, row.ordinal()))));
    }
    Entity referenced = entity.referencedEntity();
    if (referenced != null && referenced.cardinality() instanceof Entity.Scaled) {
      options.add(() ->
          filterTable(
              path,
              "a.%s = %s"
                  .formatted(
                      referenced.columns().key(),
                      draft.formatKeyLiteral(referenced, row.referenceOrdinal()))));
    }
    if (entity.isEvent()) {
      options.add(() -> choosePage(draft, path, row));
    }
    return draft.chooseElement(options).get();
  }

  private static Anchor choosePastedList(QueryDraft draft, JoinPath path) {
    Entity entity = path.getEntity(0);
    String key = path.formatKey(0);
    return switch (draft.chooseIndex(0, 4)) {
      case 0, 1 ->
          filterTable(path, "%s IN (%s)".formatted(key, draft.drawKeyLiterals(entity, "", "")));
      case 2 ->
          filterTable(
              path, "%s = ANY (ARRAY[%s])".formatted(key, draft.drawKeyLiterals(entity, "", "")));
      case 3 ->
          joinList(
              path,
              "(VALUES %s)".formatted(draft.drawKeyLiterals(entity, "(", ")")),
              "pasted.item");
      default ->
          joinList(
              path,
              "unnest(ARRAY[%s])".formatted(draft.drawKeyLiterals(entity, "", "")),
              "pasted.item");
    };
  }

  /** Joins the first table on {@code keyExpression} to {@code list}, named {@code pasted(item)}. */
  static Anchor joinList(JoinPath path, String list, String keyExpression) {
    return new Anchor(
        "(%s AS pasted(item) JOIN %s ON %s = %s)"
            .formatted(list, path.formatTable(0), path.formatKey(0), keyExpression),
        List.of());
  }

  private static Anchor choosePage(QueryDraft draft, JoinPath path, Row row) {
    Entity.Columns columns = path.getEntity(0).columns();
    return new Anchor(
        "(SELECT * FROM %s%s ORDER BY %s DESC, %s LIMIT %s) a"
            .formatted(
                path.getEntity(0).name(),
                draft.chooseText(
                    "", " WHERE %s < %s".formatted(columns.time(), formatTimestamp(row.time()))),
                columns.time(),
                columns.key(),
                draft.chooseText("20", "50", "25 OFFSET 50")),
        List.of());
  }

  private static Anchor chooseTimeRange(
      QueryDraft draft, JoinPath path, LocalDateTime start, LocalDateTime end) {
    String time = path.formatTime(0);
    Anchor anchor =
        filterTable(
            path,
            draft.chooseText(
                "%s >= %s AND %s < %s"
                    .formatted(time, formatTimestamp(start), time, formatTimestamp(end)),
                "%s BETWEEN %s AND %s"
                    .formatted(time, formatTimestamp(start), formatTimestamp(end.minusSeconds(1))),
                "%s >= date '%s' - interval '%d' day AND %s < date '%s'"
                    .formatted(
                        time,
                        end.toLocalDate(),
                        ChronoUnit.DAYS.between(start, end),
                        time,
                        end.toLocalDate())));
    return draft.chooseBoolean(0.3)
        ? anchor.withPredicate(path.formatCategory(0) + " = " + draft.drawCategory())
        : anchor;
  }

  static Anchor filterTable(JoinPath path, String predicate) {
    return new Anchor(path.formatTable(0), List.of(predicate));
  }

  Anchor withPredicate(String predicate) {
    return new Anchor(fromItem, Stream.concat(predicates.stream(), Stream.of(predicate)).toList());
  }

  /** Returns the WHERE clause with a leading space, or the empty string. */
  String formatWhere() {
    return predicates.isEmpty() ? "" : predicates.stream().collect(joining(" AND ", " WHERE ", ""));
  }

  /** Returns the FROM and WHERE clauses, with {@code joins} after the anchor's FROM item. */
  String formatBody(String joins) {
    return "FROM " + fromItem + joins + formatWhere();
  }
}
