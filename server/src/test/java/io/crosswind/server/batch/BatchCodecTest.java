package io.crosswind.server.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final String MUTATIONS = "0019-+.: é";

  @Property(tries = 3000, seed = "1")
  void decodesExactlyWhatWasEncoded(@ForAll long seed, @ForAll @IntRange(max = 3) int level) {
    var random = new Random(seed);
    List<Integer> kinds = random.ints(random.nextInt(4), 0, 7).boxed().toList();
    int rowCount = 1 + random.nextInt(random.nextBoolean() ? 10 : 300);
    double nullFraction = random.nextInt(3) / 2.0 * random.nextInt(2);
    List<List<String>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      List<String> row = new ArrayList<>();
      for (int kind : kinds) {
        String value = createValue(kind, index, random);
        // About one value of a column is almost, but not quite, of the column's kind.
        value = random.nextInt(rowCount) == 0 ? mutateValue(value, random) : value;
        row.add(random.nextDouble() < nullFraction ? null : value);
      }
      rows.add(row);
    }
    Batch batch = BatchBuilder.createBatches(kinds.size(), rows).getFirst();
    Batch decoded = BatchCodec.decodeBatch(BatchCodec.encodeBatch(batch, level));
    assertThat(TestBatches.listRows(List.of(decoded))).isEqualTo(rows);
  }

  @Test
  void encodesRegularColumnsInUnderOneBytePerRow() {
    var random = new Random(1);
    List<List<String>> rows =
        IntStream.range(0, 5000)
            .mapToObj(index ->
                List.of(
                    createValue(0, index, random),
                    createValue(3, index, random),
                    createValue(5, index, random)))
            .toList();
    assertThat(BatchCodec.encodeBatch(BatchBuilder.createBatches(3, rows).getFirst(), 1))
        .hasSizeLessThan(5000);
  }

  private static String createValue(int kind, int index, Random random) {
    String date = LocalDate.of(1999, 12, 25).plusDays(index).toString();
    return switch (kind) {
      case 0 -> Integer.toString(3 * index - 50);
      case 1 -> Long.toString(random.nextLong() >> random.nextInt(3, 64));
      case 2 -> BigDecimal.valueOf(random.nextInt(2000) - 1000, random.nextInt(19)).toPlainString();
      case 3 -> date;
      case 4 ->
          "%s %02d:59:%02d%s%s"
              .formatted(
                  date,
                  random.nextInt(24),
                  random.nextInt(60),
                  List.of("", ".5", ".000001", ".999999").get(random.nextInt(4)),
                  List.of("", "+00", "-00", "-08", "+99").get(random.nextInt(5)));
      case 5 -> List.of("", "delivered", "in transit").get(random.nextInt(3));
      default -> Long.toHexString(random.nextLong());
    };
  }

  private static String mutateValue(String value, Random random) {
    int start = random.nextInt(value.length() + 1);
    int end = Math.min(value.length(), start + random.nextInt(2));
    int mutation = random.nextInt(MUTATIONS.length());
    return value.substring(0, start)
        + MUTATIONS.substring(mutation, mutation + random.nextInt(2))
        + value.substring(end);
  }
}
