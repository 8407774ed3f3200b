package io.crosswind.server.cluster;

import java.util.Map;

/** Each server's gateway. An epoch is the version of the table in which the assignment was made. */
record GatewayTable(long version, Map<String, Assignment> assignments) {
  static final GatewayTable EMPTY = new GatewayTable(0, Map.of());

  record Assignment(String node, long epoch) {}
}
