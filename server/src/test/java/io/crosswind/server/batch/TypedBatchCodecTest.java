package io.crosswind.server.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TypedBatchCodecTest {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "0123ABCD-0000-0000-0000-000000000000",
        "0123abcd+0000-0000-0000-000000000000"
      })
  void encodesUuidsInSixteenBytesAndKeepsOtherText(String otherValue) {
    var random = new Random(1);
    List<List<String>> rows =
        new ArrayList<>(
            Stream.generate(
                    () -> List.of(new UUID(random.nextLong(), random.nextLong()).toString()))
                .limit(1_000)
                .toList());
    rows.add(Collections.singletonList(otherValue.isEmpty() ? null : otherValue));
    byte[] encoded = BatchCodec.encodeBatch(BatchBuilder.createBatches(1, rows).getFirst(), 1);
    assertThat(TestBatches.listRows(List.of(BatchCodec.decodeBatch(encoded)))).isEqualTo(rows);
    assertThat(encoded.length < 16_100).isEqualTo(otherValue.isEmpty());
  }

  @Test
  void decodesABatchOfFormatVersionOne() {
    // Zigzag integers: version, rows, columns, NULL bytes, text bytes, encoding, lengths and text.
    byte[] encoded = {2, 2, 2, 0, 0, 4, 6, 0, 4, 0, 4, 'o', 'k'};
    assertThat(TestBatches.listRows(List.of(BatchCodec.decodeBatch(encoded))))
        .containsExactly(List.of("ok"));
  }
}
