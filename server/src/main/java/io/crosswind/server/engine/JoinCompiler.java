package io.crosswind.server.engine;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.plan.JoinKeys;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.engine.expression.ExpressionCompiler;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.operator.HashJoin;
import io.crosswind.server.engine.operator.JoinDefinition;
import io.crosswind.server.engine.operator.JoinDefinition.KeyAlternative;
import io.crosswind.server.engine.operator.RangeCondition;
import io.crosswind.server.engine.operator.StreamingJoin;
import io.crosswind.server.engine.runtime.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Splits a join's condition into hash keys or bounds, and a residual. */
final class JoinCompiler {
  private JoinCompiler() {}

  static RowSource compileJoin(
      RelationCompiler compiler, Relation.Join join, List<Variable> outputs) {
    Set<Variable> leftVariables = Set.copyOf(join.left().columns());
    List<Scalar.Comparison> equalities = new ArrayList<>();
    List<Scalar> residual = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(join.condition())) {
      JoinKeys.orientComparison(conjunct, leftVariables)
          .filter(comparison ->
              comparison.comparator() == Scalar.Comparator.EQUAL
                  || comparison.comparator() == Scalar.Comparator.NOT_DISTINCT)
          .ifPresentOrElse(equalities::add, () -> residual.add(conjunct));
    }
    List<Variable> used = RelationCompiler.listVariables(outputs, residual);
    List<Scalar> leftColumns =
        new ArrayList<>(used.stream().filter(leftVariables::contains).toList());
    List<Scalar> rightColumns =
        new ArrayList<>(
            used.stream().filter(variable -> !leftVariables.contains(variable)).toList());
    List<KeyColumn> leftKeys =
        equalities.stream().map(equality -> addKey(equality.left(), leftColumns)).toList();
    List<KeyColumn> rightKeys =
        equalities.stream().map(equality -> addKey(equality.right(), rightColumns)).toList();

    List<KeyAlternative> alternatives =
        JoinKeys.listAlternatives(join).stream()
            .map(keys ->
                new KeyAlternative(
                    keys.stream().map(key -> addKey(key.left(), leftColumns)).toList(),
                    keys.stream().map(key -> addKey(key.right(), rightColumns)).toList()))
            .toList();
    RangeCondition range =
        equalities.isEmpty() && alternatives.isEmpty()
            ? JoinKeys.findRange(join)
                .map(each -> compileRange(each, leftVariables, leftColumns, rightColumns))
                .orElse(null)
            : null;

    // No expression refers to the column of a computed key.
    List<Variable> layout =
        Stream.concat(leftColumns.stream(), rightColumns.stream())
            .map(column ->
                column instanceof Variable variable
                    ? variable
                    : new Variable(Integer.MIN_VALUE, column.type()))
            .toList();
    ExpressionCompiler expressions = compiler.createCompiler(layout);
    var definition =
        new JoinDefinition(
            leftKeys,
            rightKeys,
            equalities.stream()
                .map(equality -> equality.comparator() == Scalar.Comparator.NOT_DISTINCT)
                .toList(),
            range,
            alternatives,
            residual.isEmpty() ? null : expressions.compileFilter(residual),
            outputs.stream().map(expressions::findColumn).toList(),
            range == null && alternatives.isEmpty()
                ? used.stream().map(expressions::findColumn).collect(Collectors.toSet())
                : IntStream.range(0, layout.size()).boxed().collect(Collectors.toSet()),
            layout.stream()
                .map(column ->
                    ExpressionCompiler.getStorageType(column.type(), compiler.getSettings()))
                .toList(),
            leftColumns.size());
    RowSource left = compiler.compileRelation(join.left(), leftColumns, false);
    RowSource right = compiler.compileRelation(join.right(), rightColumns, false);
    return join.kind() == Relation.JoinKind.INNER
            && !equalities.isEmpty()
            && compiler.isStreamed(join)
        ? new StreamingJoin(compiler.getContext(), definition, left, right)
        : new HashJoin(
            compiler.getContext(),
            definition,
            JoinDefinition.Output.listOutputs(join.kind()),
            left,
            right,
            0);
  }

  private static RangeCondition compileRange(
      JoinKeys.Range range,
      Set<Variable> leftVariables,
      List<Scalar> leftColumns,
      List<Scalar> rightColumns) {
    boolean isPointLeft = leftVariables.containsAll(Scalars.listVariables(range.point()));
    List<Scalar> boundColumns = isPointLeft ? rightColumns : leftColumns;
    Scalar upper = range.upper();
    return new RangeCondition(
        isPointLeft,
        addKey(range.point(), isPointLeft ? leftColumns : rightColumns),
        addKey(range.lower(), boundColumns),
        upper == null ? null : addKey(upper, boundColumns));
  }

  /** Returns whether an {@code =} between the inputs lets PostgreSQL hash or merge them. */
  static boolean hasEqualityKey(Relation.Join join) {
    Set<Variable> leftVariables = Set.copyOf(join.left().columns());
    return Scalars.listConjuncts(join.condition()).stream()
        .flatMap(conjunct -> JoinKeys.orientComparison(conjunct, leftVariables).stream())
        .anyMatch(comparison -> comparison.comparator() == Scalar.Comparator.EQUAL);
  }

  private static KeyColumn addKey(Scalar key, List<Scalar> columns) {
    if (!columns.contains(key)) {
      columns.add(key);
    }
    return new KeyColumn(columns.indexOf(key), VectorType.of(key.type()));
  }
}
