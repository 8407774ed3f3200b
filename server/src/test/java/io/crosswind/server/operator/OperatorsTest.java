package io.crosswind.server.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Operation.AggregateCall;
import io.crosswind.planner.plan.Operation.AggregateFunction;
import io.crosswind.planner.plan.Operation.JoinType;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Scalar;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.engine.Engine;
import io.crosswind.server.local.LocalDatabase;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each operator with PostgreSQL, in memory and with spills. */
class OperatorsTest {
  private static final List<ValueType> TYPES =
      List.of(ValueType.of("text"), ValueType.of("text"), ValueType.of("numeric"));
  private static final Input INPUT =
      new Input(List.of(1L), Projection.ofAllColumns(3), TYPES, false, List.of());
  private static final List<String> RARE_NUMBERS =
      Arrays.asList(
          null,
          "NaN",
          "Infinity",
          "-Infinity",
          "-9223372036854775808",
          "999999999999999999",
          "0.00000000000000000000123",
          "-0.00000000000000001");

  @TempDir static Path directory;
  private static LocalDatabase database;

  private final CancellationToken cancellation = new CancellationToken();
  private final SpoolFactory spoolFactory = new SpoolFactory(directory, 0, 1L << 30);
  private final Operators operators = new Operators(spoolFactory);

  @BeforeAll
  static void startDatabase() {
    database = LocalDatabase.start(new LocalDatabase.Options(directory, null, 1, 1L << 30, "UTC"));
    var locale = new DatabaseLocale("C", "C", null);
    database.installCatalog(
        new Catalog(0, locale, Map.of(), Map.of(), List.of(), List.of(), Map.of()), Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300, 70_000})
  void joinsMatchPostgres(int rowCount) {
    assertSameJoins(createSpool(rowCount + 5, 1), createSpool(rowCount, 2));
  }

  @Test
  void joinsKeysWhoseRowsExceedMemory() {
    assertSameJoins(createSkewedSpool(600, 2, 1), createSkewedSpool(100_000, 90_000, 2));
  }

  private void assertSameJoins(Spool probe, Spool build) {
    Map<JoinType, String> queries =
        Map.of(
            JoinType.INNER, "SELECT b.c2, a.c0, a.c2 FROM @0 a JOIN @1 b USING (c0, c1)",
            JoinType.LEFT, "SELECT b.c2, a.c0, a.c2 FROM @0 a LEFT JOIN @1 b USING (c0, c1)",
            JoinType.SEMI, "SELECT * FROM @0 a WHERE (c0, c1) IN (SELECT c0, c1 FROM @1 b)",
            JoinType.ANTI,
                "SELECT * FROM @0 a WHERE NOT EXISTS (SELECT FROM @1 b WHERE (a.c0, a.c1) = (c0, c1))");
    try (probe;
        build) {
      List<Integer> keys = List.of(0, 1);
      queries.forEach((type, sql) -> {
        var columns = sql.contains("*") ? List.of(0, 1, 2) : List.of(5, 0, 2);
        assertSameRows(new Operation.HashJoin(type, keys, keys, columns), sql, probe, build);
      });
    }
    assertThat(spoolFactory.getDiskBudget().getUsedByteCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12, 300, 120_000})
  void aggregatesMatchPostgres(int rowCount) {
    List<AggregateCall> calls =
        Stream.of(AggregateFunction.values())
            .map(function -> new AggregateCall(function, 2))
            .toList();
    String results = "count(*), count(c2), sum(c2), min(c2), max(c2) FROM @0 t";
    try (Spool input = createSpool(rowCount, 3)) {
      assertSameRows(new Operation.Aggregate(List.of(), calls), "SELECT " + results, input);
      assertSameRows(
          new Operation.Aggregate(List.of(1, 0), calls),
          "SELECT c1, c0, " + results + " GROUP BY 1, 2",
          input);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 70_000})
  void joinsWithAnInequalityMatchPostgres(int rowCount) {
    String condition = "a.c0 = b.c0 AND a.c1 <> b.c1";
    Map<JoinType, String> queries =
        Map.of(
            JoinType.LEFT, "SELECT a.c2, b.c2 FROM @0 a LEFT JOIN @1 b ON " + condition,
            JoinType.SEMI,
                "SELECT c2 FROM @0 a WHERE EXISTS (SELECT FROM @1 b WHERE " + condition + ")",
            JoinType.ANTI,
                "SELECT c2 FROM @0 a WHERE NOT EXISTS (SELECT FROM @1 b WHERE " + condition + ")");
    try (Spool probe = createSpool(rowCount, 1);
        Spool build = createSpool(rowCount, 2)) {
      queries.forEach((type, sql) -> {
        var columns = type == JoinType.LEFT ? List.of(2, 5) : List.of(2);
        var inequalities = List.of(new Operation.Inequality(1, 1));
        assertSameRows(
            new Operation.HashJoin(type, List.of(0), List.of(0), columns, inequalities),
            sql,
            probe,
            build);
      });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"+", "-", "*"})
  void arithmeticMatchesPostgres(String symbol) {
    var random = new Random(5);
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 20_000; row++) {
      rows.add(
          Arrays.asList(
              drawNumber(random), random.nextInt(9) == 0 ? "0.00" : drawNumber(random), null));
    }
    rows.add(Arrays.asList("0." + "7".repeat(9_000), "-0." + "3".repeat(9_000), null));
    Scalar result = new Scalar.Arithmetic(symbol, new Scalar.Column(0), new Scalar.Column(1));
    try (Spool input = createSpool(rows)) {
      assertSameRows(
          new Operation.Compute(
              List.of(
                  new Scalar.Column(0),
                  result,
                  new Scalar.Arithmetic("-", new Scalar.Decimal("-1.50"), result))),
          "SELECT c0, r, -1.50 - r FROM (SELECT c0, c0::numeric %s c1::numeric AS r FROM @0 t) s"
              .formatted(symbol),
          input);
    }
  }

  @Test
  void periodStartKeepsUnusualDates() {
    List<String> dates =
        Arrays.asList(
            "2024-02-29",
            "1999-12-31 23:59:59.5",
            "0044-03-15 BC",
            "12345-06-07",
            "-infinity",
            null);
    Batch batch =
        BatchBuilder.createBatches(1, dates.stream().map(Collections::singletonList).toList())
            .getFirst();
    TextColumn months = new ScalarEvaluator(new Scalar.PeriodStart(0, true)).evaluateBatch(batch);
    TextColumn years = new ScalarEvaluator(new Scalar.PeriodStart(0, false)).evaluateBatch(batch);
    assertThat(IntStream.range(0, dates.size()).mapToObj(months::getString))
        .containsExactly(
            "2024-02-01", "1999-12-01", "0044-03-15 BC", "12345-06-07", "-infinity", null);
    assertThat(years.getString(1)).isEqualTo("1999-01-01");
  }

  @Test
  void rangeFilterDropsOnlyRowsOutsideItsBounds() {
    List<String> kept =
        Arrays.asList("0.1", "0.10", "300", "NaN", "0.1000000000000000000001", null);
    List<String> dropped = List.of("0.09999", "-5", "300.001");
    var filter =
        new Operation.RangeFilter(
            List.of(new Operation.Bound(0, true, "0.1"), new Operation.Bound(0, false, "300")));
    List<Batch> output = new ArrayList<>();
    try (Spool input =
        createSpool(
            Stream.concat(dropped.stream(), kept.stream())
                .map(value -> Arrays.asList(value, "", ""))
                .toList())) {
      operators.runOperator(
          filter,
          List.of(input.openReader(cancellation)),
          List.of(INPUT),
          output::add,
          cancellation);
    }
    assertThat(TestBatches.listRows(output).stream().map(List::getFirst)).isEqualTo(kept);
  }

  @Test
  void keySetDropsDuplicatesAndKeepsNullApartFromEmptyText() {
    try (Spool input = createSpool(40_000, 4)) {
      BatchSource keys =
          Engine.applyProjection(input.openReader(cancellation), new Projection(List.of(1), true));
      assertThat(TestBatches.readRows(keys).stream().map(List::getFirst))
          .containsExactlyInAnyOrder(null, "", "1");
    }
  }

  private Spool createSpool(int rowCount, long seed) {
    var random = new Random(seed);
    Spool spool = spoolFactory.createSpool();
    var builder = new BatchBuilder(3, spool::append);
    for (int row = 0; row < rowCount; row++) {
      int key = random.nextInt(rowCount / 5 + 1);
      builder.setString(0, key == 1 ? null : "a key that is longer than two words é" + key);
      builder.setString(1, Arrays.asList(null, "", "1").get(random.nextInt(3)));
      builder.setString(2, drawNumber(random));
      builder.finishRow();
    }
    builder.flush();
    spool.finish();
    return spool;
  }

  /** An eighth of the frequent rows have a NULL key. The other keys are spread over all rows. */
  private Spool createSkewedSpool(int rowCount, int frequentRowCount, long seed) {
    var random = new Random(seed);
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      String frequentKey = row % 8 == 1 ? null : "frequent";
      String key = row < frequentRowCount ? frequentKey : "k" + random.nextInt(10_000);
      rows.add(Arrays.asList(key, "padding".repeat(20), Integer.toString(row)));
    }
    Collections.shuffle(rows, random);
    return createSpool(rows);
  }

  /** The last digit is not 0, so that no two equal values differ in scale. */
  private static @Nullable String drawNumber(Random random) {
    long digits = 10 * (random.nextLong() >> random.nextInt(5, 64)) + 1;
    return random.nextInt(6) == 0
        ? RARE_NUMBERS.get(random.nextInt(RARE_NUMBERS.size()))
        : BigDecimal.valueOf(digits, random.nextInt(4)).toPlainString();
  }

  private Spool createSpool(List<List<String>> rows) {
    Spool spool = spoolFactory.createSpool();
    BatchBuilder.createBatches(3, rows).forEach(spool::append);
    spool.finish();
    return spool;
  }

  private void assertSameRows(Operation operation, String sql, Spool... inputs) {
    List<Input> definitions = Collections.nCopies(inputs.length, INPUT);
    List<Batch> expected = new ArrayList<>();
    database.executeStage(
        new Operation.LocalSql(sql.replaceAll("@(\\d)", "\0$1\0")),
        definitions,
        Stream.of(inputs).map(List::of).toList(),
        List.of(),
        SessionSettings.createDefault("UTC"),
        () -> {},
        expected::add,
        cancellation);
    List<Batch> actual = new ArrayList<>();
    List<BatchSource> readers = Stream.of(inputs).map(in -> in.openReader(cancellation)).toList();
    operators.runOperator(operation, readers, definitions, actual::add, cancellation);
    assertThat(HashMultiset.create(TestBatches.listRows(actual)))
        .as(sql)
        .isEqualTo(HashMultiset.create(TestBatches.listRows(expected)));
  }
}
