package io.crosswind.server.source.postgresql;

/** A transaction that keeps its exported snapshots importable until their last lease has ended. */
interface LeaseCounter {
  void addLease();

  void removeLease();

  boolean hasLeases();
}
