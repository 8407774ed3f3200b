package io.crosswind.server.engine.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySorterTest {
  @Test
  void sortsUuidsAsTheirTextWithNullApartFromTheExtremes() {
    List<String> texts =
        Arrays.asList(
            null,
            "ffffffff-ffff-ffff-ffff-ffffffffffff",
            "80000000-0000-0000-0000-000000000000",
            "00000000-0000-0000-8000-000000000000",
            "00000000-0000-0000-0000-000000000000",
            "7fffffff-ffff-ffff-ffff-ffffffffffff");
    var batch =
        new Batch(
            texts.size(),
            List.of(Vectors.createFromText(VectorType.UUID, texts.size(), texts::get)));

    assertThat(
            KeySorter.sortRows(Keys.encodeRows(batch, List.of(new KeyColumn(0, VectorType.UUID)))))
        .containsExactly(4, 3, 5, 2, 1, 0);
    assertThat(
            KeySorter.sortRows(
                Keys.encodeRows(batch, List.of(new KeyColumn(0, VectorType.UUID, true, false)))))
        .containsExactly(1, 2, 5, 3, 4, 0);
  }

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
