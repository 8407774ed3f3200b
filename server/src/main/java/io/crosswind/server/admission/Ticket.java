package io.crosswind.server.admission;

import java.util.concurrent.CompletableFuture;

/** One query's entry in the {@link QueryQueue}, whose monitor guards the mutable fields. */
final class Ticket {
  final String user;
  final CompletableFuture<Boolean> start = new CompletableFuture<>();
  final long arrivalNanos;
  QueryDemand demand;
  State state;

  /** Its user's unfinished work on arrival, with its own. */
  double userSeconds;

  /** Its own part of {@link #userSeconds}. */
  double seconds;

  /** The work of the later queries that have overtaken it. */
  double overtakenSeconds;

  /** How many times longer it has run than the started work allows; at least 1. */
  double overrunFactor = 1;

  long startNanos;

  /** When it starts whatever the load, or, once started, when its charges expire. */
  long deadlineNanos;

  /** A reader's work follows another query's, so it must not keep that one from starting. */
  boolean isReader;

  /** See {@link QueryDemand#isIdleAtNodes}. Its charges at nodes do not count meanwhile. */
  boolean isIdleAtNodes;

  enum State {
    PLANNING,
    WAITING,
    STARTED,
    ENDED
  }

  Ticket(String user, QueryDemand demand, State state, long arrivalNanos) {
    this.user = user;
    this.demand = demand;
    this.state = state;
    this.arrivalNanos = arrivalNanos;
  }
}
