package io.crosswind.server.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Copies short values as whole words, which avoids the call and branches of an array copy. */
public final class ShortCopies {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int MAX_SHORT_LENGTH = 2 * Long.BYTES;

  private ShortCopies() {}

  /**
   * Copies {@code length} bytes to {@code targetOffset} and returns the offset after them. Up to 16
   * bytes of {@code target} after that offset become undefined.
   */
  public static int appendBytes(
      byte[] source, int sourceOffset, int length, byte[] target, int targetOffset) {
    if (length <= MAX_SHORT_LENGTH
        && sourceOffset <= source.length - MAX_SHORT_LENGTH
        && targetOffset <= target.length - MAX_SHORT_LENGTH) {
      WORDS.set(target, targetOffset, (long) WORDS.get(source, sourceOffset));
      WORDS.set(
          target, targetOffset + Long.BYTES, (long) WORDS.get(source, sourceOffset + Long.BYTES));
    } else {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
    }
    return targetOffset + length;
  }
}
