package io.crosswind.server.engine.summary;

/** A Bloom filter whose bits for one key lie in one word, so that a probe costs one cache miss. */
record BloomFilter(long[] words) {
  /** With 6 bits set for each key, about 0.5% of the other keys pass. */
  static final int KEYS_PER_WORD = 4;

  private static final int BITS_PER_KEY = 6;
  private static final int BIT_INDEX_BIT_COUNT = 6;

  /** Thread-safe. */
  void addHash(long hash) {
    KeyBitmap.setBits(words, computeWordIndex(hash), computeMask(hash));
  }

  boolean mayContain(long hash) {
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
