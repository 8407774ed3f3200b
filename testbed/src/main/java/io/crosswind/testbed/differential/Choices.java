package io.crosswind.testbed.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded random choices. */
final class Choices {
  private final SplittableRandom random;

  Choices(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns true in {@code percent} of 100 calls. */
  boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Both bounds are inclusive. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  String pickText(String... texts) {
    return pickItem(List.of(texts));
  }

  <T> List<T> shuffleItems(List<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
