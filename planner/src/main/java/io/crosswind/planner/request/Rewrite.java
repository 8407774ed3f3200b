package io.crosswind.planner.request;

import java.util.Locale;

/** The optional rewrites. {@link PlannerOptions#disabledRewrites} names them in lower case. */
public enum Rewrite {
  FILTER_PUSHDOWN,
  PARTITION_PRUNING,
  SUBQUERY_FLATTENING,
  FILTER_PROPAGATION,
  JOIN_PUSHDOWN,
  SUBTREE_PUSHDOWN,
  SEMI_JOIN_REDUCTION,
  PARTIAL_AGGREGATION,
  JOIN_SHIPPING,
  TOP_N_PUSHDOWN,
  JAVA_OPERATORS,
  CHUNKING,
  GATEWAY_FILTER,
  KEY_FORWARDING;

  /** The option name that disables every rewrite. */
  public static final String ALL = "all";

  public String getOptionName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
