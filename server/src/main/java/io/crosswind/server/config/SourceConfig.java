package io.crosswind.server.config;

import java.util.List;

/**
 * One source database.
 *
 * @param servers the primary, which has the source's name, followed by the replicas
 */
public record SourceConfig(String name, List<ServerConfig> servers) {
  /**
   * Returns the role and the primary's database, which together decide what rows the source has.
   */
  public String formatIdentity() {
    SourceUrl url = servers.getFirst().url();
    return url.user() + "@" + url.formatAddress();
  }
}
