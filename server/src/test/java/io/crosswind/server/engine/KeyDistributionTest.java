package io.crosswind.server.engine;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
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
            createSpool(keys),
            projection,
            "user",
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

  private static List<String> readKeySet(Spool keys, Projection projection) {
    return Lists.transform(
        TestBatches.readRows(
            Engine.applyProjection(keys.openReader(new CancellationToken()), projection)),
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
            null,
            "user"),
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
