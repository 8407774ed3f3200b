package io.crosswind.server.config;

import org.jspecify.annotations.Nullable;

/**
 * One Crosswind process.
 *
 * @param host the address that other nodes connect to
 * @param listenHost the address that all ports bind to; defaults to {@code host}
 * @param isVoter whether the node stores the query log and votes in elections
 * @param memoryMb the memory budget for intermediate results; null to derive it from the heap size
 */
public record NodeConfig(
    String id,
    String region,
    String host,
    String listenHost,
    int sqlPort,
    int httpPort,
    int clusterPort,
    boolean isVoter,
    @Nullable Integer memoryMb) {}
