package io.crosswind.server.batch;

import java.util.Arrays;
import java.util.function.Consumer;

/** Any values, as their lengths and their bytes. */
final class PlainEncoding implements TextEncoding {
  @Override
  public Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows) {
    long[] lengths = new long[rows.length];
    Arrays.setAll(lengths, index -> column.getLength(rows[index]));
    int start = column.getOffset(rows[0]);
    int end = column.getOffset(rows[rows.length - 1] + 1);
    return writer -> {
      writer.writeLongs(lengths);
      writer.writeSection(column.getBytes(), start, end - start);
    };
  }

  @Override
  public void decodeValues(SectionReader reader, byte[] bytes, int[] ends) {
    long[] lengths = reader.readLongs(ends.length);
    int end = 0;
    for (int index = 0; index < ends.length; index++) {
      end += (int) lengths[index];
      ends[index] = end;
    }
    reader.readSection(bytes);
  }
}
