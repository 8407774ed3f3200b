package io.crosswind.server.batch;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeated values, as the distinct values and an index for each row. */
final class DictionaryEncoding implements ColumnEncoding {
  private static final int MAX_ENTRY_COUNT = 1024;

  @Override
  public @Nullable Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows) {
    int[] entryRows = new int[Math.min(MAX_ENTRY_COUNT, rows.length / 4)];
    int[] slots = new int[Integer.highestOneBit(4 * entryRows.length + 1)];
    int entryCount = 0;
    long[] indexes = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      int slot = findSlot(column, rows[index], slots, entryRows);
      if (slots[slot] == 0) {
        if (entryCount == entryRows.length) {
          return null;
        }
        entryRows[entryCount++] = rows[index];
        slots[slot] = entryCount;
      }
      indexes[index] = slots[slot] - 1L;
    }
    long[] lengths = new long[entryCount];
    var entries = new ByteArrayOutputStream();
    for (int entry = 0; entry < entryCount; entry++) {
      int row = entryRows[entry];
      lengths[entry] = column.getLength(row);
      entries.write(column.getBytes(), column.getOffset(row), column.getLength(row));
    }
    return writer -> {
      writer.writeLong(lengths.length);
      writer.writeLongs(lengths);
      writer.writeSection(entries.toByteArray(), 0, entries.size());
      writer.writeLongs(indexes);
    };
  }

  @Override
  public void decodeValues(SectionReader reader, byte[] bytes, int[] ends) {
    long[] lengths = reader.readLongs(reader.readInt());
    int[] starts = new int[lengths.length + 1];
    for (int entry = 0; entry < lengths.length; entry++) {
      starts[entry + 1] = starts[entry] + (int) lengths[entry];
    }
    byte[] entries = new byte[starts[lengths.length]];
    reader.readSection(entries);
    long[] indexes = reader.readLongs(ends.length);
    int end = 0;
    for (int index = 0; index < ends.length; index++) {
      int entry = (int) indexes[index];
      end = ShortCopies.appendBytes(entries, starts[entry], (int) lengths[entry], bytes, end);
      ends[index] = end;
    }
  }

  /** A slot holds an entry's index + 1, or 0. */
  private static int findSlot(TextColumn column, int row, int[] slots, int[] entryRows) {
    byte[] bytes = column.getBytes();
    int start = column.getOffset(row);
    int end = column.getOffset(row + 1);
    int hash = 0;
    for (int index = start; index < end; index++) {
      hash = 31 * hash + bytes[index];
    }
    int mask = slots.length - 1;
    int slot = ((hash * 0x9E3779B9) >>> 16) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int entryRow = entryRows[slots[slot] - 1];
      if (Arrays.equals(
          bytes, start, end, bytes, column.getOffset(entryRow), column.getOffset(entryRow + 1))) {
        break;
      }
    }
    return slot;
  }
}
