package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.optimizer.fragment.Fragment;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as one plan computes it: with its reductions, its sites and its predicted times.
 *
 * @param key identifies its rows in this query; the logical key of its stages
 * @param inputs by fragment ID
 * @param keys by key source ID, for the key filters that the plan applies
 * @param rows of all its partitions together
 * @param prior for the largest partition, from statistics alone
 * @param expected for the largest partition
 * @param filtering null unless the step is a filter at the gateways
 * @param costSeconds what it adds to a plan's objective besides the critical path
 */
public record Step(
    long key,
    long shape,
    FragmentGraph.Vertex vertex,
    Map<Integer, Step> inputs,
    Map<Integer, Keys> keys,
    RowEstimate rows,
    Work prior,
    Work expected,
    List<Location> locations,
    double costSeconds,
    @Nullable Filtering filtering) {
  /** The gateways apply {@code filter} to the output of {@code scan}, which lacks its keys. */
  public record Filtering(Step scan, GatewayFilter filter) {}

  public record Keys(Step step, int columnIndex) {
    public RowEstimate.ValueEstimate getValues() {
      return step.rows().columns().get(columnIndex);
    }

    public double getByteCount() {
      return getValues().distinctCount() * (getValues().widthBytes() + 1);
    }
  }

  /**
   * The part of the output that appears on one node.
   *
   * @param share its fraction of the output
   * @param nodeShare the fraction of the output in all locations on {@code node}
   * @param deliveredNodes the nodes that already have it
   */
  public record Location(
      String node,
      double share,
      double nodeShare,
      double finishSeconds,
      Set<String> deliveredNodes) {}

  /**
   * Returns whether the step joins the rows that {@code source} comes from. Its key filter is then
   * not sent: PostgreSQL would count its selectivity twice and choose nested loops over arrays.
   */
  public boolean isShipped(Keys source) {
    return inputs.values().stream().anyMatch(input -> input.key() == source.step().key());
  }

  /** Returns the keys that travel to the step's sources as arrays of their own. */
  public List<Keys> listSentKeys() {
    return keys.values().stream().filter(each -> !isShipped(each)).toList();
  }

  public Keys getKeys(int keySourceId) {
    return Objects.requireNonNull(keys.get(keySourceId));
  }

  public Step withWork(RowEstimate newRows, Work newPrior, Work newExpected) {
    return new Step(
        key,
        shape,
        vertex,
        inputs,
        keys,
        newRows,
        newPrior,
        newExpected,
        locations,
        costSeconds,
        filtering);
  }

  public Step withLocations(List<Location> newLocations, double newCostSeconds) {
    return new Step(
        key,
        shape,
        vertex,
        inputs,
        keys,
        rows,
        prior,
        expected,
        newLocations,
        newCostSeconds,
        filtering);
  }

  public Step withoutKeys() {
    return new Step(
        key,
        shape,
        vertex,
        inputs,
        Map.of(),
        rows,
        prior,
        expected,
        locations,
        costSeconds,
        filtering);
  }

  public double getFinishSeconds() {
    double seconds = 0;
    for (Location location : locations) {
      seconds = Math.max(seconds, location.finishSeconds());
    }
    return seconds;
  }

  public Fragment getFragment() {
    return vertex.fragment();
  }

  public double getByteCount() {
    return rows.rowCount() * rows.getRowWidth();
  }

  /** Returns this step and those that it depends on, each once and after its dependencies. */
  public Collection<Step> listSteps() {
    Map<Long, Step> steps = new LinkedHashMap<>();
    collectSteps(steps);
    return steps.values();
  }

  private void collectSteps(Map<Long, Step> steps) {
    if (!steps.containsKey(key)) {
      inputs.values().forEach(input -> input.collectSteps(steps));
      keys.values().forEach(each -> each.step().collectSteps(steps));
      if (filtering != null) {
        filtering.scan().collectSteps(steps);
      }
      steps.put(key, this);
    }
  }
}
