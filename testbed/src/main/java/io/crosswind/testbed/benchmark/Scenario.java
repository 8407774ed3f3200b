package io.crosswind.testbed.benchmark;

/** The kinds of benchmark run. {@link TraceGenerator} defines the traces. */
public enum Scenario {
  /** Each template on its own, one query at a time, with its WAN bytes and source CPU. */
  SERIAL,
  /** Poisson arrivals with idle sources and uncongested links. */
  STEADY,
  /** Sources slow down and links congest, with a change about every second. */
  SHIFTING,
  /** A source or a link collapses just after a heavy query has started. */
  CLIFF,
  /** Bursts of arrivals within one second. */
  HERD,
  /** The bursts of {@link #HERD} under the conditions of {@link #SHIFTING}. */
  SHIFTING_HERD,
  /** Arrivals above capacity, followed by a recovery at the normal rate. */
  OVERLOAD
}
