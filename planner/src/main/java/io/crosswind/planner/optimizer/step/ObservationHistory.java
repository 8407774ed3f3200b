package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What a query has shown so far. It outlives the stages that a switch cancels. */
public final class ObservationHistory {
  /** The idle seconds of one step: from statistics, from the work model, and in this query. */
  record StepSeconds(double prior, double learned, double observed) {}

  record StepSite(long key, Site site) {}

  /** The steps with the same tables and key filters, whatever they compute from them. */
  record RowFamily(long tablesHash, Set<Integer> keySourceIds) {}

  /** The steps that probably share an error in their estimated work. */
  sealed interface WorkFamily {
    record TableRead(TableName table) implements WorkFamily {}

    record JavaOperator(Class<? extends Operation> type) implements WorkFamily {}
  }

  /** A ratio of rows to statistics that is far above 1, and whether the plan did not expect it. */
  record RowSurplus(double ratio, boolean isSurprise) {}

  final Map<RowFamily, RowSurplus> surpluses = new HashMap<>();

  /** The unexpected ratio of rows that a key filter let pass, by the tables of its two sides. */
  final Map<Set<Long>, Double> joinSurpluses = new HashMap<>();

  /** The most that the work model has added to the idle seconds of a step of each family. */
  public final Map<RowFamily, Double> learnedExcessSeconds = new HashMap<>();

  final Map<Long, Double> idleSecondsByKey = new HashMap<>();

  /** The dispatched step of each family whose work most exceeds statistics. */
  final Map<WorkFamily, Map.Entry<Long, StepSeconds>> costliestSteps = new HashMap<>();

  /** The number of stages that each step was split into at each site. */
  final Map<StepSite, Integer> stageCounts = new HashMap<>();
}
