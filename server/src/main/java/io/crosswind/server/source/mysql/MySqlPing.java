package io.crosswind.server.source.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Waits for a server's greeting, and then lets the server reject a login. A server blocks a host
 * after {@code max_connect_errors} incomplete handshakes, but does not count rejected logins.
 */
final class MySqlPing {
  private static final byte[] EMPTY_PASSWORD_RESPONSE = {0, 0, 0, 3};
  private static final int AUTHENTICATION_SWITCH_TYPE = 0xFE;
  private static final int HEADER_BYTE_COUNT = 4;

  private MySqlPing() {}

  /** Returns whether the server has sent a packet within {@code timeout}. */
  static boolean pingServer(String host, int port, Duration timeout) {
    return readGreeting(host, port, timeout).length > 0;
  }

  /**
   * Returns the payload of the server's first packet, which is empty after a failure or timeout.
   */
  static byte[] readGreeting(String host, int port, Duration timeout) {
    var socket = new Socket();
    byte[] greeting = {};
    try {
      socket.connect(new InetSocketAddress(host, port), (int) timeout.toMillis());
      socket.setSoTimeout((int) timeout.toMillis());
      greeting = readPacket(socket);
      return greeting;
    } catch (IOException _) {
      return greeting;
    } finally {
      boolean needsGreeting = greeting.length == 0;
      Thread.startVirtualThread(() -> completeHandshake(socket, needsGreeting));
    }
  }

  /** Also waits for a greeting that was too late for the ping. Closes {@code socket}. */
  private static void completeHandshake(Socket socket, boolean needsGreeting) {
    try (socket) {
      socket.setSoTimeout((int) MySqlConnector.ANSWER_TIMEOUT.toMillis());
      if (needsGreeting && readPacketType(socket) < 0) {
        return;
      }
      socket.getOutputStream().write(createLoginRequest());
      if (readPacketType(socket) == AUTHENTICATION_SWITCH_TYPE) {
        socket.getOutputStream().write(EMPTY_PASSWORD_RESPONSE);
        var _ = readPacketType(socket);
      }
    } catch (IOException _) {
      // The ping's result does not depend on the handshake.
    }
  }

  /**
   * Returns a login request of protocol 4.1, without a password. MySQL counts one without {@code
   * CLIENT_PLUGIN_AUTH} as an incomplete handshake. The user's name is new each time, because the
   * plugin {@code connection_control} holds a connection ever longer for each failure of one name.
   */
  private static byte[] createLoginRequest() {
    String payload =
        "\0\202\10\0"
            + "\0\0\0\1"
            + "\55"
            + "\0".repeat(23)
            + "crosswind-ping-%08x\0".formatted(ThreadLocalRandom.current().nextInt())
            + "\0"
            + "caching_sha2_password\0";
    return ((char) payload.length() + "\0\0\1" + payload).getBytes(ISO_8859_1);
  }

  /** Consumes a packet, and returns its first byte, or -1 if there is none. */
  private static int readPacketType(Socket socket) throws IOException {
    byte[] payload = readPacket(socket);
    return payload.length == 0 ? -1 : Byte.toUnsignedInt(payload[0]);
  }

  /** Returns the payload of a packet of under 64 KiB, which is empty at the end of the stream. */
  private static byte[] readPacket(Socket socket) throws IOException {
    InputStream input = socket.getInputStream();
    byte[] header = input.readNBytes(HEADER_BYTE_COUNT);
    return input.readNBytes(
        header.length < HEADER_BYTE_COUNT
            ? 0
            : Byte.toUnsignedInt(header[0]) | Byte.toUnsignedInt(header[1]) << 8);
  }
}
