package io.crosswind.server.source;

/**
 * Identifies one run of one server. It is equal for all databases, roles and addresses of that
 * server, and differs for each standby or copy and after a restart. See
 * journal/source-server-instance.md.
 *
 * @param startEpochMicros when the server started, by its own clock
 * @param port the port on which the server itself listens, which may differ from the URL's
 */
public record ServerInstance(long startEpochMicros, int port) {}
