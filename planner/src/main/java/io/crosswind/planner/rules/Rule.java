package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import java.util.function.UnaryOperator;

/** A named rewrite, which keeps the rows and the output columns of a plan. */
public interface Rule {
  /** Returns the name in a {@link RuleTrace} and in errors, such as {@code PruneColumns}. */
  String name();

  /** Returns a plan that equals {@code plan} if the rule does not apply. */
  Relation rewritePlan(Relation plan);

  static Rule of(String name, UnaryOperator<Relation> planRewrite) {
    record NamedRule(String name, UnaryOperator<Relation> rewrite) implements Rule {
      @Override
      public Relation rewritePlan(Relation plan) {
        return rewrite.apply(plan);
      }
    }
    return new NamedRule(name, planRewrite);
  }

  /** Returns the rule that applies {@code operatorRewrite} to each operator, from the bottom up. */
  static Rule ofOperators(String name, UnaryOperator<Relation> operatorRewrite) {
    return of(name, plan -> Relations.rewrite(plan, operatorRewrite));
  }
}
