package io.crosswind.planner.optimizer.fragment;

import io.crosswind.planner.optimizer.context.ByteEquality;
import io.crosswind.planner.optimizer.context.TypeResolver;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Removes a join conjunct {@code a.x = b.x} if the sources already filter both sides by the same
 * constant, so that neither column has to leave its source. The rows are unchanged, because
 * equality within one byte-comparable type is transitive.
 *
 * <p>The last equality between two entries stays, because a hash join needs a key.
 *
 * @param filters the conjuncts that the block's inner groups evaluate
 */
record ImpliedEqualities(TypeResolver types, List<Expression> filters) {
  List<Expression> removeFrom(List<Expression> conjuncts) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    for (Expression conjunct : conjuncts) {
      if (isImplied(conjunct) && countEqualities(remaining, conjunct) > 1) {
        remaining.remove(conjunct);
      }
    }
    return remaining;
  }

  private boolean isImplied(Expression conjunct) {
    return conjunct instanceof Operator(var symbol, Column left, Column right)
        && symbol.equals("=")
        && ByteEquality.hasByteEquality(types, types.getType(left), types.getType(right))
        && !Collections.disjoint(listConstants(left), listConstants(right));
  }

  private Set<Constant> listConstants(Column column) {
    ValueType type = types.getType(column);
    Set<Constant> constants = new HashSet<>();
    for (Expression filter : filters) {
      if (filter instanceof Operator(var symbol, Column operand, Constant constant)
          && symbol.equals("=")
          && operand.equals(column)
          && (constant.type().equals(type.name())
              || (Types.isInteger(constant.type()) && Types.isInteger(type.name())))) {
        constants.add(constant);
      }
    }
    return constants;
  }

  /** Counts the equalities between columns of the same entries as {@code equality}. */
  private static long countEqualities(List<Expression> conjuncts, Expression equality) {
    Set<String> aliases = Expressions.findFreeAliases(equality);
    return conjuncts.stream()
        .filter(each ->
            each instanceof Operator(var symbol, Column _, Column _)
                && symbol.equals("=")
                && Expressions.findFreeAliases(each).equals(aliases))
        .count();
  }
}
