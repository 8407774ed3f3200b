package io.crosswind.server.cluster.querylog;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the voter under which saves are fastest. A save takes the round trip from its node to the
 * leader, plus the leader's round trip to its nearest majority.
 */
public final class LeaderPlacement {
  private static final double HALF_LIFE_SECONDS = 30;
  private static final double MIN_GAIN_MILLIS = 10;
  private static final double MIN_GAIN_RATIO = 0.2;

  /** Charged for saves from a node whose direct link to the candidate is down. */
  private static final int RELAYED_RTT_MILLIS = 500;

  /** Until queries arrive, this many are assumed to come from the first listed node. */
  private static final double PRIOR_SAVE_COUNT = 3;

  private final Map<String, Double> saveCounts = new HashMap<>();
  private long decayNanos = System.nanoTime();

  public synchronized void recordSave(String node) {
    saveCounts.merge(node, 1.0, Double::sum);
  }

  /**
   * Returns a candidate that is clearly better than {@code leader}, or the best one if the leader
   * is not a candidate.
   *
   * @param rttMillis the round trips from each candidate to every node
   */
  synchronized Optional<String> findBetterLeader(
      String leader,
      Map<String, Map<String, Integer>> rttMillis,
      Set<String> voters,
      String firstNode) {
    long nowNanos = System.nanoTime();
    double decay = Math.pow(0.5, (nowNanos - decayNanos) / 1e9 / HALF_LIFE_SECONDS);
    decayNanos = nowNanos;
    saveCounts.replaceAll((_, count) -> count * decay);
    Map<String, Double> weights = new HashMap<>(saveCounts);
    weights.merge(firstNode, PRIOR_SAVE_COUNT, Double::sum);

    Map<String, Double> saveMillis = new TreeMap<>();
    rttMillis.forEach((node, row) -> saveMillis.put(node, predictSaveMillis(row, voters, weights)));
    double currentMillis = saveMillis.getOrDefault(leader, Double.POSITIVE_INFINITY);
    return saveMillis.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .filter(best ->
            best.getValue()
                < Math.min(currentMillis - MIN_GAIN_MILLIS, currentMillis * (1 - MIN_GAIN_RATIO)))
        .map(Map.Entry::getKey);
  }

  private static int computeMajorityRttMillis(Map<String, Integer> rttMillis, Set<String> voters) {
    return voters.stream()
        .mapToInt(voter -> rttMillis.getOrDefault(voter, Integer.MAX_VALUE))
        .sorted()
        .skip(voters.size() / 2)
        .findFirst()
        .orElseThrow();
  }

  private static double predictSaveMillis(
      Map<String, Integer> rttMillis, Set<String> voters, Map<String, Double> weights) {
    double majorityMillis = computeMajorityRttMillis(rttMillis, voters);
    double totalMillis = 0;
    double totalWeight = 0;
    for (Map.Entry<String, Double> origin : weights.entrySet()) {
      int forwardMillis = rttMillis.getOrDefault(origin.getKey(), Integer.MAX_VALUE);
      totalMillis += origin.getValue() * Math.min(forwardMillis, RELAYED_RTT_MILLIS);
      totalWeight += origin.getValue();
    }
    return majorityMillis + totalMillis / totalWeight;
  }
}
