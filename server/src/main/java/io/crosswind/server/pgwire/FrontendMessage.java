package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One message from a client. Reading past its end is a protocol violation. */
final class FrontendMessage {
  /** PostgreSQL's limit for a password, which may be a token with many groups. */
  private static final int MAX_LOGIN_BYTE_COUNT = 65_535;

  private final char type;
  private final ByteBuffer body;

  FrontendMessage(char type, byte[] body) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
  }

  /** Reads the length and body of a message of the login, which follow its type if it has one. */
  static FrontendMessage readLoginMessage(DataInputStream input) throws IOException {
    byte[] body = new byte[readLength(input, MAX_LOGIN_BYTE_COUNT, SqlState.PROTOCOL_VIOLATION)];
    input.readFully(body);
    return new FrontendMessage('\0', body);
  }

  /** Reads a length word and returns the length of the body. */
  static int readLength(DataInputStream input, int maxLength, String excessSqlState)
      throws IOException {
    int length = input.readInt();
    if (length < Integer.BYTES || length > maxLength) {
      throw new QueryException(
          length > maxLength ? excessSqlState : SqlState.PROTOCOL_VIOLATION,
          "invalid message length %d: expected 4 to %d bytes".formatted(length, maxLength));
    }
    return length - Integer.BYTES;
  }

  char getType() {
    return type;
  }

  int getLength() {
    return body.capacity();
  }

  char readCharacter() {
    return (char) requireBytes(1).get();
  }

  int readUnsignedShort() {
    return Short.toUnsignedInt(requireBytes(Short.BYTES).getShort());
  }

  int readInt() {
    return requireBytes(Integer.BYTES).getInt();
  }

  /** Reads a length and that many bytes; the length -1 is NULL. */
  byte @Nullable [] readValue() {
    int length = readInt();
    return length == -1 ? null : readBytes(length);
  }

  byte[] readRemainingBytes() {
    return readBytes(body.remaining());
  }

  String readString() {
    int length = 0;
    while (requireBytes(length + 1).get(body.position() + length) != 0) {
      length++;
    }
    String text = decodeText(readBytes(length));
    body.get();
    return text;
  }

  /** Reads a 16-bit count and that many elements. */
  <T extends @Nullable Object> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remainingCount = readUnsignedShort(); remainingCount > 0; remainingCount--) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  /** Reads format codes, as true for binary. */
  List<Boolean> readFormats() {
    return readList(() -> {
      int code = readUnsignedShort();
      if (code > 1) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
      }
      return code == 1;
    });
  }

  static String decodeText(byte[] bytes) {
    QueryError error =
        QueryError.of(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (text.indexOf('\0') >= 0) {
        throw new QueryException(error);
      }
      return text;
    } catch (CharacterCodingException failure) {
      throw new QueryException(error, failure);
    }
  }

  private byte[] readBytes(int length) {
    requireBytes(length);
    byte[] bytes = new byte[length];
    body.get(bytes);
    return bytes;
  }

  private ByteBuffer requireBytes(int length) {
    if (length < 0 || length > body.remaining()) {
      throw new QueryException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    return body;
  }
}
