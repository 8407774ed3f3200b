package io.crosswind.server.engine;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.engine.expression.ExpressionCompiler;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.operator.HashJoin;
import io.crosswind.server.engine.operator.JoinDefinition;
import io.crosswind.server.engine.runtime.RowSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Splits a join's condition into hash keys and a residual. */
final class JoinCompiler {
  private JoinCompiler() {}

  static RowSource compileJoin(
      RelationCompiler compiler, Relation.Join join, List<Variable> outputs) {
    Set<Variable> leftVariables = Set.copyOf(join.left().columns());
    List<Scalar.Comparison> equalities = new ArrayList<>();
    List<Scalar> residual = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(join.condition())) {
      findKeyEquality(conjunct, leftVariables)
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
            residual.isEmpty() ? null : expressions.compileFilter(residual),
            outputs.stream().map(expressions::findColumn).toList(),
            used.stream().map(expressions::findColumn).collect(Collectors.toSet()),
            layout.stream()
                .map(column ->
                    ExpressionCompiler.getStorageType(column.type(), compiler.getSettings()))
                .toList(),
            leftColumns.size());
    return new HashJoin(
        compiler.getContext(),
        definition,
        JoinDefinition.Output.listOutputs(join.kind()),
        compiler.compileRelation(join.left(), leftColumns, false),
        compiler.compileRelation(join.right(), rightColumns, false),
        0);
  }

  /** Returns an equality of one expression of each input, with the left input's first. */
  private static Optional<Scalar.Comparison> findKeyEquality(
      Scalar conjunct, Set<Variable> leftVariables) {
    if (!(conjunct instanceof Scalar.Comparison(var comparator, var first, var second))
        || (comparator != Scalar.Comparator.EQUAL && comparator != Scalar.Comparator.NOT_DISTINCT)
        || VectorType.of(first.type()) != VectorType.of(second.type())) {
      return Optional.empty();
    }
    return Stream.of(
            new Scalar.Comparison(comparator, first, second),
            new Scalar.Comparison(comparator, second, first))
        .filter(candidate -> {
          Set<Variable> left = Scalars.listVariables(candidate.left());
          Set<Variable> right = Scalars.listVariables(candidate.right());
          return !left.isEmpty()
              && !right.isEmpty()
              && leftVariables.containsAll(left)
              && Collections.disjoint(leftVariables, right);
        })
        .findFirst();
  }

  private static KeyColumn addKey(Scalar key, List<Scalar> columns) {
    if (!columns.contains(key)) {
      columns.add(key);
    }
    return new KeyColumn(columns.indexOf(key), VectorType.of(key.type()));
  }
}
