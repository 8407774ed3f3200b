package io.crosswind.server.engine.summary;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.key.BloomFilter;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.EndOfDemand;
import io.crosswind.server.engine.runtime.MemoryReservation;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs an {@link Operation.KeySummaryBuild}. It reads its input twice if the keys are sparse. */
public record KeySummaryBuilder(StageContext context, List<Spool> input, List<VectorType> keyTypes)
    implements RowSource {
  /** A larger bitmap becomes a Bloom filter. */
  private static final int MAX_BYTE_COUNT = 64 << 20;

  /** At one key in 128, a bitmap still compresses to less than a Bloom filter. */
  private static final int MAX_BITMAP_BYTES_PER_KEY = 16;

  private static final int MIN_BITMAP_PAGE_COUNT = 2;

  @Override
  public void produceRows(Consumer<Batch> sink) {
    var scan = new SpoolScan(context, input, false);
    scan.awaitCompletion();
    long keyCount = scan.getMaxRowCount();
    try (MemoryReservation memory = context.createReservation()) {
      if (!keyTypes.equals(List.of(VectorType.INTEGER))
          || !tryBuildBitmap(scan, keyCount, memory, sink)) {
        memory.releaseAll();
        buildBloomFilter(scan, keyCount, memory, sink);
      }
    }
  }

  private static boolean tryBuildBitmap(
      SpoolScan scan, long keyCount, MemoryReservation memory, Consumer<Batch> sink) {
    long maxPageCount =
        MIN_BITMAP_PAGE_COUNT
            + Math.min(MAX_BYTE_COUNT, keyCount * MAX_BITMAP_BYTES_PER_KEY)
                / KeyBitmap.PAGE_BYTE_COUNT;
    var bitmap = new KeyBitmap();
    try {
      scan.produceRows(batch -> {
        ColumnVector keys = batch.vectors().getFirst();
        if (!bitmap.tryAddKeys(
            Words.readWords(keys, VectorType.INTEGER),
            keys.getNulls(),
            pageCount -> pageCount < maxPageCount && memory.tryGrow(KeyBitmap.PAGE_BYTE_COUNT))) {
          throw new EndOfDemand();
        }
      });
    } catch (EndOfDemand _) {
      return false;
    }
    bitmap.emitFragments(fragment -> sink.accept(fragment.toBatch()));
    return true;
  }

  private void buildBloomFilter(
      SpoolScan scan, long keyCount, MemoryReservation memory, Consumer<Batch> sink) {
    var filter = BloomFilter.create(keyCount, memory::tryGrow);
    int wordCount = filter.words().length;
    List<KeyColumn> keys = KeyColumn.listLeadingColumns(keyTypes);
    scan.produceRows(batch -> {
      long[] hashes = Keys.encodeRows(batch, keys).computeHashes();
      BitSet nulls = Keys.findNullRows(batch, keys);
      for (int row = 0; row < hashes.length; row++) {
        if (!nulls.get(row)) {
          filter.addHash(hashes[row]);
        }
      }
    });
    long[] words = filter.words();
    if (LongStream.of(words).allMatch(word -> word == 0)) {
      return;
    }
    // Filters that share an ID and a size are merged, which loses no key.
    long filterId = ((long) Arrays.hashCode(words) << Integer.SIZE) | wordCount;
    for (int start = 0; start < wordCount; start += SummaryFragment.MAX_WORD_COUNT) {
      int end = Math.min(wordCount, start + SummaryFragment.MAX_WORD_COUNT);
      sink.accept(
          new SummaryFragment(filterId, start, wordCount, Arrays.copyOfRange(words, start, end))
              .toBatch());
    }
  }
}
