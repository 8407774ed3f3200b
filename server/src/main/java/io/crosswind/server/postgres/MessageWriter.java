package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.LargeArrays;
import io.crosswind.server.batch.ShortCopies;
import io.crosswind.server.batch.TextColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Buffers protocol messages of either direction until {@link #flush}. */
public final class MessageWriter {
  private static final VarHandle INTEGERS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int INITIAL_CAPACITY = 8 * 1024;
  private static final int MAX_RETAINED_CAPACITY = 512 * 1024;

  private final OutputStream output;
  private byte[] buffer = new byte[INITIAL_CAPACITY];
  private int end;
  private int lengthOffset;

  /** Where the latest message starts in the buffer. */
  private int messageOffset;

  public MessageWriter(OutputStream output) {
    this.output = output;
  }

  public MessageWriter startMessage(char type) {
    messageOffset = end;
    return writeByte(type).startUntypedMessage();
  }

  MessageWriter startUntypedMessage() {
    lengthOffset = end;
    return writeInt(0);
  }

  public void finishMessage() {
    INTEGERS.set(buffer, lengthOffset, end - lengthOffset);
  }

  public MessageWriter writeByte(int value) {
    reserveBytes(1);
    buffer[end++] = (byte) value;
    return this;
  }

  public MessageWriter writeShort(int value) {
    return writeByte(value >> Byte.SIZE).writeByte(value);
  }

  public MessageWriter writeInt(int value) {
    reserveBytes(Integer.BYTES);
    INTEGERS.set(buffer, end, value);
    end += Integer.BYTES;
    return this;
  }

  public MessageWriter writeBytes(byte[] bytes) {
    return writeBytes(bytes, 0, bytes.length);
  }

  public MessageWriter writeBytes(byte[] bytes, int offset, int length) {
    reserveBytes(length);
    end = ShortCopies.appendBytes(bytes, offset, length, buffer, end);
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
    reserveBytes(Integer.BYTES + length);
    INTEGERS.set(buffer, end, length == 0 && column.isNull(row) ? -1 : length);
    end =
        ShortCopies.appendBytes(
            column.getBytes(), column.getOffset(row), length, buffer, end + Integer.BYTES);
  }

  public int getBufferedByteCount() {
    return end;
  }

  public void flush() throws IOException {
    output.write(buffer, 0, end);
    messageOffset = 0;
    end = 0;
    if (buffer.length > MAX_RETAINED_CAPACITY) {
      shrinkBuffer();
    }
  }

  /** Frees a flushed buffer that has grown, for a connection that may stay idle. */
  public void shrinkBuffer() {
    if (end == 0 && buffer.length > INITIAL_CAPACITY) {
      buffer = new byte[INITIAL_CAPACITY];
    }
  }

  private void reserveBytes(int byteCount) {
    if (buffer.length - end < byteCount) {
      growBuffer(byteCount);
    }
  }

  private void growBuffer(int byteCount) {
    try {
      buffer =
          LargeArrays.copyBytes(buffer, Math.max(buffer.length / 2 * 3, end + byteCount + 1024));
    } catch (QueryException refusal) {
      // The error that follows must start at a message boundary.
      end = messageOffset;
      throw refusal;
    }
  }
}
