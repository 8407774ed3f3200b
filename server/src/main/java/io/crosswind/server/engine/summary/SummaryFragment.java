package io.crosswind.server.engine.summary;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TextColumn;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * One row of a key summary. Fragments are small, so that a large summary does not block a link.
 *
 * @param filterId tells the Bloom filters of one input apart; 0 for a page of an exact bitmap
 * @param position for a bitmap, the first key divided by 64; else the first word's index
 * @param filterWordCount the size of the whole Bloom filter
 */
record SummaryFragment(long filterId, long position, int filterWordCount, long[] words) {
  static final int MAX_WORD_COUNT = 8_192;

  private static final int HEADER_BYTE_COUNT = 2 * Long.BYTES + Integer.BYTES;

  static SummaryFragment readFragment(TextColumn column, int row) {
    var buffer = ByteBuffer.wrap(column.getBytes(), column.getOffset(row), column.getLength(row));
    var fragment =
        new SummaryFragment(
            buffer.getLong(),
            buffer.getLong(),
            buffer.getInt(),
            new long[buffer.remaining() / Long.BYTES]);
    buffer.asLongBuffer().get(fragment.words);
    return fragment;
  }

  Batch toBatch() {
    var buffer = ByteBuffer.allocate(HEADER_BYTE_COUNT + Long.BYTES * words.length);
    buffer.putLong(filterId).putLong(position).putInt(filterWordCount).asLongBuffer().put(words);
    return new Batch(
        1, List.of(new TextColumn(buffer.array(), new int[] {0, buffer.capacity()}, new BitSet())));
  }
}
