package io.crosswind.testbed.faults;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;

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

  boolean losesDisk() {
    return this == EMPTY_DISK || this == OLD_DISK;
  }

  boolean needsOwnDisk() {
    return this == FULL_DISK || this == HUNG_DISK;
  }

  /**
   * Returns whether this fault and {@code other} may overlap on different targets. No promise
   * covers two lost logs, or a log that is rolled back while the nodes that know of it are down.
   */
  boolean canOverlap(Fault other) {
    Set<Fault> both = EnumSet.of(this, other);
    if (scope == Scope.SOURCE || other.scope == Scope.SOURCE) {
      return true;
    }
    // A restart of all nodes would undo any fault of one node's process.
    if (both.contains(KILL_ALL_NODES)) {
      return needsWan() || other.needsWan();
    }
    if (both.contains(OLD_DISK)) {
      return !Collections.disjoint(
          both,
          EnumSet.of(
              KILL_PRIVATE_POSTGRES,
              PAUSE_PRIVATE_POSTGRES,
              CUT_GATEWAY,
              SPLIT_PAIR,
              LOSSY_LINK,
              SLOW_LINKS));
    }
    return !EnumSet.of(EMPTY_DISK, CORRUPT_LOG).containsAll(both)
        && !EnumSet.of(LOSSY_LINK, SLOW_LINKS).containsAll(both);
  }
}
