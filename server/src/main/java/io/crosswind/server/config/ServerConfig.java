package io.crosswind.server.config;

import org.jspecify.annotations.Nullable;

/**
 * A primary or a replica. A replica inherits its source's password_env and max_connections.
 *
 * @param passwordEnv the environment variable that holds the password
 * @param maxConnections the limit over the whole cluster
 */
public record ServerConfig(
    String name,
    String source,
    String region,
    boolean isReplica,
    SourceUrl url,
    @Nullable String passwordEnv,
    int maxConnections) {}
