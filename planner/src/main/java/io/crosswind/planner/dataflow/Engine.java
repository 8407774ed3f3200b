package io.crosswind.planner.dataflow;

/** What evaluates a fragment. */
public enum Engine {
  SOURCE,
  JAVA,
  /** A node's private PostgreSQL. */
  POSTGRES
}
