package io.crosswind.server.cluster;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells every other node, at once when its {@code role} changes, within a second of any
 * other change, and every few seconds.
 *
 * @param highestCommittedIndex the highest log index that the node has heard to be committed
 * @param nodeRttMillis the recent minimum round trip to each other node
 * @param regionRttMillis the round trip to the source servers of each other region
 * @param snapshotAgeMillis the age of the node's oldest open snapshot of each server that has one
 */
record NodeStatus(
    long incarnation,
    long sequenceNumber,
    Role role,
    long highestCommittedIndex,
    Map<String, Integer> nodeRttMillis,
    Map<String, Integer> regionRttMillis,
    Map<String, Long> snapshotAgeMillis) {
  /** Stands for every user in {@link Role#usersOverLogBudget}. No user has this name. */
  static final String ALL_USERS = "";

  NodeStatus withSequenceNumber(long number) {
    return new NodeStatus(
        incarnation,
        number,
        role,
        highestCommittedIndex,
        nodeRttMillis,
        regionRttMillis,
        snapshotAgeMillis);
  }

  /**
   * The part of the status that other nodes must learn at once.
   *
   * @param leaderTerm the Raft term if the node is the leader, else 0
   * @param hasLog whether the node holds any log entry
   * @param activeVoters the voters according to the node's log
   * @param configuredVoters the voters according to the node's configuration file
   * @param usersOverLogBudget the users for whose queries the node has no room until some expire
   * @param leaderlessLastIndex the last index of the node's log if it knows no leader, else null
   * @param serverReachability whether the node can connect to each server that some node cannot
   */
  record Role(
      boolean isDraining,
      long leaderTerm,
      boolean hasLog,
      long gatewayVersion,
      long viewVersion,
      Set<String> activeVoters,
      Set<String> configuredVoters,
      Set<String> usersOverLogBudget,
      @Nullable Long leaderlessLastIndex,
      Map<String, Boolean> serverReachability) {}
}
