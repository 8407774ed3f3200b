package io.crosswind.server.cluster.membership;

import java.util.Map;

/** Each server's gateway. An epoch is the version of the table in which the assignment was made. */
public record GatewayTable(long version, Map<String, Assignment> assignments) {
  public static final GatewayTable EMPTY = new GatewayTable(0, Map.of());

  public record Assignment(String node, long epoch) {}
}
