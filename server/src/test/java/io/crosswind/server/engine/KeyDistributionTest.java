package io.crosswind.server.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Partitioning;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.SpoolScope;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.engine.runtime.StageFlow;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hash partitions, key sets and key summaries compare keys by value. */
class KeyDistributionTest {
  private SpoolFactory spoolFactory;
  private Engine engine;

  @BeforeEach
  void startEngine(@TempDir Path directory) {
    spoolFactory = new SpoolFactory(directory, 64 << 20, 1 << 30);
    engine = new Engine(spoolFactory, 3);
  }

  @AfterEach
  void stopEngine() {
    engine.close();
  }

  @Test
  void partitionsEqualKeysAlikeAndKeepsEveryRow() {
    List<String> keys = new ArrayList<>(Arrays.asList(null, null));
    for (String suffix : List.of("", ".0", ".0000000000000000000000")) {
      IntStream.range(0, 20_000).forEach(value -> keys.add(value + suffix));
    }
    Projection projection =
        Projection.ofAllColumns(1)
            .withPartitioning(Partitioning.of(List.of(0), List.of(ValueType.of("numeric")), 5, 0));
    var cancellation = new CancellationToken();
    Map<Double, Set<Spool>> partitionsByKey = new HashMap<>();
    List<String> partitionedKeys = new ArrayList<>();
    try (var partitions =
        engine.startPartitioning(
            createSpool(keys).openLease(0),
            projection,
            "user",
            new SpoolScope(),
            failure -> cancellation.cancel(QueryError.fromThrowable(failure)),
            cancellation)) {
      for (Spool partition : partitions.listSpools()) {
        List<String> part =
            Lists.transform(
                TestBatches.readRows(partition.openReader(cancellation)), List::getFirst);
        assertThat(part.size()).isBetween(11_000, 13_000);
        part.forEach(key ->
            partitionsByKey
                .computeIfAbsent(key == null ? null : Double.valueOf(key), _ -> new HashSet<>())
                .add(partition));
        partitionedKeys.addAll(part);
      }
    }
    assertThat(partitionedKeys).hasSameSizeAs(keys);
    assertThat(new HashSet<>(partitionedKeys)).isEqualTo(new HashSet<>(keys));
    assertThat(partitionsByKey.values()).allMatch(partitions -> partitions.size() == 1);
  }

  @Test
  void spreadsHotKeysOfOneInputAndCopiesThoseOfTheOther() {
    List<String> left =
        IntStream.range(0, 9_000)
            .mapToObj(row -> row % 3 == 0 ? Integer.toString(row) : row % 3 == 1 ? "7" : null)
            .toList();
    List<String> right = IntStream.range(0, 9_000).mapToObj(Integer::toString).toList();

    List<List<String>> leftParts = partitionKeys(left, Partitioning.Method.SPREAD_HOT_KEYS);
    List<List<String>> rightParts = partitionKeys(right, Partitioning.Method.COPY_HOT_KEYS);

    assertThat(HashMultiset.create(Iterables.concat(leftParts)))
        .isEqualTo(HashMultiset.create(left));
    assertThat(Iterables.concat(rightParts)).hasSize(right.size() + 4);
    for (int index = 0; index < leftParts.size(); index++) {
      assertThat(leftParts.get(index).size()).isBetween(1_600, 2_000);
      assertThat(rightParts.get(index)).doesNotHaveDuplicates();
      assertThat(
              Sets.difference(
                  new HashSet<>(leftParts.get(index)), new HashSet<>(rightParts.get(index))))
          .containsOnlyNulls();
    }
  }

  @Test
  void balancesRangesOverProducersOfUnequalSize() {
    List<String> large = IntStream.range(0, 90_000).mapToObj(Integer::toString).toList();
    List<String> small = IntStream.range(90_000, 100_000).mapToObj(Integer::toString).toList();
    Spool sample = spoolFactory.createSpool();
    Stream.of(large, small)
        .forEach(keys ->
            runOperation(new Operation.RowSample(200), "integer", createSpool(keys))
                .forEach(sample::append));
    sample.finish();

    List<List<String>> rows =
        TestBatches.listRows(
            runOperation(
                new Operation.RangeAssignment(List.of(new Operation.RangeKey(0, true, true)), 4),
                "integer",
                createSpool(Stream.concat(large.stream(), small.stream()).toList()),
                sample));

    assertThat(rows)
        .hasSize(100_000)
        .allMatch(row ->
            Math.abs(
                    100_000
                        - Integer.parseInt(row.getFirst())
                        - (12_500 + 25_000 * Integer.parseInt(row.getLast())))
                < 14_000);
  }

  @Test
  void keySetComparesByValueOnlyIfItHasTypes() {
    Spool keys = createSpool(Arrays.asList("1.0", null, "1.00", "2", null, "1.0"));
    assertThat(readKeySet(keys, Projection.ofKeySet(List.of(0), List.of(ValueType.of("numeric")))))
        .containsExactly("1.0", null, "2");
    assertThat(readKeySet(keys, new Projection(List.of(0), true)))
        .containsExactly("1.0", null, "1.00", "2");
  }

  @Test
  void summarizesDenseIntegersExactlyInFewBytes() {
    List<String> keys = IntStream.range(-100_000, 100_000).mapToObj(Integer::toString).toList();
    List<Batch> summary =
        runOperation(new Operation.KeySummaryBuild(), "integer", createSpool(keys));
    assertThat(summary.stream().mapToInt(batch -> BatchCodec.encodeBatch(batch, 1).length).sum())
        .isLessThan(300);
    Spool rows =
        createSpool(
            Arrays.asList(
                "-100001", "-100000", "0", null, "99999", "100000", "9223372036854775807"));
    assertThat(probeSummary(summary, "bigint", rows, false))
        .containsExactly("-100000", "0", "99999");
    assertThat(probeSummary(summary, "bigint", rows, true))
        .containsExactly("-100001", null, "100000", "9223372036854775807");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bigint", "numeric", "bpchar"})
  void summariesOfSeveralProducersPassEveryKeyAndFewOthers(String type) {
    List<String> values = new Random(1).longs(200_000).mapToObj(Long::toString).toList();
    List<Batch> summary = new ArrayList<>();
    for (List<String> keys :
        List.of(values.subList(0, 50_000), values.subList(50_000, 100_000), List.<String>of())) {
      summary.addAll(runOperation(new Operation.KeySummaryBuild(), type, createSpool(keys)));
    }
    String suffix = type.equals("numeric") ? ".00" : type.equals("bpchar") ? "  " : "";
    List<String> rows = values.stream().map(value -> value + suffix).toList();
    Set<String> passing = Set.copyOf(probeSummary(summary, type, createSpool(rows), false));
    assertThat(passing.containsAll(rows.subList(0, 100_000))).isTrue();
    assertThat(passing.size()).isLessThan(102_000);
    assertThat(Set.copyOf(probeSummary(summary, type, createSpool(rows), true)))
        .isEqualTo(Sets.difference(Set.copyOf(rows), passing).immutableCopy());
  }

  private List<List<String>> partitionKeys(List<String> keys, Partitioning.Method method) {
    Projection projection =
        Projection.ofAllColumns(1)
            .withPartitioning(
                Partitioning.of(List.of(0), List.of(ValueType.of("integer")), 5, 0)
                    .withMethod(method, List.of("7")));
    var cancellation = new CancellationToken();
    try (var partitions =
        engine.startPartitioning(
            createSpool(keys).openLease(0),
            projection,
            "user",
            new SpoolScope(),
            failure -> cancellation.cancel(QueryError.fromThrowable(failure)),
            cancellation)) {
      return partitions.listSpools().stream()
          .map(spool ->
              TestBatches.readRows(spool.openReader(cancellation)).stream()
                  .map(List::getFirst)
                  .toList())
          .toList();
    }
  }

  private List<String> readKeySet(Spool keys, Projection projection) {
    return Lists.transform(
        TestBatches.readRows(
            Engine.applyProjection(
                keys.openReader(new CancellationToken()),
                projection,
                engine.createReservation("user"))),
        List::getFirst);
  }

  private List<String> probeSummary(
      List<Batch> summary, String type, Spool rows, boolean isNegated) {
    Spool summaries = spoolFactory.createSpool();
    summary.forEach(summaries::append);
    summaries.finish();
    return Lists.transform(
        TestBatches.listRows(
            runOperation(
                new Operation.KeySummaryProbe(List.of(0), isNegated), type, rows, summaries)),
        List::getFirst);
  }

  private List<Batch> runOperation(Operation operation, String keyType, Spool... spools) {
    var input =
        new Input(
            List.of(),
            Projection.ofAllColumns(1),
            List.of(ValueType.of(keyType)),
            false,
            List.of());
    Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    engine.runStage(
        new Engine.Request(
            operation,
            List.of(input),
            Stream.of(spools).map(List::of).toList(),
            SessionSettings.createDefault("UTC"),
            15,
            null,
            "user",
            0,
            StageFlow.createUnbounded()),
        batches::add,
        _ -> {},
        new CancellationToken());
    return List.copyOf(batches);
  }

  private Spool createSpool(List<String> values) {
    Spool spool = spoolFactory.createSpool();
    BatchBuilder.createBatches(1, Lists.transform(values, Collections::singletonList))
        .forEach(spool::append);
    spool.finish();
    return spool;
  }
}
