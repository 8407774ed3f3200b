package io.crosswind.server.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TextColumn;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** A reusable buffer that holds the key columns of one row as one byte string. */
final class RowKey {
  /** No packed key with a column is 0, because PostgreSQL's text has no NUL byte. */
  static final long NOT_PACKED = 0;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** These follow a value, and never occur in UTF-8. */
  private static final byte VALUE_END = (byte) 0xFF;

  private static final byte NULL_END = (byte) 0xFE;

  private final List<Integer> columnIndexes;
  private TextColumn[] columns = new TextColumn[0];
  private byte[] bytes = new byte[64];
  private int length;

  RowKey(List<Integer> columnIndexes) {
    this.columnIndexes = columnIndexes;
  }

  void setBatch(Batch batch) {
    columns = batch.selectColumns(columnIndexes).columns().toArray(TextColumn[]::new);
  }

  /** Loads the key of a row of the current batch. */
  void loadRow(int row) {
    int end = 0;
    for (TextColumn column : columns) {
      int valueLength = column.getLength(row);
      if (end + valueLength + 1 + Long.BYTES > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (end + valueLength + 1 + Long.BYTES));
      }
      System.arraycopy(column.getBytes(), column.getOffset(row), bytes, end, valueLength);
      end += valueLength;
      bytes[end++] = valueLength == 0 && column.isNull(row) ? NULL_END : VALUE_END;
    }
    LONGS.set(bytes, end, 0L);
    length = end;
  }

  boolean hasNull(int row) {
    for (TextColumn column : columns) {
      if (column.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  /** Returns a key of up to 8 bytes before its last terminator as one number, or NOT_PACKED. */
  long packKey() {
    return length <= Long.BYTES || (length == Long.BYTES + 1 && bytes[Long.BYTES] == VALUE_END)
        ? (long) LONGS.get(bytes, 0)
        : NOT_PACKED;
  }

  /** Different seeds give independent hashes. */
  int computeHash(int seed) {
    long hash = (seed + 1) * MULTIPLIER;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long word = hash ^ (long) LONGS.get(bytes, offset);
      hash = word * MULTIPLIER ^ Math.unsignedMultiplyHigh(word, MULTIPLIER);
    }
    return (int) ((hash * MULTIPLIER) >>> 32);
  }

  /** Sets the first columns of the current row of {@code output} to a stored key's values. */
  static void decodeKey(byte[] keys, int start, int end, BatchBuilder output) {
    int column = 0;
    int valueStart = start;
    for (int index = start; index < end; index++) {
      if (keys[index] == VALUE_END) {
        output.setValue(column++, keys, valueStart, index - valueStart);
        valueStart = index + 1;
      } else if (keys[index] == NULL_END) {
        output.setNull(column++);
        valueStart = index + 1;
      }
    }
  }
}
