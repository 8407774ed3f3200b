package io.crosswind.server.security;

/**
 * The authenticated origin of a request.
 *
 * @param protocol {@code sql}, {@code http}, or {@code cluster} if a node checks a query again
 * @param address the client's IP address
 */
public record Client(String userName, String protocol, String address) {}
