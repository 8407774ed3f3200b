package io.crosswind.server.postgres;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;

/** Asks whether a server answers on a new connection, without a login. */
public final class ServerPing {
  private ServerPing() {}

  /** {@code timeout} applies to the TCP handshake, and again to the answer. */
  public static boolean pingServer(String host, int port, Duration timeout) {
    try (var socket = new Socket()) {
      socket.setSoTimeout((int) timeout.toMillis());
      socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
      socket.getOutputStream().write(Transport.SSL_REQUEST);
      return socket.getInputStream().read() >= 0;
    } catch (IOException _) {
      return false;
    }
  }
}
