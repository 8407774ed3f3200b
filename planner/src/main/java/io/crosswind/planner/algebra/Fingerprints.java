package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Hashes that ignore constants and the IDs of variables. */
public final class Fingerprints {
  private Fingerprints() {}

  public static long mix(long first, long second) {
    long hash = (Long.rotateLeft(first, 23) ^ second) * 0x9E3779B97F4A7C15L + first;
    return hash ^ (hash >>> 29);
  }

  /** Returns the shape of a subtree. */
  public static long hashRelation(Relation relation) {
    Map<Variable, String> names = new HashMap<>();
    for (Scan scan : Relations.listScans(relation)) {
      for (int index = 0; index < scan.columns().size(); index++) {
        names.put(scan.columns().get(index), scan.columnNames().get(index));
      }
    }
    long[] hash = {0};
    Relations.visit(relation, operator -> hash[0] = mix(hash[0], hashOperator(operator, names)));
    return hash[0];
  }

  /** Returns the shape of one operator. {@code names} identifies the variables that it has. */
  public static long hashOperator(Relation operator, Map<Variable, String> names) {
    long hash = operator.getClass().getName().hashCode();
    if (operator instanceof Scan scan) {
      hash = mix(scan.table().hashCode(), scan.columnNames().hashCode());
    } else if (operator instanceof Join join) {
      hash += join.kind().name().hashCode();
    } else if (operator instanceof Values) {
      return hash;
    }

    List<Scalar> scalars = new ArrayList<>(Relations.listKeyVariables(operator));
    scalars.addAll(Relations.listScalars(operator));
    return hashScalars(hash, scalars, names);
  }

  /** Returns the shape of expressions, mixed into {@code seed}. */
  public static long hashScalars(long seed, List<Scalar> scalars, Map<Variable, String> names) {
    long[] hash = {seed};
    scalars.forEach(
        scalar -> Scalars.visit(scalar, node -> hash[0] = mix(hash[0], hashNode(node, names))));
    return hash[0];
  }

  /** Returns a hash of what the shape of a subtree ignores. */
  public static long hashConstants(Relation relation) {
    long[] hash = {0};
    Relations.visit(
        relation,
        operator -> {
          for (Scalar scalar : Relations.listScalars(operator)) {
            Scalars.visit(
                scalar,
                node -> {
                  if (node instanceof Constant constant) {
                    hash[0] = mix(hash[0], Objects.hashCode(constant.text()));
                  }
                });
          }
        });
    return hash[0];
  }

  private static int hashNode(Scalar node, Map<Variable, String> names) {
    return switch (node) {
      case Variable variable -> names.getOrDefault(variable, variable.type().name()).hashCode();
      case Call call -> call.routine().name().hashCode();
      case Comparison comparison -> comparison.comparator().name().hashCode();
      default -> node.getClass().getName().hashCode();
    };
  }
}
