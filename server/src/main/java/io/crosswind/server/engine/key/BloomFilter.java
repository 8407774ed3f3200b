package io.crosswind.server.engine.key;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.LongPredicate;

/** A Bloom filter whose bits for one key lie in one word, so that a probe costs one cache miss. */
public record BloomFilter(long[] words) {
  /** With 6 bits set for each key, about 0.5% of the other keys pass. */
  private static final int KEYS_PER_WORD = 4;

  /** 64 MiB. With more keys, more of the others pass. */
  private static final int MAX_WORD_COUNT = 8 << 20;

  private static final int BITS_PER_KEY = 6;
  private static final int BIT_INDEX_BIT_COUNT = 6;

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  /**
   * Returns an empty filter for {@code keyCount} keys, or a smaller one whose bytes {@code
   * tryReserve} grants.
   */
  public static BloomFilter create(long keyCount, LongPredicate tryReserve) {
    int wordCount = Math.clamp(Math.ceilDiv(keyCount, KEYS_PER_WORD), 1, MAX_WORD_COUNT);
    while (wordCount > 1 && !tryReserve.test((long) Long.BYTES * wordCount)) {
      wordCount /= 2;
    }
    return new BloomFilter(new long[wordCount]);
  }

  /** Returns whether the filter may have contained {@code hash} already. Thread-safe. */
  public boolean addHash(long hash) {
    long mask = computeMask(hash);
    int index = computeWordIndex(hash);
    return (words[index] & mask) == mask
        || ((long) WORDS.getAndBitwiseOr(words, index, mask) & mask) == mask;
  }

  public boolean mayContain(long hash) {
    long mask = computeMask(hash);
    return (words[computeWordIndex(hash)] & mask) == mask;
  }

  private int computeWordIndex(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length);
  }

  /** Uses the low 36 bits of the hash; the word's index depends on the high ones. */
  private static long computeMask(long hash) {
    long mask = 0;
    for (int count = 0; count < BITS_PER_KEY; count++) {
      mask |= 1L << (hash >>> (count * BIT_INDEX_BIT_COUNT));
    }
    return mask;
  }
}
