package io.crosswind.server.exchange;

import java.io.OutputStream;
import java.util.Arrays;

/** A growing byte array. Unlike {@code ByteArrayOutputStream}, it copies one write only once. */
final class ByteSink extends OutputStream {
  /** Room for the fields that follow one large array. */
  private static final int SPARE_BYTE_COUNT = 256;

  private byte[] bytes = {};
  private int byteCount;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    if (length > bytes.length - byteCount) {
      bytes =
          Arrays.copyOf(
              bytes,
              byteCount == 0 ? length : Math.addExact(2 * byteCount, length + SPARE_BYTE_COUNT));
    }
    System.arraycopy(source, offset, bytes, byteCount, length);
    byteCount += length;
  }

  /** Ends the use of this sink. */
  byte[] toByteArray() {
    return byteCount == bytes.length ? bytes : Arrays.copyOf(bytes, byteCount);
  }
}
