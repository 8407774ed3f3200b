package io.crosswind.server.source.mysql;

import com.google.common.primitives.Bytes;
import io.crosswind.server.config.SourceUrl;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Finds out without a login whether an address still leads to the server of a control connection. A
 * greeting has the new connection's ID, which a server takes from its counter {@code Connections}.
 */
final class AddressCheck {
  private static final byte ERROR_PACKET_TYPE = (byte) 0xFF;
  private static final int HOST_NOT_ALLOWED = 1130;

  private AddressCheck() {}

  /**
   * Returns true if another server answers at {@code host}, or one that has no account for this
   * node. Returns false if none answers.
   */
  static boolean hasMoved(SourceUrl.Host host, ControlConnection control) {
    long countBefore = readConnectionCount(control);
    byte[] greeting =
        MySqlPing.readGreeting(host.name(), host.port(), MySqlConnector.ANSWER_TIMEOUT);
    var fields = ByteBuffer.wrap(greeting).order(ByteOrder.LITTLE_ENDIAN);
    if (greeting.length > Short.BYTES && greeting[0] == ERROR_PACKET_TYPE) {
      return fields.getShort(1) == HOST_NOT_ALLOWED;
    }
    // The ID follows the server's version, and has the lowest 32 bits of the counter.
    int idIndex = Bytes.indexOf(greeting, (byte) 0) + 1;
    if (idIndex == 0 || idIndex + Integer.BYTES > greeting.length) {
      return false;
    }
    long idOffset = Integer.toUnsignedLong(fields.getInt(idIndex) - (int) countBefore);
    long newCount = Integer.toUnsignedLong((int) (readConnectionCount(control) - countBefore));
    return newCount == 0 || idOffset > newCount;
  }

  private static long readConnectionCount(ControlConnection control) {
    return control.executeAction(connection ->
        connection.executeQuery("SHOW GLOBAL STATUS LIKE 'Connections'").getFirst().getLong(1));
  }
}
