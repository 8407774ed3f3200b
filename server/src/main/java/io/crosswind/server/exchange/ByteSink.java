package io.crosswind.server.exchange;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing byte array. Unlike {@code ByteArrayOutputStream}, it takes no lock for each byte. */
final class ByteSink {
  private static final int MAX_VARINT_BYTE_COUNT = 10;

  private ByteBuffer buffer = ByteBuffer.allocate(256);

  void writeVarint(long value) {
    reserveBytes(MAX_VARINT_BYTE_COUNT);
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      buffer.put((byte) (remainder | 0x80));
    }
    buffer.put((byte) remainder);
  }

  /** Returns the buffer, which has room for {@code byteCount} more bytes. */
  ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      // The sum leaves room for the fields that follow one large array.
      buffer =
          ByteBuffer.allocate(Math.addExact(2 * buffer.position(), byteCount + 64))
              .put(buffer.flip());
    }
    return buffer;
  }

  void writeBytes(byte[] bytes) {
    reserveBytes(bytes.length).put(bytes);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }
}
