package io.crosswind.testbed.faults;

/** The kinds of fault. Each one is undone before the next begins. */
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
  KILL_ALL_NODES(Scope.CLUSTER),
  CRASH_SOURCE(Scope.SOURCE),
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
      case ISOLATE_NODE, DROP_OUTGOING, DROP_INCOMING, SPLIT_PAIR, PARTITION_REGION, LOSSY_LINK ->
          true;
      default -> false;
    };
  }

  boolean losesDisk() {
    return this == EMPTY_DISK || this == OLD_DISK;
  }
}
