package io.crosswind.server.cluster.membership;

import java.util.Map;
import java.util.Set;

/**
 * What a node does as a gateway, as far as the assignment of gateways depends on it.
 *
 * @param unresponsiveServers the node's servers that have stopped answering it
 * @param snapshotAgeMillis the age of the oldest open snapshot of each server that has one
 * @param connectedServers see {@link NodeStatus.Role}
 */
public record GatewayActivity(
    Set<String> unresponsiveServers,
    Map<String, Long> snapshotAgeMillis,
    Set<String> connectedServers) {}
