package io.crosswind.server.dependency;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LosslessTypeChangesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          smallint | bigint | true
          integer[] | numeric(12,2)[] | true
          integer | numeric(10,2) | false
          numeric(9,3) | numeric | true
          numeric(9,3) | numeric(12,2) | false
          numeric(9,-2) | numeric(11,0) | true
          character varying(3) | text | true
          timestamp(0) with time zone | timestamp with time zone | true
          timestamp without time zone | timestamp with time zone | false
          interval day | interval | false
          real | double precision | false
          """)
  void acceptsOnlyWidening(String oldType, String newType, boolean isLossless) {
    assertThat(LosslessTypeChanges.isLossless(oldType, newType)).isEqualTo(isLossless);
    assertThat(LosslessTypeChanges.isLossless(/* oldType= */ newType, /* newType= */ oldType))
        .isFalse();
  }
}
