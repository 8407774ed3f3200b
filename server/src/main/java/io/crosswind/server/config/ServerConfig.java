package io.crosswind.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A primary or a replica. A replica inherits its source's password and max_connections.
 *
 * @param passwordEnv the environment variable that holds the password
 * @param passwordFile the file that holds the password, instead of {@code passwordEnv}
 * @param maxConnections the limit over the whole cluster
 */
public record ServerConfig(
    String name,
    String source,
    String region,
    boolean isReplica,
    SourceUrl url,
    @Nullable String passwordEnv,
    @Nullable Path passwordFile,
    int maxConnections) {}
