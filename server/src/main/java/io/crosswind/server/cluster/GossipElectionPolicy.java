package io.crosswind.server.cluster;

import io.crosswind.server.cluster.raft.ElectionPolicy;
import java.time.Duration;

/** Restricts elections by what the nodes tell each other outside Raft. */
record GossipElectionPolicy(GossipMembership membership) implements ElectionPolicy {
  private static final Duration VOTE_DELAY = Duration.ofMillis(1_500);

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
  public boolean canAnswer(String node) {
    return membership.isAlive(node);
  }
}
