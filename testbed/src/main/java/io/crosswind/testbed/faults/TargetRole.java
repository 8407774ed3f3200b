package io.crosswind.testbed.faults;

/** The role by which the node of a fault is chosen. It coordinates queries in any case. */
enum TargetRole {
  ANY,
  /** The leader of the query log. */
  LEADER,
  /** The gateway of a source that another node's queries are reading. */
  GATEWAY
}
