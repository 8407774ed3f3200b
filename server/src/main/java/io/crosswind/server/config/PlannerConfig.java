package io.crosswind.server.config;

import java.util.Set;

/**
 * The switches that turn adaptive planning off for comparison.
 *
 * @param trustsStatistics plans with the sources' catalogs as they are, which saves the samples of
 *     stale tables and honors statistics that were set on purpose. It is off because stale
 *     statistics then make slow plans; see journal/catalog-statistics.md.
 */
public record PlannerConfig(
    boolean liveCosts,
    boolean reoptimization,
    Set<LoadBalancingPolicy> loadBalancingPolicies,
    boolean trustsStatistics) {

  /** Late binding reacts to load and changes a running plan, so it needs both switches too. */
  public boolean allowsLateBinding() {
    return liveCosts
        && reoptimization
        && loadBalancingPolicies.contains(LoadBalancingPolicy.LATE_BINDING);
  }
}
