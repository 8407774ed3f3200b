package io.crosswind.server.config;

import java.util.Set;

/** The switches that turn adaptive planning off for comparison. */
public record PlannerConfig(
    boolean liveCosts, boolean reoptimization, Set<LoadBalancingPolicy> loadBalancingPolicies) {

  /** Late binding reacts to load and changes a running plan, so it needs both switches too. */
  public boolean allowsLateBinding() {
    return liveCosts
        && reoptimization
        && loadBalancingPolicies.contains(LoadBalancingPolicy.LATE_BINDING);
  }
}
