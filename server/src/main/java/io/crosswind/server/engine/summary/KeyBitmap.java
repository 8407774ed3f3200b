package io.crosswind.server.engine.summary;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * An exact set of integers, as pages of a bitmap. Dense keys compress to a few bytes. Thread-safe.
 */
final class KeyBitmap {
  private static final int PAGE_WORD_COUNT = 1_024;
  static final int PAGE_BYTE_COUNT = Long.BYTES * PAGE_WORD_COUNT;

  private static final int PAGE_SHIFT = 16;
  private static final long[] EMPTY_PAGE = new long[PAGE_WORD_COUNT];
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final Map<Long, long[]> pages = new ConcurrentHashMap<>();

  /** Sets bits atomically. */
  static void setBits(long[] words, int index, long mask) {
    if ((words[index] & mask) != mask) {
      var _ = (long) WORDS.getAndBitwiseOr(words, index, mask);
    }
  }

  /** Returns false, with only some keys added, if {@code mayAddPage} refuses a new page. */
  boolean tryAddKeys(long[] keys, BitSet nulls, IntPredicate mayAddPage) {
    long[] page = EMPTY_PAGE;
    long pageNumber = Long.MIN_VALUE;
    for (int row = 0; row < keys.length; row++) {
      if (nulls.get(row)) {
        continue;
      }
      if (keys[row] >> PAGE_SHIFT != pageNumber) {
        pageNumber = keys[row] >> PAGE_SHIFT;
        long[] existing = pages.get(pageNumber);
        if (existing == null && !mayAddPage.test(pages.size())) {
          return false;
        }
        page = existing == null ? getPage(pageNumber) : existing;
      }
      setBits(page, getWordIndex(keys[row]), 1L << keys[row]);
    }
    return true;
  }

  void addFragment(SummaryFragment fragment) {
    long firstKey = fragment.position() * Long.SIZE;
    long[] page = getPage(firstKey >> PAGE_SHIFT);
    for (int index = 0; index < fragment.words().length; index++) {
      setBits(page, getWordIndex(firstKey) + index, fragment.words()[index]);
    }
  }

  /** Passes on each page without the empty words at its ends. */
  void emitFragments(Consumer<SummaryFragment> sink) {
    new TreeMap<>(pages)
        .forEach((number, page) -> {
          int start = Arrays.mismatch(page, EMPTY_PAGE);
          int end = page.length;
          while (page[end - 1] == 0) {
            end--;
          }
          sink.accept(
              new SummaryFragment(
                  0, number * PAGE_WORD_COUNT + start, 0, Arrays.copyOfRange(page, start, end)));
        });
  }

  /** Sets {@code isPresent} for the rows whose key is in the set. */
  void markKeys(long[] keys, boolean[] isPresent) {
    long[] page = EMPTY_PAGE;
    long pageNumber = Long.MIN_VALUE;
    for (int row = 0; row < keys.length; row++) {
      if (keys[row] >> PAGE_SHIFT != pageNumber) {
        pageNumber = keys[row] >> PAGE_SHIFT;
        page = pages.getOrDefault(pageNumber, EMPTY_PAGE);
      }
      isPresent[row] |= (page[getWordIndex(keys[row])] & (1L << keys[row])) != 0;
    }
  }

  int getPageCount() {
    return pages.size();
  }

  private long[] getPage(long number) {
    return pages.computeIfAbsent(number, _ -> new long[PAGE_WORD_COUNT]);
  }

  private static int getWordIndex(long key) {
    return (int) (key >> 6) & (PAGE_WORD_COUNT - 1);
  }
}
