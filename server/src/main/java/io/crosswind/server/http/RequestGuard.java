package io.crosswind.server.http;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.javalin.security.BasicAuthCredentials;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Authenticates a request, and refuses one that another site made a browser send. */
final class RequestGuard {
  private static final String ANONYMOUS_USER = "anonymous";
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String CLIENT_ATTRIBUTE = Client.class.getName();

  private final AccessControl accessControl;
  private final InetSocketAddress address;

  RequestGuard(AccessControl accessControl, InetSocketAddress address) {
    this.accessControl = accessControl;
    this.address = address;
  }

  static Client getClient(Context context) {
    return Objects.requireNonNull(context.attribute(CLIENT_ATTRIBUTE));
  }

  void checkRequest(Context context) {
    checkOrigin(context);
    context.attribute(CLIENT_ATTRIBUTE, authenticateClient(context));
  }

  private void checkOrigin(Context context) {
    String origin = context.header("Origin");
    boolean isForeignOrigin =
        origin != null && !origin.replaceFirst("^https?://", "").equals(context.host());
    String fetchSite = Objects.requireNonNullElse(context.header("Sec-Fetch-Site"), "none");
    // A link from another site may open the console, which changes nothing.
    boolean isForeignSite =
        !Set.of("none", "same-origin").contains(fetchSite) && !context.path().equals("/");
    if (isForeignOrigin || isForeignSite) {
      throw new ApiException(
          HttpStatus.FORBIDDEN, SqlState.INSUFFICIENT_PRIVILEGE, "cross-site requests are refused");
    }
    // Without passwords only the address protects a loopback node, and DNS rebinding evades that.
    String host = context.req().getServerName();
    if (!accessControl.requiresPassword()
        && address.getAddress().isLoopbackAddress()
        && !InetAddresses.isUriInetAddress(host)
        && !Ascii.equalsIgnoreCase(host, "localhost")
        && !Ascii.equalsIgnoreCase(host, address.getHostString())) {
      throw new ApiException(
          HttpStatus.FORBIDDEN,
          SqlState.INSUFFICIENT_PRIVILEGE,
          "host \"%s\" is not this node's; use localhost or an IP address".formatted(host));
    }
  }

  private Client authenticateClient(Context context) {
    String authorization = Objects.requireNonNullElse(context.header("Authorization"), "");
    if (accessControl.requiresPassword()
        && authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return accessControl.verifyToken(
          accessControl.createClient(ANONYMOUS_USER, "http", context.ip()),
          authorization.substring(BEARER_PREFIX.length()).strip());
    }
    Optional<BasicAuthCredentials> credentials = readCredentials(context);
    var client =
        accessControl.createClient(
            credentials.map(BasicAuthCredentials::getUsername).orElse(ANONYMOUS_USER),
            "http",
            context.ip());
    if (accessControl.requiresPassword()) {
      String password =
          credentials
              .orElseThrow(() ->
                  new QueryException(
                      SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                      "send a user name and password with HTTP Basic authentication"))
              .getPassword();
      return accessControl.verifyPassword(client, password);
    }
    return client;
  }

  private static Optional<BasicAuthCredentials> readCredentials(Context context) {
    try {
      return Optional.ofNullable(context.basicAuthCredentials());
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformedHeader) {
      return Optional.empty();
    }
  }
}
