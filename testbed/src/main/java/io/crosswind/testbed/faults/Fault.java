package io.crosswind.testbed.faults;

import io.crosswind.testbed.wan.Site;
import java.util.EnumSet;

/** The kinds of fault. */
enum Fault {
  KILL_NODE(Scope.ONE_NODE),
  PAUSE_NODE(Scope.ONE_NODE),
  ISOLATE_NODE(Scope.ONE_NODE),
  /** The node hears the other nodes, but they do not hear it. */
  DROP_OUTGOING(Scope.ONE_NODE),
  DROP_INCOMING(Scope.ONE_NODE),
  EMPTY_DISK(Scope.ONE_NODE),
  /** The node returns with a copy of its data directory from a few seconds earlier. */
  OLD_DISK(Scope.ONE_NODE),
  STOP_NODE(Scope.ONE_NODE),
  KILL_PRIVATE_POSTGRES(Scope.ONE_NODE),
  PAUSE_PRIVATE_POSTGRES(Scope.ONE_NODE),
  /** Every write to the disk of the node and its private PostgreSQL blocks. Needs root. */
  HUNG_DISK(Scope.ONE_NODE),
  /** The node is killed, and returns with one byte changed in its open log segment. */
  CORRUPT_LOG(Scope.ONE_NODE),
  /** The node cannot reach the sources of its region, while the other nodes can. */
  CUT_GATEWAY(Scope.ONE_NODE),
  /** The disk of the node and its private PostgreSQL has no free block. Needs root. */
  FULL_DISK(Scope.ONE_NODE),
  /** Every file write of the JVM fails while the disk shows free space: its size limit is 0. */
  FAILED_WRITES(Scope.ONE_NODE),
  /** The node restarts with its wall clock two minutes ahead or behind. Needs libfaketime. */
  CLOCK_SKEW(Scope.ONE_NODE),
  /** Two nodes cannot reach each other, while both reach the others. */
  SPLIT_PAIR(Scope.CLUSTER),
  PARTITION_REGION(Scope.CLUSTER),
  LOSSY_LINK(Scope.CLUSTER),
  /** Every link between regions carries 2 Mbit/s, with or without 1% loss. */
  SLOW_LINKS(Scope.CLUSTER),
  KILL_ALL_NODES(Scope.CLUSTER),
  CRASH_SOURCE(Scope.SOURCE),
  PAUSE_SOURCE(Scope.SOURCE),
  DROP_CONNECTIONS(Scope.SOURCE),
  /** TRUNCATE and reload, a rewriting ALTER TABLE, or VACUUM FULL. None changes the rows. */
  REWRITE_TABLE(Scope.SOURCE),
  PAUSE_REPLAY(Scope.SOURCE);

  enum Scope {
    ONE_NODE,
    CLUSTER,
    SOURCE
  }

  final Scope scope;

  Fault(Scope scope) {
    this.scope = scope;
  }

  boolean needsWan() {
    return switch (this) {
      case ISOLATE_NODE,
          DROP_OUTGOING,
          DROP_INCOMING,
          SPLIT_PAIR,
          PARTITION_REGION,
          LOSSY_LINK,
          SLOW_LINKS,
          CUT_GATEWAY ->
          true;
      default -> false;
    };
  }

  /** Returns whether this fault affects the processes, disk or clock of one node. */
  boolean isNodeLocal() {
    return scope == Scope.ONE_NODE && !needsWan();
  }

  /**
   * Returns whether this fault, injected at {@code target} and {@code peer}, kills or stalls the
   * node at {@code site}, or keeps its messages from another node. A drain is no failure.
   */
  boolean failsNode(Site site, Site target, Site peer) {
    return switch (this) {
      case KILL_ALL_NODES -> true;
      case KILL_NODE,
          PAUSE_NODE,
          ISOLATE_NODE,
          DROP_OUTGOING,
          DROP_INCOMING,
          EMPTY_DISK,
          OLD_DISK,
          CORRUPT_LOG,
          HUNG_DISK,
          CLOCK_SKEW ->
          site.equals(target);
      case SPLIT_PAIR -> site.equals(target) || site.equals(peer);
      case PARTITION_REGION -> site.region().equals(target.region());
      case LOSSY_LINK ->
          site.region().equals(target.region()) || site.region().equals(peer.region());
      default -> false;
    };
  }

  boolean losesDisk() {
    return this == EMPTY_DISK || this == OLD_DISK;
  }

  boolean needsOwnDisk() {
    return this == FULL_DISK || this == HUNG_DISK;
  }

  /**
   * Returns whether this fault and {@code other} may overlap on different targets. Two lost disks
   * are a majority of the voters, and the two faults of link quality set the same queues.
   */
  boolean canOverlap(Fault other) {
    return !(losesDisk() && other.losesDisk())
        && !EnumSet.of(LOSSY_LINK, SLOW_LINKS).containsAll(EnumSet.of(this, other));
  }

  /** Returns whether this fault alone can make a source or the quorum unavailable. */
  boolean canCauseOutage() {
    return EnumSet.of(
            KILL_ALL_NODES,
            PARTITION_REGION,
            CRASH_SOURCE,
            PAUSE_SOURCE,
            DROP_CONNECTIONS,
            REWRITE_TABLE)
        .contains(this);
  }
}
