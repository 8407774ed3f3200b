package io.crosswind.server.security;

/**
 * The authenticated origin of a request.
 *
 * @param protocol {@code sql} or {@code http}
 * @param address the client's IP address
 */
public record Client(String userName, String protocol, String address) {}
