package io.crosswind.planner.optimizer.fragment;

import java.util.List;
import java.util.Map;

/**
 * One way to split a query into fragments.
 *
 * @param fragments by ID, each after its inputs; the last is the result
 * @param keyColumns by key source ID, where its keys are; absent if no fragment outputs them
 * @param optionCounts by name, the number of options of each decision that shaped it
 */
public record Decomposition(
    List<Fragment> fragments,
    Map<Integer, KeyColumn> keyColumns,
    Map<String, Integer> optionCounts) {
  public record KeyColumn(int fragmentId, int columnIndex) {}

  Fragment getRoot() {
    return fragments.getLast();
  }
}
