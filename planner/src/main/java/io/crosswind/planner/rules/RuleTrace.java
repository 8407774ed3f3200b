package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.error.PlanningCancellation;
import io.crosswind.planner.validation.PlanValidator;
import java.util.ArrayList;
import java.util.List;

/** Applies rules, has each result validated, and records the applications. Not thread-safe. */
public final class RuleTrace {
  /** Records nothing, so all threads may share it. */
  public static final RuleTrace NONE = new RuleTrace(false);

  private final boolean isRecording;
  private final List<Step> steps = new ArrayList<>();

  /** One application of a rule. */
  public record Step(String ruleName, Relation input, Relation output) {
    public boolean hasFired() {
      return !output.equals(input);
    }
  }

  private RuleTrace(boolean isRecording) {
    this.isRecording = isRecording;
  }

  public static RuleTrace startRecording() {
    return new RuleTrace(true);
  }

  public Relation applyRule(Rule rule, Relation plan) {
    PlanningCancellation.throwIfCancelled();
    Relation result = rule.rewritePlan(plan);
    if (PlanValidator.IS_ENABLED) {
      PlanValidator.validateRewrite(rule.name(), plan, result);
    }
    if (isRecording) {
      steps.add(new Step(rule.name(), plan, result));
    }
    return result;
  }

  public List<Step> listSteps() {
    return List.copyOf(steps);
  }
}
