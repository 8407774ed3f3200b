package io.crosswind.planner.optimizer;

import io.crosswind.planner.optimizer.fragment.Decomposition;
import io.crosswind.planner.optimizer.step.FragmentGraph;
import io.crosswind.planner.optimizer.step.RowEstimate;
import io.crosswind.planner.optimizer.step.Step;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses which fragments filter which, by local search from two opposite starting points. */
final class ReductionSearch {
  /** An evaluation takes time quadratic in the fragments, so their square divides this budget. */
  private static final int EVALUATION_BUDGET = 25_000;

  /** Keys that are more than this fraction of their domain are not worth trying. */
  private static final double MAX_KEY_FRACTION = 0.7;

  /** A plan: {@code reducers} has, for each fragment, the bit mask of those that filter it. */
  @SuppressWarnings("ArrayRecordComponent")
  record Candidate(
      FragmentGraph graph,
      StepEvaluator evaluator,
      long[] reducers,
      Step[] steps,
      double objective) {
    Step getRoot() {
      return steps[steps.length - 1];
    }
  }

  private final FragmentGraph graph;
  private final StepEvaluator evaluator;
  private final int fragmentCount;
  private final int maxEvaluationCount;
  private int evaluationCount;

  ReductionSearch(FragmentGraph graph, StepEvaluator evaluator) {
    this.graph = graph;
    this.evaluator = evaluator;
    this.fragmentCount = graph.vertices.size();
    // The chain takes one evaluation for each fragment.
    this.maxEvaluationCount =
        Math.min(fragmentCount, Long.SIZE) + 1 + EVALUATION_BUDGET / fragmentCount / fragmentCount;
  }

  Candidate findBestPlan() {
    Candidate parallel = evaluatePlan(new long[fragmentCount]);
    Candidate chained = createChain(parallel);
    Candidate best = improvePlan(parallel);
    if (!Arrays.equals(chained.reducers(), parallel.reducers())
        && !Arrays.equals(chained.reducers(), best.reducers())) {
      Candidate other = improvePlan(chained);
      best = other.objective() < best.objective() ? other : best;
    }
    return best;
  }

  Candidate createRandomPlan(RandomGenerator random) {
    long[] reducers = new long[fragmentCount];
    for (int attempt = random.nextInt(3 * fragmentCount * fragmentCount); attempt > 0; attempt--) {
      int target = random.nextInt(fragmentCount);
      int source = random.nextInt(Math.min(Long.SIZE, fragmentCount));
      if ((graph.vertices.get(target).possibleReducers() & (1L << source)) != 0
          && !graph.dependsOn(source, target, reducers)) {
        reducers[target] |= 1L << source;
      }
    }
    return evaluatePlan(reducers);
  }

  Candidate evaluatePlan(long[] reducers) {
    evaluationCount++;
    Step[] steps = evaluator.evaluateSteps(graph, reducers);
    return new Candidate(graph, evaluator, reducers, steps, evaluator.computeObjective(steps));
  }

  /** Lets the most selective fragment filter all that it can, then the next, and so on. */
  private Candidate createChain(Candidate start) {
    Candidate plan = start;
    long usedSources = 0;
    while (evaluationCount < maxEvaluationCount) {
      int bestSource = -1;
      double bestScore = Double.POSITIVE_INFINITY;
      for (int target = 0; target < fragmentCount; target++) {
        for (long mask = graph.vertices.get(target).possibleReducers() & ~usedSources;
            mask != 0;
            mask &= mask - 1) {
          int source = Long.numberOfTrailingZeros(mask);
          double fraction = computeKeyFraction(plan, source, target);
          if (fraction < MAX_KEY_FRACTION && fraction < bestScore) {
            bestSource = source;
            bestScore = fraction;
          }
        }
      }
      if (bestSource < 0) {
        break;
      }
      usedSources |= 1L << bestSource;
      long[] reducers = plan.reducers().clone();
      for (int target = 0; target < fragmentCount; target++) {
        if ((graph.vertices.get(target).possibleReducers() & (1L << bestSource)) != 0
            && computeKeyFraction(plan, bestSource, target) < MAX_KEY_FRACTION
            && !graph.dependsOn(bestSource, target, reducers)) {
          reducers[target] |= 1L << bestSource;
        }
      }
      plan = evaluatePlan(reducers);
    }
    return plan;
  }

  /** Returns the smallest fraction of its domain that a key of {@code source} has. */
  private double computeKeyFraction(Candidate plan, int source, int target) {
    double fraction = 1;
    Map<Integer, Double> domainSizesByColumn = new HashMap<>();
    for (int keySourceId : graph.vertices.get(target).keySourceIds()) {
      Decomposition.KeyColumn column = graph.getKeyColumn(keySourceId);
      if (column.fragmentId() == source) {
        RowEstimate.ValueEstimate keys =
            plan.steps()[source].rows().columns().get(column.columnIndex());
        double domainSize =
            Math.max(keys.domainSize(), graph.getOperandDomainSize(target, keySourceId));
        fraction = Math.min(fraction, keys.distinctCount() / domainSize);
        domainSizesByColumn.put(column.columnIndex(), domainSize);
      }
    }
    double combinationCount =
        domainSizesByColumn.values().stream().reduce(1.0, (product, size) -> product * size);
    return Math.min(fraction, plan.steps()[source].rows().rowCount() / combinationCount);
  }

  /** Adds, removes or reverses one reduction at a time, while that lowers the objective. */
  Candidate improvePlan(Candidate start) {
    Candidate best = start;
    boolean hasImproved = true;
    while (hasImproved && evaluationCount < maxEvaluationCount) {
      hasImproved = false;
      for (int target = 0; target < fragmentCount; target++) {
        for (long mask = graph.vertices.get(target).possibleReducers();
            mask != 0;
            mask &= mask - 1) {
          Candidate neighbor = toggleReduction(best, Long.numberOfTrailingZeros(mask), target);
          if (neighbor != null && neighbor.objective() < best.objective() - 1e-6) {
            best = neighbor;
            hasImproved = true;
          }
        }
      }
    }
    return best;
  }

  private @Nullable Candidate toggleReduction(Candidate plan, int source, int target) {
    long[] reducers = plan.reducers().clone();
    reducers[target] ^= 1L << source;
    if ((reducers[target] & (1L << source)) != 0) {
      if (target < Long.SIZE) {
        reducers[source] &= ~(1L << target);
      }
      if (computeKeyFraction(plan, source, target) >= MAX_KEY_FRACTION
          || graph.dependsOn(source, target, reducers)) {
        return null;
      }
    }
    return evaluationCount < maxEvaluationCount ? evaluatePlan(reducers) : null;
  }
}
