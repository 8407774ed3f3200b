package io.crosswind.server.cluster.raft;

/** What this node knows about an election beyond Raft's own state. No method may block. */
public interface ElectionPolicy {
  /** Returns whether a log that ends at {@code lastIndex} may win. */
  boolean isElectable(long lastIndex);

  /** Returns false if waiting for the vote of {@code node} would only delay the outcome. */
  boolean canAnswer(String node);
}
