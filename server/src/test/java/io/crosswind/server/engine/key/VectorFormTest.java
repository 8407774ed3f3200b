package io.crosswind.server.engine.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.DictionaryVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.Vectors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Text, dictionaries and UUID words hold the same values and yield the same keys, in any mixture.
 */
class VectorFormTest {
  @ParameterizedTest
  @EnumSource(names = {"TEXT", "PADDED_TEXT", "UUID"})
  void concatenatesGathersAndEncodesLikeText(VectorType type) {
    Set<Class<?>> seenForms = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      List<String> values = new ArrayList<>();
      List<ColumnVector> parts = new ArrayList<>();
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        List<String> own = drawValues(random, type);
        values.addAll(own);
        parts.add(drawForm(random, createText(own)));
      }
      int[] rows = random.ints(1 + random.nextInt(300), -1, values.size()).toArray();
      List<String> expected =
          IntStream.of(rows).mapToObj(row -> row < 0 ? null : values.get(row)).toList();

      ColumnVector gathered = Vectors.concatenate(parts).gather(rows, rows.length);

      seenForms.add(gathered.getClass());
      assertThat(
              IntStream.range(0, rows.length)
                  .mapToObj(copyThroughCodec(gathered).toText()::getString))
          .as("seed %d", seed)
          .containsExactlyElementsOf(expected);
      assertThat(Keys.encodeValues(gathered, type).computeHashes())
          .as("seed %d", seed)
          .isEqualTo(Keys.encodeValues(createText(expected), type).computeHashes());
    }
    assertThat(seenForms)
        .contains(TextColumn.class, DictionaryVector.class)
        .hasSize(type == VectorType.UUID ? 3 : 2);
  }

  private static List<String> drawValues(Random random, VectorType type) {
    int valueCount = random.nextBoolean() ? 4 : 10_000;
    return random
        .ints(1 + random.nextInt(400), 0, valueCount)
        .mapToObj(value ->
            value == 0
                ? null
                : type == VectorType.UUID
                    ? new UUID(-value, value).toString()
                    : "%s%d%s".formatted("x".repeat(value % 9), value / 2, " ".repeat(value % 2)))
        .toList();
  }

  private static ColumnVector drawForm(Random random, ColumnVector text) {
    return switch (random.nextInt(3)) {
      case 0 -> text;
      case 1 -> DictionaryVector.compressText(text);
      default -> copyThroughCodec(text);
    };
  }

  private static ColumnVector copyThroughCodec(ColumnVector vector) {
    return BatchCodec.decodeBatch(
            BatchCodec.encodeBatch(new Batch(vector.getRowCount(), List.of(vector)), 1))
        .vectors()
        .getFirst();
  }

  private static ColumnVector createText(List<String> values) {
    return Vectors.createFromText(VectorType.TEXT, values.size(), values::get);
  }
}
