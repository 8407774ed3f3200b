package io.crosswind.server.postgres;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where and as whom to connect.
 *
 * @param parameters run-time parameters for the startup message; {@code client_encoding} is always
 *     UTF8
 */
public record ConnectionOptions(
    Endpoint endpoint,
    String database,
    String user,
    @Nullable String password,
    Map<String, String> parameters,
    AuthenticationPolicy authentication) {

  public ConnectionOptions(
      Endpoint endpoint,
      String database,
      String user,
      @Nullable String password,
      Map<String, String> parameters) {
    this(endpoint, database, user, password, parameters, AuthenticationPolicy.DEFAULT);
  }

  boolean prefersTls() {
    return endpoint instanceof Endpoint.Tcp tcp && tcp.tlsMode() == Endpoint.TlsMode.PREFER;
  }

  /** Requires a TCP endpoint. */
  ConnectionOptions withoutTls() {
    var tcp = (Endpoint.Tcp) endpoint;
    return new ConnectionOptions(
        new Endpoint.Tcp(tcp.host(), tcp.port(), Endpoint.TlsMode.DISABLE, null),
        database,
        user,
        password,
        parameters,
        authentication);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return user + "@" + endpoint + "/" + database;
  }
}
