package io.crosswind.server.security;

import org.jspecify.annotations.Nullable;

/**
 * The authenticated origin of a request.
 *
 * @param protocol {@code sql}, {@code http}, or {@code cluster} if a node checks a query again
 * @param address the client's IP address
 * @param accountId the {@link User#accountId} at the login, or null if there was no login
 */
public record Client(String userName, String protocol, String address, @Nullable String accountId) {
  public Client(String userName, String protocol, String address) {
    this(userName, protocol, address, null);
  }
}
