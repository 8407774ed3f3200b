package io.crosswind.testbed.switching;

/** A change of the ledger server that a query reads, or of that server's links. */
enum Event {
  SOURCE_SLOWS_4X,
  SOURCE_SLOWS_12X,

  /** 4 times slower for a tenth of the query's time, so that staying is right. */
  SOURCE_SLOWS_BRIEFLY,

  /** The query's backends stop for three times the query's time; the server stays idle. */
  SOURCE_STALLS,

  /** The primary is 12 times slower until the event. A replica is 4 times slower throughout. */
  SOURCE_RECOVERS,

  LINK_DROPS_TO_2_PERCENT,
  LINK_LOSES_2_PERCENT,

  /** 2% of the bandwidth, with 200 ms more delay and 2% loss. */
  LINK_CLIFF,

  LINK_OUTAGE;

  boolean changesLink() {
    return this == LINK_DROPS_TO_2_PERCENT
        || this == LINK_LOSES_2_PERCENT
        || this == LINK_CLIFF
        || this == LINK_OUTAGE;
  }

  /** Returns whether the event's conditions last, so that a query can start under them. */
  boolean isPersistent() {
    return this != SOURCE_SLOWS_BRIEFLY && this != SOURCE_STALLS;
  }
}
