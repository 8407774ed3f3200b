package io.crosswind.planner.optimizer;

import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.TableName;
import java.util.HashMap;
import java.util.Map;

/** What a query has shown so far. It outlives the stages that a switch cancels. */
final class ObservationHistory {
  /** The idle seconds of one step: from statistics, from the work model, and in this query. */
  record StepSeconds(double prior, double learned, double observed) {}

  record StepSite(long key, Site site) {}

  /** The ratio of rows to statistics, by family of steps, where it is far above the estimate. */
  final Map<Long, Double> surplusRatios = new HashMap<>();

  final Map<Long, Double> idleSecondsByKey = new HashMap<>();

  /** The dispatched step on each table whose work most exceeds statistics. */
  final Map<TableName, Map.Entry<Long, StepSeconds>> costliestSteps = new HashMap<>();

  /** The number of stages that each step was split into at each site. */
  final Map<StepSite, Integer> stageCounts = new HashMap<>();
}
