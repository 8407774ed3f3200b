package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.LargeArrays;
import io.crosswind.server.batch.ShortCopies;
import io.crosswind.server.batch.TextColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Buffers protocol messages of either direction until {@link #flush}. */
public final class MessageWriter {
  private static final int INITIAL_CAPACITY = 8 * 1024;
  private static final int MAX_RETAINED_CAPACITY = 256 * 1024;

  private final OutputStream output;
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY);
  private int lengthOffset;

  /** Where the latest message starts in the buffer. */
  private int messageOffset;

  public MessageWriter(OutputStream output) {
    this.output = output;
  }

  public MessageWriter startMessage(char type) {
    messageOffset = buffer.position();
    return writeByte(type).startUntypedMessage();
  }

  MessageWriter startUntypedMessage() {
    lengthOffset = buffer.position();
    return writeInt(0);
  }

  public void finishMessage() {
    buffer.putInt(lengthOffset, buffer.position() - lengthOffset);
  }

  public MessageWriter writeByte(int value) {
    reserveBytes(1).put((byte) value);
    return this;
  }

  public MessageWriter writeShort(int value) {
    reserveBytes(2).putShort((short) value);
    return this;
  }

  public MessageWriter writeInt(int value) {
    reserveBytes(4).putInt(value);
    return this;
  }

  public MessageWriter writeBytes(byte[] bytes) {
    return writeBytes(bytes, 0, bytes.length);
  }

  public MessageWriter writeBytes(byte[] bytes, int offset, int length) {
    int start = reserveBytes(length).position();
    buffer.position(ShortCopies.appendBytes(bytes, offset, length, buffer.array(), start));
    return this;
  }

  public MessageWriter writeString(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new QueryException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "text must not contain U+0000");
    }
    return writeBytes(text.getBytes(UTF_8)).writeByte(0);
  }

  /** Writes a field of a DataRow: the value's length, or -1 for NULL, and its bytes. */
  public void writeValue(TextColumn column, int row) {
    int length = column.getLength(row);
    int start = reserveBytes(Integer.BYTES + length).position();
    buffer.putInt(start, length == 0 && column.isNull(row) ? -1 : length);
    buffer.position(
        ShortCopies.appendBytes(
            column.getBytes(),
            column.getOffset(row),
            length,
            buffer.array(),
            start + Integer.BYTES));
  }

  public int getBufferedByteCount() {
    return buffer.position();
  }

  public void flush() throws IOException {
    output.write(buffer.array(), 0, buffer.position());
    messageOffset = 0;
    buffer =
        buffer.capacity() > MAX_RETAINED_CAPACITY
            ? ByteBuffer.allocate(INITIAL_CAPACITY)
            : buffer.clear();
  }

  /** Frees a flushed buffer that has grown, for a connection that may stay idle. */
  public void shrinkBuffer() {
    if (buffer.position() == 0 && buffer.capacity() > INITIAL_CAPACITY) {
      buffer = ByteBuffer.allocate(INITIAL_CAPACITY);
    }
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + byteCount + 1024);
      try {
        buffer = ByteBuffer.wrap(LargeArrays.allocateBytes(capacity)).put(buffer.flip());
      } catch (QueryException refusal) {
        // The error that follows must start at a message boundary.
        buffer.position(messageOffset);
        throw refusal;
      }
    }
    return buffer;
  }
}
