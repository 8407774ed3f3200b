package io.crosswind.server.postgres;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;

/** Asks whether a server answers on a new connection, without a login. */
public final class ServerPing {
  private ServerPing() {}

  private enum Outcome {
    ANSWERED,
    UNANSWERED,
    FAILED
  }

  /** {@code timeout} applies to the TCP handshake, and again to the answer. */
  public static boolean pingServer(String host, int port, Duration timeout) {
    return sendPing(host, port, timeout) == Outcome.ANSWERED;
  }

  /**
   * Returns whether the server's host accepts a connection, on which the server does not answer.
   */
  public static boolean isServerStalled(String host, int port, Duration timeout) {
    return sendPing(host, port, timeout) == Outcome.UNANSWERED;
  }

  private static Outcome sendPing(String host, int port, Duration timeout) {
    try (var socket = new Socket()) {
      socket.setSoTimeout((int) timeout.toMillis());
      socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
      socket.getOutputStream().write(Transport.SSL_REQUEST);
      try {
        return socket.getInputStream().read() >= 0 ? Outcome.ANSWERED : Outcome.FAILED;
      } catch (SocketTimeoutException _) {
        return Outcome.UNANSWERED;
      }
    } catch (IOException _) {
      return Outcome.FAILED;
    }
  }
}
