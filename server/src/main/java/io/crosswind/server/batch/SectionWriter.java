package io.crosswind.server.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Writes integers and byte sections. Each section is compressed alone, with its own statistics. */
final class SectionWriter implements AutoCloseable {
  private static final int MIN_COMPRESSED_LENGTH = 48;

  private static final int MAX_SAMPLE_COUNT = 256;

  /** Creating a context takes longer than compressing a partition's small batch. */
  private static final Queue<ZstdCompressCtx> IDLE_COMPRESSORS =
      new ArrayBlockingQueue<>(2 * Runtime.getRuntime().availableProcessors());

  private final int level;
  private @Nullable ZstdCompressCtx compressor;
  private byte[] bytes = new byte[256];
  private int length;

  SectionWriter(int level) {
    this.level = level;
  }

  /** Writes a zigzag varint. */
  void writeLong(long value) {
    ensureSpace(10);
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
  }

  /** Writes the stored length, which is {@code count} for uncompressed bytes, then the bytes. */
  void writeSection(byte[] source, int offset, int count) {
    if (level != 0 && count >= MIN_COMPRESSED_LENGTH) {
      if (compressor == null) {
        compressor =
            Objects.requireNonNullElseGet(IDLE_COMPRESSORS.poll(), ZstdCompressCtx::new)
                .setLevel(level)
                .setContentSize(false)
                .setMagicless(true);
      }
      byte[] compressed =
          LargeArrays.allocateBatchBuffer(Math.toIntExact(Zstd.compressBound(count)));
      int compressedCount =
          compressor.compressByteArray(compressed, 0, compressed.length, source, offset, count);
      if (compressedCount < count) {
        writeStoredBytes(compressed, 0, compressedCount);
        return;
      }
    }
    writeStoredBytes(source, offset, count);
  }

  /**
   * Writes one or more values, or their differences if those are smaller, less their minimum and
   * split into one section for each byte position. Overwrites {@code values}.
   */
  void writeLongs(long[] values) {
    int count = values.length;
    boolean isDelta = hasSmallDeltas(values);
    writeLong(isDelta ? 1 : 0);
    if (isDelta) {
      writeLong(values[0]);
      for (int index = count - 1; index > 0; index--) {
        long delta = values[index] - values[index - 1];
        values[index] = (delta << 1) ^ (delta >> 63);
      }
      values[0] = 0;
    }
    long min = findMin(values);
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      usedBits |= values[index] - min;
    }
    int planeCount = (countBits(usedBits) + 7) / 8;
    writeLong(min);
    writeLong(planeCount);
    byte[] plane = new byte[count];
    for (int shift = 0; shift < 8 * planeCount; shift += 8) {
      for (int index = 0; index < count; index++) {
        plane[index] = (byte) ((values[index] - min) >>> shift);
      }
      writeSection(plane, 0, count);
    }
  }

  void writeBits(BitSet bits) {
    byte[] bitBytes = bits.toByteArray();
    writeLong(bitBytes.length);
    writeSection(bitBytes, 0, bitBytes.length);
  }

  /** Writes {@code values} as they are in memory. */
  void writeRawLongs(long[] values) {
    ensureSpace(Long.BYTES * values.length);
    ByteBuffer.wrap(bytes, length, Long.BYTES * values.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(values);
    length += Long.BYTES * values.length;
  }

  byte[] toByteArray() {
    return length == bytes.length ? bytes : copyBuffer(length);
  }

  @Override
  public void close() {
    if (compressor != null && !IDLE_COMPRESSORS.offer(compressor)) {
      compressor.close();
    }
  }

  private static boolean hasSmallDeltas(long[] values) {
    long min = findMin(values);
    long savedBitCount = 0;
    int stride = (values.length / MAX_SAMPLE_COUNT) | 1;
    for (int index = 1; index < values.length; index += stride) {
      long delta = Math.abs(values[index] - values[index - 1]);
      savedBitCount += countBits(values[index] - min) - countBits(delta) - 2;
    }
    return savedBitCount > 0;
  }

  private static long findMin(long[] values) {
    long min = Long.MAX_VALUE;
    for (long value : values) {
      // A branch is faster here than the dependency chain of Math.min.
      if (value < min) {
        min = value;
      }
    }
    return min;
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private void writeStoredBytes(byte[] source, int offset, int count) {
    writeLong(count);
    ensureSpace(count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
  }

  private void ensureSpace(int count) {
    if (length + count > bytes.length) {
      bytes = copyBuffer(Math.max(length + count, 2 * bytes.length));
    }
  }

  private byte[] copyBuffer(int capacity) {
    byte[] copy = LargeArrays.allocateBatchBuffer(capacity);
    System.arraycopy(bytes, 0, copy, 0, length);
    return copy;
  }
}
