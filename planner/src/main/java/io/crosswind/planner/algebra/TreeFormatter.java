package io.crosswind.planner.algebra;

import static java.util.stream.Collectors.joining;

import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Formats one relation. A scanned column is {@code table.column}; others are numbered. */
final class TreeFormatter {
  private final Map<Variable, String> names = new HashMap<>();
  private final Map<String, Integer> scanCounts = new HashMap<>();
  private final Map<Integer, String> tableNames = new HashMap<>();
  private int numberedCount;

  String formatTree(Relation relation) {
    List<Relation> children = Relations.listChildren(relation);
    int inputCount = Relations.listInputs(relation).size();
    var text = new StringBuilder();
    for (int index = 0; index < children.size(); index++) {
      String child = formatTree(children.get(index));
      text.append((index < inputCount ? child : "Subquery\n" + child.indent(2)).indent(2));
    }
    return formatOperator(relation).strip() + "\n" + text;
  }

  private String formatOperator(Relation relation) {
    return switch (relation) {
      case Scan scan -> formatScan(scan);
      case Values(var columns, var rows) ->
          "Values [%s] rows=%d".formatted(formatList(columns), rows.size());
      case TableFunction(var columns, var item) ->
          "TableFunction [%s] %s".formatted(formatList(columns), formatScalar(item));
      case Input(int index, var columns) -> "Input %d [%s]".formatted(index, formatList(columns));
      case Filter filter -> "Filter " + formatScalar(filter.condition());
      case Project project ->
          project.assignments().stream()
              .map(each ->
                  each.isIdentity()
                      ? formatScalar(each.variable())
                      : formatScalar(each.variable()) + " := " + formatScalar(each.value()))
              .collect(joining(", ", "Project [", "]"));
      case Join join ->
          "%sJoin %s %s"
              .formatted(
                  Relations.isDependent(join) ? "Dependent" : "",
                  join.kind(),
                  formatScalar(join.condition()));
      case Aggregate(var _, var keys, var sets, var calls) ->
          "Aggregate [%s]%s %s"
              .formatted(
                  formatList(keys),
                  sets.isEmpty() ? "" : " sets=" + sets.size(),
                  calls.stream()
                      .map(call -> formatCall(call.variable(), call.routine(), call.arguments()))
                      .collect(joining(", ")));
      case Window(var _, var keys, var order, var _, var calls) ->
          "Window [%s] %s %s"
              .formatted(
                  formatList(keys),
                  formatOrder(order),
                  calls.stream()
                      .map(call -> formatCall(call.variable(), call.routine(), call.arguments()))
                      .collect(joining(", ")));
      case DistinctOn(var _, var keys, var order) ->
          "DistinctOn [%s] %s".formatted(formatList(keys), formatOrder(order));
      case Sort sort -> "Sort " + formatOrder(sort.order());
      case Limit(var _, var order, var offset, var count, var _) ->
          "Limit %s offset=%s count=%s"
              .formatted(formatOrder(order), formatScalar(offset), formatScalar(count));
      case SetOperation(var operator, var _, var columns) ->
          "%s [%s]".formatted(operator, formatList(columns));
      case With with -> "With " + formatTableName(with.tableId());
      case CommonTableScan(int id, var columns) ->
          "CommonTableScan %s [%s]".formatted(formatTableName(id), formatList(columns));
      case Recursion recursion ->
          "Recursion %s [%s]"
              .formatted(formatTableName(recursion.tableId()), formatList(recursion.columns()));
    };
  }

  private String formatScan(Scan scan) {
    int count = scanCounts.merge(scan.table().name(), 1, Integer::sum);
    String alias = scan.table().name() + (count == 1 ? "" : count);
    for (int index = 0; index < scan.columns().size(); index++) {
      names.put(scan.columns().get(index), alias + "." + scan.columnNames().get(index));
    }
    return "Scan %s %s partitions=%s".formatted(alias, scan.columnNames(), scan.partitionIndexes());
  }

  private String formatTableName(int tableId) {
    return tableNames.computeIfAbsent(tableId, _ -> "w" + (tableNames.size() + 1));
  }

  private String formatCall(Variable variable, Routine routine, List<Scalar> arguments) {
    return "%s := %s(%s)".formatted(formatScalar(variable), routine.name(), formatList(arguments));
  }

  private String formatOrder(List<SortKey> order) {
    return order.stream()
        .map(key -> formatScalar(key.variable()) + (key.isDescending() ? " DESC" : ""))
        .collect(joining(", ", "[", "]"));
  }

  private String formatList(List<? extends Scalar> scalars) {
    return scalars.stream().map(this::formatScalar).collect(joining(", "));
  }

  private String formatScalar(Scalar scalar) {
    List<String> operands = Scalars.listOperands(scalar).stream().map(this::formatScalar).toList();
    String list = String.join(", ", operands);
    return switch (scalar) {
      case Variable variable -> names.computeIfAbsent(variable, _ -> "v" + ++numberedCount);
      case Constant(var text, var _) -> text == null ? "NULL" : "'" + text + "'";
      case Parameter parameter -> "$" + parameter.number();
      case InputArray array -> "input%d[%d]".formatted(array.inputIndex(), array.columnIndex());
      case Call(var routine, var _, var type) ->
          switch (routine.syntax()) {
            case CAST -> list + "::" + type.name();
            case OPERATOR ->
                operands.size() == 1
                    ? routine.name() + list
                    : "(" + String.join(" " + routine.name() + " ", operands) + ")";
            case FUNCTION -> routine.name() + "(" + list + ")";
          };
      case Comparison comparison ->
          String.join(" " + comparison.comparator().getSymbol() + " ", operands);
      case ArrayComparison(var comparator, boolean isAny, var _, var _) ->
          String.join(" " + comparator.getSymbol() + (isAny ? " ANY " : " ALL "), operands);
      case ArrayConstructor _ -> "[" + list + "]";
      case And _ -> "(" + String.join(" AND ", operands) + ")";
      case Or _ -> "(" + String.join(" OR ", operands) + ")";
      case Not _ -> "NOT (" + list + ")";
      case NullTest test -> list + (test.isNull() ? " IS NULL" : " IS NOT NULL");
      case Case _ -> "CASE(" + list + ")";
      case Coalesce _ -> "COALESCE(" + list + ")";
      case Template template ->
          IntStream.range(0, operands.size())
                  .mapToObj(index -> template.texts().get(index) + operands.get(index))
                  .collect(joining())
              + template.texts().getLast();
      case Subquery(var kind, var _, var test, var _) ->
          kind + "(" + (test == null ? "" : formatScalar(test)) + ")";
    };
  }
}
