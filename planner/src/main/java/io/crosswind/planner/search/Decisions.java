package io.crosswind.planner.search;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.crosswind.planner.physical.Chooser;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Takes each pinned option and otherwise the cheapest, and records the alternatives. */
final class Decisions implements Chooser {
  /**
   * A decision sees only a part of the plan, so an option this many times as costly may still win.
   */
  private static final double MAX_COST_RATIO = 4;

  private final Map<Long, Integer> pinnedOptions;
  private final Map<Long, Integer> takenOptions = new LinkedHashMap<>();
  private final List<Alternative> alternatives = new ArrayList<>();

  /** The costs of the options of each decision. */
  private final Map<Long, double[]> costsByKey = new LinkedHashMap<>();

  /** An option that was not taken; {@code seconds} is the cost of the one that was. */
  record Alternative(long key, int option, double seconds, double costRatio) {}

  Decisions(Map<Long, Integer> pinnedOptions) {
    this.pinnedOptions = pinnedOptions;
  }

  @Override
  public int chooseOption(long key, double[] costs) {
    int cheapest = 0;
    for (int option = 1; option < costs.length; option++) {
      cheapest = costs[option] < costs[cheapest] ? option : cheapest;
    }
    int pinned = pinnedOptions.getOrDefault(key, cheapest);
    int taken = pinned < costs.length && costs[pinned] != INVALID ? pinned : cheapest;
    takenOptions.put(key, taken);
    costsByKey.put(key, costs);
    for (int option = 0; option < costs.length; option++) {
      if (option != taken && costs[option] < Math.min(UNCOSTED, MAX_COST_RATIO * costs[taken])) {
        alternatives.add(
            new Alternative(key, option, costs[cheapest], costs[option] / costs[taken]));
      }
    }
    return taken;
  }

  Map<Long, Integer> getPinnedOptions() {
    return pinnedOptions;
  }

  /** Returns the options in the order of their decisions. */
  Map<Long, Integer> getTakenOptions() {
    return takenOptions;
  }

  /** Returns the alternatives to decisions of at least {@code minSeconds}, the closest first. */
  List<Alternative> listAlternatives(double minSeconds) {
    return alternatives.stream()
        .filter(each -> each.seconds() >= minSeconds)
        .sorted(comparingDouble(Alternative::costRatio))
        .toList();
  }

  /**
   * Returns every valid option that was not taken, whatever it costs: first the cheapest of each
   * decision, then the second cheapest of each, and so on.
   */
  List<Map<Long, Integer>> listOtherOptions() {
    ListMultimap<Integer, Map<Long, Integer>> optionsByRank =
        MultimapBuilder.treeKeys().arrayListValues().build();
    costsByKey.forEach((key, costs) -> {
      List<Integer> options =
          IntStream.range(0, costs.length)
              .boxed()
              .filter(option -> !option.equals(takenOptions.get(key)) && costs[option] != INVALID)
              .sorted(comparingDouble(option -> costs[option]))
              .toList();
      for (int rank = 0; rank < options.size(); rank++) {
        optionsByRank.put(rank, Map.of(key, options.get(rank)));
      }
    });
    return List.copyOf(optionsByRank.values());
  }
}
