package io.crosswind.server.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashPartitionsTest {
  @ParameterizedTest
  @CsvSource({"0, 16", "400, 32", "4000, 64"})
  void spreadsRowsOverAsManyPartitionsAsTheBudgetAllows(
      long budgetMegabytes, int expectedPartitionCount, @TempDir Path directory) {
    var context =
        new OperatorContext(
            new SpoolFactory(directory, 0, 1L << 30),
            new ByteBudget(budgetMegabytes << 20),
            new CancellationToken());
    List<List<String>> rows =
        IntStream.range(0, 6_400).mapToObj(id -> List.of("key " + id)).toList();
    try (var partitions = new HashPartitions(context, List.of(0), 1, 0)) {
      assertThat(partitions.listSpools()).isEmpty();
      BatchBuilder.createBatches(1, rows).forEach(partitions::addBatch);
      partitions.finish();
      assertThat(partitions.countRows()).isEqualTo(rows.size());
      assertThat(partitions.listSpools())
          .hasSize(expectedPartitionCount)
          .extracting(Spool::getRowCount)
          .allMatch(rowCount -> rowCount > rows.size() / expectedPartitionCount / 2);
    }
  }
}
