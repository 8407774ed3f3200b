package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.LargeArrays;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** Reads backend messages one at a time and decodes their fields from its buffer. */
final class MessageReader {
  private static final int HEADER_BYTE_COUNT = 5;
  private static final int MAX_ERROR_FIELD_BYTE_COUNT = 4 * QueryError.MAX_TEXT_LENGTH;
  private static final int IDLE_CAPACITY = 8 * 1024;
  private static final int STREAMING_CAPACITY = 128 * 1024;
  private static final int MAX_ROW_BYTE_COUNT = 128 * 1024 * 1024;

  private final InputStream input;
  private ByteBuffer buffer = ByteBuffer.allocate(IDLE_CAPACITY);
  private int messageEnd;
  private int dataEnd;

  MessageReader(InputStream input) {
    this.input = input;
  }

  /** Skips what is left of the current message, buffers the next one and returns its type. */
  char readMessage() throws IOException {
    buffer.position(messageEnd);
    bufferBytes(HEADER_BYTE_COUNT);
    char type = (char) buffer.get();
    int length = buffer.getInt() - Integer.BYTES;
    if (length > MAX_ROW_BYTE_COUNT && type == 'D') {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of %d bytes exceeds the limit of %d bytes".formatted(length, MAX_ROW_BYTE_COUNT));
    }
    if (length < 0 || length > MAX_ROW_BYTE_COUNT) {
      throw new IOException("the peer does not speak the PostgreSQL protocol");
    }
    bufferBytes(length);
    messageEnd = buffer.position() + length;
    return type;
  }

  short readShort() {
    return buffer.getShort();
  }

  int readInt() {
    return buffer.getInt();
  }

  byte readByte() {
    return buffer.get();
  }

  byte[] readRemainingBytes() {
    byte[] bytes = new byte[messageEnd - buffer.position()];
    buffer.get(bytes);
    return bytes;
  }

  String readString() {
    return readString(Integer.MAX_VALUE);
  }

  /** Skips the string's bytes after the first {@code maxByteCount}. */
  private String readString(int maxByteCount) {
    int start = buffer.position();
    int end = start;
    while (buffer.get(end) != 0) {
      end++;
    }
    buffer.position(end + 1);
    return new String(buffer.array(), start, Math.min(end - start, maxByteCount), UTF_8);
  }

  /** Appends the current DataRow to {@code builder}. */
  void readRow(RowReader builder) {
    builder.readRow(buffer, buffer.position() + Short.BYTES);
  }

  /** Decodes the current ErrorResponse. An error that ends the session is transient. */
  QueryError readError() {
    Map<Character, String> fields = new HashMap<>();
    for (byte code = readByte(); code != 0; code = readByte()) {
      fields.put(
          (char) code,
          QueryError.truncateText(
              readString(MAX_ERROR_FIELD_BYTE_COUNT), QueryError.MAX_TEXT_LENGTH));
    }
    boolean isFatal = !fields.getOrDefault('V', "FATAL").equals("ERROR");
    return new QueryError(
        fields.getOrDefault('C', SqlState.INTERNAL_ERROR),
        fields.getOrDefault('M', ""),
        // Only the context names the line of a file that COPY rejects.
        fields.getOrDefault(
            'D', fields.getOrDefault('W', "").startsWith("COPY ") ? fields.get('W') : null),
        fields.get('H'),
        Integer.parseInt(fields.getOrDefault('P', "0")),
        0,
        isFatal ? QueryError.Kind.TRANSIENT : QueryError.Kind.PERMANENT);
  }

  /** Frees a buffer that a large result has grown, unless it holds unread messages. */
  void shrinkBuffer() {
    if (messageEnd == dataEnd && buffer.capacity() > IDLE_CAPACITY) {
      buffer = ByteBuffer.allocate(IDLE_CAPACITY);
      messageEnd = 0;
      dataEnd = 0;
    }
  }

  private void bufferBytes(int byteCount) throws IOException {
    int unreadCount = dataEnd - buffer.position();
    if (unreadCount >= byteCount) {
      return;
    }
    boolean wasFull = dataEnd == buffer.capacity();
    int capacity = Math.max(byteCount, wasFull ? STREAMING_CAPACITY : 0);
    ByteBuffer target =
        capacity > buffer.capacity()
            ? ByteBuffer.wrap(LargeArrays.allocateBytes(capacity))
            : buffer;
    System.arraycopy(buffer.array(), buffer.position(), target.array(), 0, unreadCount);
    buffer = target.position(0);
    dataEnd = unreadCount;
    while (dataEnd < byteCount) {
      int readCount = input.read(buffer.array(), dataEnd, buffer.capacity() - dataEnd);
      if (readCount < 0) {
        throw new EOFException("the server closed the connection");
      }
      dataEnd += readCount;
    }
  }
}
