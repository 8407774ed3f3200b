package io.crosswind.server.batch;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.base.Preconditions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Reads what {@link SectionWriter} wrote. */
final class SectionReader implements AutoCloseable {
  private static final Queue<ZstdDecompressCtx> IDLE_DECOMPRESSORS =
      new ArrayBlockingQueue<>(2 * Runtime.getRuntime().availableProcessors());

  private final byte[] bytes;
  private @Nullable ZstdDecompressCtx decompressor;
  private int position;

  SectionReader(byte[] bytes) {
    this.bytes = bytes;
  }

  long readLong() {
    long zigzag = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
  }

  int readInt() {
    return Math.toIntExact(readLong());
  }

  void readSection(byte[] section) {
    int storedCount = readInt();
    int count = section.length;
    if (storedCount == count) {
      System.arraycopy(bytes, position, section, 0, count);
    } else {
      if (decompressor == null) {
        decompressor =
            Objects.requireNonNullElseGet(
                IDLE_DECOMPRESSORS.poll(), () -> new ZstdDecompressCtx().setMagicless(true));
      }
      int actualCount =
          decompressor.decompressByteArray(section, 0, count, bytes, position, storedCount);
      Preconditions.checkArgument(
          actualCount == count, "a section has %s bytes instead of %s", actualCount, count);
    }
    position += storedCount;
  }

  BitSet readBits() {
    byte[] bitBytes = new byte[readInt()];
    readSection(bitBytes);
    return BitSet.valueOf(bitBytes);
  }

  long[] readRawLongs(int count) {
    long[] values = new long[count];
    ByteBuffer.wrap(bytes, position, Long.BYTES * count)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(values);
    position += Long.BYTES * count;
    return values;
  }

  long[] readLongs(int count) {
    long[] values = new long[count];
    boolean isDelta = readInt() == 1;
    long previous = isDelta ? readLong() : 0;
    Arrays.fill(values, readLong());
    int planeCount = readInt();
    byte[] plane = new byte[count];
    for (int shift = 0; shift < 8 * planeCount; shift += 8) {
      readSection(plane);
      for (int index = 0; index < count; index++) {
        values[index] += (plane[index] & 0xFFL) << shift;
      }
    }
    if (isDelta) {
      for (int index = 0; index < count; index++) {
        previous += (values[index] >>> 1) ^ -(values[index] & 1);
        values[index] = previous;
      }
    }
    return values;
  }

  @Override
  public void close() {
    if (decompressor != null && !IDLE_DECOMPRESSORS.offer(decompressor)) {
      decompressor.close();
    }
  }
}
