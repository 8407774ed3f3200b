package io.crosswind.server.security;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated origin of a request.
 *
 * @param protocol {@code sql}, {@code http}, or {@code cluster} if a node checks a query again
 * @param address the client's IP address
 * @param accountId the {@link User#accountId} at the login, or null if there was no login
 * @param identity null for a user of the users file
 * @param serviceAccount the client that has assumed this user's role, or null
 */
public record Client(
    String userName,
    String protocol,
    String address,
    @Nullable String accountId,
    @Nullable Identity identity,
    @Nullable Client serviceAccount) {
  public Client(String userName, String protocol, String address) {
    this(userName, protocol, address, null, null, null);
  }

  /** Returns the user of an accepted query. {@code directoryGroups} is null for a local user. */
  public static Client ofAcceptedQuery(String userName, @Nullable List<String> directoryGroups) {
    var client = new Client(userName, "cluster", "");
    return directoryGroups == null
        ? client
        : client.withIdentity(new Identity.Fixed(userName, directoryGroups));
  }

  Client withIdentity(Identity newIdentity) {
    return new Client(newIdentity.userName(), protocol, address, null, newIdentity, serviceAccount);
  }
}
