package io.crosswind.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A primary or a replica. A replica inherits its source's password and max_connections.
 *
 * @param passwordEnv the environment variable that holds the password
 * @param passwordFile the file that holds the password, instead of {@code passwordEnv}
 * @param maxConnections the limit for the server instance, over the whole cluster and all its
 *     databases; null for the default
 */
public record ServerConfig(
    String name,
    String source,
    String region,
    boolean isReplica,
    SourceUrl url,
    @Nullable String passwordEnv,
    @Nullable Path passwordFile,
    @Nullable Integer maxConnections) {
  public ServerConfig withMaxConnections(@Nullable Integer newMaxConnections) {
    return new ServerConfig(
        name, source, region, isReplica, url, passwordEnv, passwordFile, newMaxConnections);
  }

  public ServerConfig withHost(SourceUrl.Host host) {
    return new ServerConfig(
        name,
        source,
        region,
        isReplica,
        url.withHost(host),
        passwordEnv,
        passwordFile,
        maxConnections);
  }

  /** Returns a text that is equal for the URLs that spell their hosts and ports alike. */
  public String formatEndpoint() {
    return url.formatHosts();
  }
}
