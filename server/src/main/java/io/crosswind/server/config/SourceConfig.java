package io.crosswind.server.config;

import java.util.List;

/**
 * One source database.
 *
 * @param servers the primary, which has the source's name, followed by the replicas
 */
public record SourceConfig(String name, List<ServerConfig> servers) {}
