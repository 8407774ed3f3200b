package io.crosswind.server.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BloomFilterOperatorTest {
  @TempDir static Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1_000, 50_000})
  void passesEveryKeyOfTwoFiltersAndFewOthers(int keyCount) {
    OperatorContext context = createContext(1 << 30);
    List<Batch> filters = new ArrayList<>(buildFilter(context, createRows(0, keyCount)));
    filters.addAll(buildFilter(context, createRows(keyCount, 2 * keyCount)));

    assertThat(countPassedRows(context, createRows(0, 2 * keyCount), filters))
        .isEqualTo(2 * keyCount);
    assertThat(countPassedRows(context, createRows(1_000_000, 1_100_000), filters))
        .isLessThan(1_500);
  }

  @Test
  void passesEveryRowPastTheMemoryBudget() {
    OperatorContext context = createContext(0);
    List<Batch> filters = buildFilter(context, createRows(0, 300_000));
    assertThat(countPassedRows(context, createRows(299_000, 301_000), filters)).isEqualTo(2_000);
  }

  private static OperatorContext createContext(long memoryByteCount) {
    return new OperatorContext(
        new SpoolFactory(directory, 0, 0),
        new ByteBudget(memoryByteCount),
        new CancellationToken());
  }

  /** Returns the filter as it arrives at another node. */
  private static List<Batch> buildFilter(OperatorContext context, BatchSource keys) {
    List<Batch> batches = new ArrayList<>();
    var builder =
        new BatchBuilder(
            1, batch -> batches.add(BatchCodec.decodeBatch(BatchCodec.encodeBatch(batch, 1))));
    BloomFilterOperator.buildFilter(context, keys, 2, builder);
    builder.flush();
    return batches;
  }

  private static int countPassedRows(
      OperatorContext context, BatchSource rows, List<Batch> filters) {
    List<Batch> batches = new ArrayList<>();
    var builder = new BatchBuilder(2, batches::add);
    BloomFilterOperator.filterRows(
        context, rows, List.of(0, 1), new ArrayDeque<>(filters)::poll, builder);
    builder.flush();
    return batches.stream().mapToInt(Batch::rowCount).sum();
  }

  private static BatchSource createRows(int startId, int endId) {
    List<List<String>> rows =
        IntStream.range(startId, endId)
            .mapToObj(id -> List.of(Integer.toString(id), "tenant " + id % 7))
            .toList();
    return new ArrayDeque<>(BatchBuilder.createBatches(2, rows))::poll;
  }
}
