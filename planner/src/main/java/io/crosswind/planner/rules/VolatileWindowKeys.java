package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether an expression that repeats a volatile window key has the key's value. In
 * PostgreSQL it does only if a window of its query level is evaluated, which depends on all
 * enclosing queries, also those outside a view.
 */
public final class VolatileWindowKeys {
  /** Its arguments are the key's variable, the key's expression and the windows' results. */
  private static final Routine REFERENCE = Routine.ofFunction("volatile window key");

  /** The variables that PostgreSQL computes. */
  private final Set<Variable> used = new HashSet<>();

  private VolatileWindowKeys() {}

  /**
   * Returns a placeholder that has the value of {@code key} if any of {@code windowResults} is
   * computed.
   */
  public static Scalar createReference(Assignment key, List<Variable> windowResults) {
    List<Scalar> arguments = new ArrayList<>(List.of(key.variable(), key.value()));
    arguments.addAll(windowResults);
    return new Call(REFERENCE, arguments, key.variable().type());
  }

  /** Replaces each placeholder of {@link #createReference}. */
  static Relation resolveReferences(Relation query) {
    if (!Relations.containsScalar(query, VolatileWindowKeys::isReference)) {
      return query;
    }
    // PostgreSQL folds constants before it looks for unused outputs.
    Relation simplified = ExpressionSimplifier.simplifyExpressions(query);
    var keys = new VolatileWindowKeys();
    keys.used.addAll(query.columns());
    for (int previousCount = -1; previousCount < keys.used.size(); ) {
      previousCount = keys.used.size();
      Relations.visit(simplified, keys::markUses);
    }
    return Relations.rewriteScalars(query, keys::resolveReference);
  }

  private static boolean isReference(Scalar node) {
    return node instanceof Call call && call.routine().equals(REFERENCE);
  }

  private Scalar resolveReference(Scalar node) {
    if (!isReference(node)) {
      return node;
    }
    List<Scalar> arguments = ((Call) node).arguments();
    return arguments.get(
        Collections.disjoint(used, arguments.subList(2, arguments.size())) ? 1 : 0);
  }

  private void markUses(Relation operator) {
    switch (operator) {
      case Project(var input, var assignments, boolean returnsSets) ->
          assignments.forEach(each ->
              markDefinition(each.variable(), new Project(input, List.of(each), returnsSets)));
      case Window(var input, var keys, var order, var frame, var calls) ->
          calls.forEach(each ->
              markDefinition(
                  each.variable(), new Window(input, keys, order, frame, List.of(each))));
      case Aggregate(var input, var keys, var sets, var calls) -> {
        used.addAll(keys);
        calls.forEach(each ->
            markDefinition(each.variable(), new Aggregate(input, keys, sets, List.of(each))));
      }
      case SetOperation(var kind, var inputs, var columns) -> {
        for (Relation input : inputs) {
          for (int index = 0; index < columns.size(); index++) {
            if (kind != SetOperator.UNION_ALL || used.contains(columns.get(index))) {
              used.add(input.columns().get(index));
            }
          }
        }
      }
      case Recursion _ ->
          Relations.listInputs(operator).forEach(each -> used.addAll(each.columns()));
      case With with when Relations.isVolatile(with.definition()) ->
          used.addAll(with.definition().columns());
      default -> markOperands(operator);
    }
  }

  /** PostgreSQL keeps an unused output that is volatile or returns a set. */
  private void markDefinition(Variable variable, Relation definition) {
    if (used.contains(variable)
        || Relations.listScalars(definition).stream()
            .anyMatch(each -> Scalars.isVolatile(each) || Scalars.returnsSet(each))) {
      used.add(variable);
      markOperands(definition);
    }
  }

  private void markOperands(Relation operator) {
    used.addAll(Relations.listKeyVariables(operator));
    Relations.listScalars(operator).forEach(this::markScalar);
  }

  private void markScalar(Scalar scalar) {
    switch (scalar) {
      case Variable variable -> used.add(variable);
      case Call call when isReference(call) -> markScalar(call.arguments().get(1));
      case Subquery(var kind, var relation, var test, _) -> {
        if (kind != SubqueryKind.EXISTS) {
          used.addAll(relation.columns());
        }
        if (test != null) {
          markScalar(test);
        }
      }
      default -> Scalars.listOperands(scalar).forEach(this::markScalar);
    }
  }
}
