package io.crosswind.server.engine.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySorterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1_000, Integer.MAX_VALUE})
  void selectsTheRowsThatAStableSortHasAtAPosition(int valueCount) {
    int rowCount = 50_000;
    var keys = new Keys(new Random(valueCount).longs(rowCount, 0, valueCount).toArray(), null);
    int[] order = KeySorter.sortRows(keys);

    for (int position :
        new int[] {0, 1, 700, rowCount / 2, rowCount - 700, rowCount - 2, rowCount - 1}) {
      assertThat(KeySorter.selectRows(keys, position))
          .containsExactly(Arrays.copyOfRange(order, position, Math.min(rowCount, position + 2)));
    }
  }
}
