package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.dataflow.Orderings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Removes the columns, calls, sorts, common tables and outer joins that no output depends on. It
 * visits each operator before those that supply its variables, so one set holds all uses.
 */
final class ColumnPruner {

  private final Set<Variable> used = new HashSet<>();

  /** By table ID, for each {@link With} that has a scan. */
  private final Map<Integer, Set<Integer>> usedPositions = new HashMap<>();

  private final Set<Integer> prunedTableIds = new HashSet<>();

  private final boolean keepsNestedOrder;

  ColumnPruner() {
    this(false);
  }

  /**
   * @param keepsNestedOrder whether a needed order includes the sorts inside joins and UNION ALL
   */
  ColumnPruner(boolean keepsNestedOrder) {
    this.keepsNestedOrder = keepsNestedOrder;
  }

  Relation pruneColumns(Relation root) {
    Relation pruned = pruneTo(root, root.columns(), true);
    return prunedTableIds.isEmpty() ? pruned : Relations.rewrite(pruned, this::pruneTableScan);
  }

  private Relation pruneTo(Relation relation, List<Variable> columns, boolean needsOrder) {
    used.addAll(columns);
    return Relations.project(pruneSubtree(relation, needsOrder), columns);
  }

  private Relation pruneSubtree(Relation relation, boolean needsOrder) {
    return switch (relation) {
      case Scan scan -> {
        List<Integer> positions = listUsedPositions(scan);
        yield markUses(
            scan.withColumns(
                selectElements(scan.columnNames(), positions),
                selectElements(scan.columns(), positions)));
      }
      case Values values -> {
        List<Integer> positions = listUsedPositions(values);
        yield markUses(
            new Values(
                selectElements(values.columns(), positions),
                values.rows().stream().map(row -> selectElements(row, positions)).toList()));
      }
      case TableFunction _, Input _ -> markUses(relation);
      case CommonTableScan scan -> {
        usedPositions
            .computeIfAbsent(scan.tableId(), _ -> new TreeSet<>())
            .addAll(listUsedPositions(scan));
        yield scan;
      }
      case Project(var input, var assignments, boolean returnsSets) -> {
        List<Assignment> kept = new ArrayList<>(assignments);
        kept.removeIf(each ->
            !used.contains(each.variable()) && !(returnsSets && Scalars.returnsSet(each.value())));
        yield pruneInput(
            new Project(Relations.filter(input, listSleeps(assignments)), kept, returnsSets),
            needsOrder);
      }
      case Filter _ -> pruneInput(relation, needsOrder);
      case Sort sort -> needsOrder ? pruneInput(sort, false) : pruneSubtree(sort.input(), false);
      case Limit limit ->
          pruneInput(limit, limit.order().isEmpty() && (needsOrder || !limit.isBarrier()));
      case DistinctOn distinct -> pruneInput(distinct, Orderings.observesInputOrder(distinct));
      case Aggregate(var input, var keys, var sets, var calls) -> {
        List<AggregateCall> kept =
            calls.stream().filter(call -> used.contains(call.variable())).toList();
        yield pruneInput(
            new Aggregate(input, keys, sets, kept),
            kept.stream()
                .anyMatch(call -> call.order().isEmpty() && Determinism.dependsOnRowOrder(call)));
      }
      case Window(var input, var keys, var order, var frame, var calls) -> {
        List<WindowCall> kept =
            calls.stream().filter(call -> used.contains(call.variable())).toList();
        yield kept.isEmpty()
            ? pruneSubtree(input, needsOrder)
            : pruneInput(new Window(input, keys, order, frame, kept), order.isEmpty());
      }
      case Join join -> pruneJoin(join, needsOrder);
      case SetOperation operation when operation.operator() == SetOperator.UNION_ALL -> {
        List<Integer> positions = listUsedPositions(operation);
        yield new SetOperation(
            SetOperator.UNION_ALL,
            operation.inputs().stream()
                .map(input ->
                    pruneTo(
                        input,
                        selectElements(input.columns(), positions),
                        needsOrder && keepsNestedOrder))
                .toList(),
            selectElements(operation.columns(), positions));
      }
      case SetOperation _, Recursion _ ->
          Relations.mapInputs(relation, input -> pruneTo(input, input.columns(), false));
      case With(int id, var definition, var body) -> {
        Relation prunedBody = pruneSubtree(body, needsOrder);
        Set<Integer> positions = usedPositions.get(id);
        if (positions == null) {
          yield prunedBody;
        }
        prunedTableIds.add(id);
        yield new With(
            id,
            pruneTo(definition, selectElements(definition.columns(), positions), true),
            prunedBody);
      }
    };
  }

  /** Returns conditions that are true and call {@code pg_sleep}, which PostgreSQL never omits. */
  private List<Scalar> listSleeps(List<Assignment> assignments) {
    List<Scalar> conditions = new ArrayList<>();
    for (Assignment assignment : assignments) {
      if (assignment.value() instanceof Call call
          && call.type().name().equals("void")
          && !used.contains(assignment.variable())) {
        List<Scalar> texts =
            List.of(Scalars.createCast(call, Types.TEXT), new Constant("", Types.TEXT));
        conditions.add(new NullTest(new Coalesce(texts, Types.TEXT), false));
      }
    }
    return conditions;
  }

  private Relation pruneInput(Relation operator, boolean needsOrder) {
    return Relations.mapInputs(markUses(operator), input -> pruneSubtree(input, needsOrder));
  }

  private Relation pruneJoin(Join join, boolean needsOrder) {
    if (join.kind() == JoinKind.LEFT
        && join.right().columns().stream().noneMatch(used::contains)
        && matchesAtMostOnce(join)) {
      return pruneSubtree(join.left(), needsOrder);
    }
    Scalar condition = ((Join) markUses(join)).condition();
    boolean keepsOrder = needsOrder && (keepsNestedOrder || Relations.isDependent(join));
    // The right input may use columns of the left one.
    Relation right = pruneSubtree(join.right(), keepsOrder && keepsNestedOrder);
    return new Join(join.kind(), pruneSubtree(join.left(), keepsOrder), right, condition);
  }

  private static boolean matchesAtMostOnce(Join join) {
    Set<Variable> rightColumns = new HashSet<>(join.right().columns());
    Set<Variable> leftColumns = new HashSet<>(join.left().columns());
    Set<Variable> equatedColumns = new HashSet<>();
    for (Scalar conjunct : Scalars.listConjuncts(join.condition())) {
      if (Conditions.orientEquality(conjunct, rightColumns, leftColumns)
                  .map(Comparison::left)
                  .orElse(null)
              instanceof Variable column
          && !Scalars.isVolatile(conjunct)) {
        equatedColumns.add(column);
      }
    }
    return Constraints.isUnique(join.right(), equatedColumns);
  }

  /** Records the variables that {@code operator} uses, and prunes its subqueries. */
  private Relation markUses(Relation operator) {
    used.addAll(Relations.listKeyVariables(operator));
    return Relations.mapScalars(operator, this::markUses);
  }

  private Scalar markUses(Scalar scalar) {
    if (scalar instanceof Subquery(var kind, var relation, var test, var type)) {
      Scalar prunedTest = test == null ? null : markUses(test);
      List<Variable> columns = kind == SubqueryKind.EXISTS ? List.of() : relation.columns();
      return new Subquery(
          kind, pruneTo(relation, columns, kind == SubqueryKind.ARRAY), prunedTest, type);
    }
    if (scalar instanceof Variable variable) {
      used.add(variable);
    }
    return Scalars.mapOperands(scalar, this::markUses);
  }

  private Relation pruneTableScan(Relation operator) {
    return operator instanceof CommonTableScan(int id, var columns) && prunedTableIds.contains(id)
        ? new CommonTableScan(id, selectElements(columns, requireNonNull(usedPositions.get(id))))
        : operator;
  }

  private List<Integer> listUsedPositions(Relation relation) {
    List<Variable> columns = relation.columns();
    List<Integer> positions = new ArrayList<>();
    for (int position = 0; position < columns.size(); position++) {
      if (used.contains(columns.get(position))) {
        positions.add(position);
      }
    }
    return positions;
  }

  private static <T> List<T> selectElements(List<T> elements, Collection<Integer> positions) {
    List<T> selected = new ArrayList<>(positions.size());
    positions.forEach(position -> selected.add(elements.get(position)));
    return selected;
  }
}
