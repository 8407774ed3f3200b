package io.crosswind.server.cluster;

import io.crosswind.server.cluster.raft.ElectionPolicy;
import io.crosswind.server.config.NodeConfig;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets one voter campaign: the live one with the newest log, which no other voter refuses. Raft's
 * random timeouts would take seconds, and more after a split vote or a candidate that is behind.
 */
final class GossipElectionPolicy implements ElectionPolicy {
  private static final Duration VOTE_DELAY = Duration.ofMillis(1_500);

  /** How long the preferred voter may fail to win before every voter campaigns. */
  private static final long PREFERENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final GossipMembership membership;
  private volatile long leaderSeenNanos = System.nanoTime();

  GossipElectionPolicy(GossipMembership membership) {
    this.membership = membership;
  }

  /**
   * Raft is safe only if no voter forgets an entry, which one with an old or empty disk does. A log
   * that ends before an index that any node knows to be committed therefore gets no vote.
   */
  @Override
  public boolean isElectable(long lastIndex) {
    return membership.isViewComplete(VOTE_DELAY)
        && lastIndex >= membership.getHighestCommittedIndex();
  }

  @Override
  public boolean shouldCampaign() {
    return isPreferredCandidate() || getLeaderlessNanos() > PREFERENCE_NANOS;
  }

  @Override
  public boolean canAnswer(String node) {
    return membership.isAlive(node);
  }

  /** Returns for how long no live node has claimed the leadership. Must be called often. */
  long getLeaderlessNanos() {
    long nowNanos = System.nanoTime();
    if (membership.findLeader().isPresent()) {
      leaderSeenNanos = nowNanos;
    }
    return nowNanos - leaderSeenNanos;
  }

  /** Compares the running voters other than a leader. The first listed one wins a tie. */
  boolean isPreferredCandidate() {
    Map<String, NodeStatus> candidates = new LinkedHashMap<>();
    for (NodeConfig node : membership.listNodes()) {
      membership
          .findStatus(node.id())
          .filter(status ->
              status.role().activeVoters().contains(node.id()) && status.role().leaderTerm() == 0)
          .ifPresent(status -> candidates.put(node.id(), status));
    }
    return candidates.entrySet().stream()
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparingLong(NodeStatus::lastTerm)
                    .thenComparingLong(NodeStatus::lastIndex)))
        .map(best -> best.getKey().equals(membership.getLocalNode()))
        .orElse(true);
  }
}
