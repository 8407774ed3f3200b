package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BorrowingLimiterTest {
  @Test
  void databasesOfOneAddressBeginToBorrowAtALimitedRate() {
    List<BorrowingLimiter> databases =
        Stream.generate(() -> new BorrowingLimiter("shared:5432")).limit(300).toList();

    assertThat(countBorrowers(databases, 0)).isEqualTo(16);
    assertThat(countBorrowers(databases, 2)).isEqualTo(20);
    assertThat(countBorrowers(databases, 4)).isEqualTo(24);
    assertThat(new BorrowingLimiter("other:5432").tryBorrow(4)).isTrue();
    assertThat(countBorrowers(databases, 100)).as("after an idle time").isEqualTo(16);
  }

  private static long countBorrowers(List<BorrowingLimiter> databases, double nowSeconds) {
    return databases.stream().filter(database -> database.tryBorrow(nowSeconds)).count();
  }
}
