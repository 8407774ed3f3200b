package io.crosswind.server.batch;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeated values, as the distinct values and an index for each row. */
final class DictionaryEncoding implements ColumnEncoding {
  @Override
  public @Nullable Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows) {
    DictionaryVector dictionary =
        DictionaryVector.tryCreate(
            column,
            Math.min(
                DictionaryVector.MAX_ENTRY_COUNT,
                rows.length / DictionaryVector.MIN_ROWS_PER_ENTRY));
    return dictionary == null
        ? null
        : writer -> {
          TextColumn entries = dictionary.getEntries();
          writer.writeLong(entries.getRowCount());
          new PlainEncoding()
              .tryEncode(entries, Vectors.listRows(0, entries.getRowCount()))
              .accept(writer);
          long[] indexes = new long[rows.length];
          Arrays.setAll(indexes, index -> dictionary.getCodes()[rows[index]]);
          writer.writeLongs(indexes);
        };
  }

  @Override
  public ColumnVector decodeColumn(
      SectionReader reader, int rowCount, BitSet nulls, int byteCount) {
    long[] lengths = reader.readLongs(reader.readInt());
    int[] offsets = new int[lengths.length + 1];
    for (int entry = 0; entry < lengths.length; entry++) {
      offsets[entry + 1] = offsets[entry] + (int) lengths[entry];
    }
    byte[] entries = LargeArrays.allocateBatchBuffer(offsets[lengths.length]);
    reader.readSection(entries);
    long[] indexes = reader.readLongs(rowCount - nulls.cardinality());
    int[] codes = new int[rowCount];
    for (int row = 0, index = 0; row < rowCount; row++) {
      codes[row] = nulls.get(row) ? -1 : (int) indexes[index++];
    }
    var dictionary =
        new DictionaryVector(new TextColumn(entries, offsets, new BitSet()), codes, nulls);
    return dictionary.isCheapToShare() ? dictionary : dictionary.toText();
  }
}
