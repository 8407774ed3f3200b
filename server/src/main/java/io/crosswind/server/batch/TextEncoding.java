package io.crosswind.server.batch;

import java.util.BitSet;

/** An encoding that is decoded to the text of each value. */
interface TextEncoding extends ColumnEncoding {
  /** Fills {@code bytes} with the values, and {@code ends} with the offset after each. */
  void decodeValues(SectionReader reader, byte[] bytes, int[] ends);

  @Override
  default ColumnVector decodeColumn(
      SectionReader reader, int rowCount, BitSet nulls, int byteCount) {
    int[] offsets = new int[rowCount + 1];
    int[] ends = new int[rowCount - nulls.cardinality()];
    byte[] bytes = LargeArrays.allocateBatchBuffer(byteCount);
    decodeValues(reader, bytes, ends);
    if (ends.length == rowCount) {
      System.arraycopy(ends, 0, offsets, 1, rowCount);
    } else {
      int index = 0;
      for (int row = 0; row < rowCount; row++) {
        offsets[row + 1] = nulls.get(row) ? offsets[row] : ends[index++];
      }
    }
    return new TextColumn(bytes, offsets, nulls);
  }
}
