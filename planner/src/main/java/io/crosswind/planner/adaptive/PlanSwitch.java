package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.Plan;

/**
 * A decision to replace the running plan.
 *
 * @param reason the expected and the observed value that caused the search
 */
public record PlanSwitch(
    SwitchKind kind, Plan plan, Prediction prediction, String reason, double gainSeconds) {}
