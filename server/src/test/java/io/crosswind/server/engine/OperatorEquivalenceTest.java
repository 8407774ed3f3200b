package io.crosswind.server.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.dialect.PostgresDialect;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.JavaSupport;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.SpoolScope;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.engine.runtime.Collations;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.runtime.StageFlow;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.RowReader;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the engine's operators to PostgreSQL's rows, in memory and with spills. */
@Tag("slow")
class OperatorEquivalenceTest {
  private static final int SEED_FACTOR = Integer.getInteger("crosswind.seedFactor", 1);

  /** Equal values have equal text here, so that no result depends on which of them it takes. */
  private static String formatTableScript(int index, int rowCount, int keyCount) {
    return """
    DROP TABLE IF EXISTS t%1$d;
    SELECT setseed(0.%1$d%2$d);
    CREATE TABLE t%1$d AS
    WITH r AS (SELECT ARRAY(SELECT nullif(floor(random() * 6)::int, 5) + 0 * n FROM generate_series(1, 10)) AS a, random() AS k FROM generate_series(1, %2$d) n)
    SELECT nullif(floor(k * %3$d)::int, 1) AS c0, (a[1] - 2)::smallint AS c1,
      (ARRAY[0, -1, 7, 9223372036854775807, -9223372036854775808])[a[2] + 1] AS c2,
      (ARRAY[0.00, -1.25, 3.50, 2882303761517117.43, CASE WHEN k < 0.03 THEN round(1e25, 2) ELSE 9.99 END])[a[3] + 1] AS c3,
      (ARRAY['', 'Z', 'abcdefg', 'abcdefgh', 'é and a much longer text'])[a[4] + 1] AS c4, (ARRAY['', 'a', 'B', 'é', 'a b'])[a[5] + 1]::char(3) AS c5,
      (ARRAY['2020-01-01', '1999-12-31', '2000-01-01', 'infinity', '-infinity']::date[])[a[6] + 1] AS c6,
      '2024-03-09 12:00+00'::timestamptz + a[7] * interval '11 hours' AS c7,
      (a[8] - 1) * CASE WHEN k < 0.05 THEN interval '1 mon 0.000001 s' ELSE interval '0.5 s' END AS c8,
      (ARRAY[0, -1.5, 2, 0.25, 1e10]::float8[])[a[9] + 1] AS c9, a[10] > 1 AS c10
    FROM r;
    ANALYZE t%1$d\
    """
        .formatted(index, rowCount, keyCount);
  }

  private static TestPostgres postgres;
  private static int postgresVersion;
  private static PostgresConnection connection;

  @TempDir Path spillDirectory;
  private final List<List<Spool>> inputs = new ArrayList<>();
  private SessionSettings settings = SessionSettings.createDefault("UTC");
  private boolean isIcu;
  private int spillSeed;
  private final SpoolScope scope = new SpoolScope();
  private boolean releasesInputs;
  private long diskByteCount = 8L << 30;
  private final Queue<Batch> outputBatches = new ConcurrentLinkedQueue<>();
  private StageContext.WaitListener waitListener = _ -> {};
  private SpoolFactory spoolFactory;
  private Engine engine;

  @BeforeAll
  static void startPostgres(@TempDir Path directory) {
    postgres = new TestPostgres(directory);
    postgresVersion =
        (int) postgres.queryLong("SELECT current_setting('server_version_num')::int / 10000");
    postgres.executeScript(
        "postgres",
        "CREATE DATABASE icu TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
  }

  @AfterAll
  static void stopPostgres() {
    postgres.close();
  }

  @AfterEach
  void checkEverythingIsReleased() {
    connection.close();
    engine.close();
    inputs.forEach(spools -> spools.forEach(Spool::close));
    assertThat(spoolFactory.getOperatorBudget("user").getUsedByteCount()).isZero();
    assertThat(spoolFactory.getOverheadBudget("user").getUsedByteCount()).isZero();
    assertThat(spoolFactory.getMemoryBudget().getUsedByteCount()).isZero();
    assertThat(spoolFactory.getDiskBudget().getUsedByteCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "America/New_York"})
  void smallRandomTreesMatchPostgres(String timeZone) {
    settings = SessionSettings.createDefault(timeZone);
    isIcu = !timeZone.equals("UTC");
    loadInputs(1 << 30, 6, 40, 25, timeZone.equals("UTC") ? 60 : 0);
    for (int seed = 0; seed < 500 * SEED_FACTOR; seed++) {
      checkRandomTree(seed, false, 1 + seed % 3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedSpillsMatchPostgresOrFailBeforeAnyOutput(boolean isReleasing) {
    releasesInputs = isReleasing;
    isIcu = true;
    loadInputs(1 << 30, 6, 40, 25, 60);
    int failedCount = 0;
    for (spillSeed = 1; spillSeed <= 300 * SEED_FACTOR; spillSeed++) {
      try {
        checkRandomTree(spillSeed, false, 1 + spillSeed % 3);
      } catch (QueryException failure) {
        assertThat(failure.getError().sqlState())
            .as("seed %d", spillSeed)
            .isEqualTo(SqlState.OUT_OF_MEMORY);
        assertThat(outputBatches).as("seed %d", spillSeed).isEmpty();
        assertThat(inputs.stream().flatMap(List::stream))
            .as("seed %d cannot start again: %s", spillSeed, failure.getMessage())
            .noneMatch(Spool::hasReleasedRows);
        failedCount++;
      }
    }
    assertThat(failedCount).isBetween(1, 100 * SEED_FACTOR);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 << 20, 1 << 30})
  void largeRandomTreesMatchPostgres(int memoryByteCount) {
    isIcu = memoryByteCount < 1 << 30;
    loadInputs(memoryByteCount, 50_000, 70_000, 30_000, 10_000);
    int failedCount = 0;
    for (int seed = 0; seed < 16 * SEED_FACTOR; seed++) {
      try {
        checkRandomTree(seed + memoryByteCount, true, 1 + seed % 2);
      } catch (QueryException failure) {
        assertThat(failure.getError().sqlState())
            .as("seed %d: %s", seed, failure)
            .isEqualTo(SqlState.OUT_OF_MEMORY);
        failedCount++;
      }
    }
    assertThat(failedCount).isLessThanOrEqualTo(memoryByteCount == 1 << 30 ? 0 : 4 * SEED_FACTOR);
  }

  @ParameterizedTest
  @EnumSource(Relation.JoinKind.class)
  void joinsOneFrequentKeyWithoutMemory(Relation.JoinKind kind) {
    loadInputs(0, 3, 0, 0, 0);
    connection.executeScript(
        """
        INSERT INTO t0 (c0, c1, c4) SELECT CASE WHEN n % 10 > 0 THEN 7 ELSE n END, n % 3, repeat('x', 4000) FROM generate_series(1, 500) n;
        INSERT INTO t1 (c0, c1, c4) SELECT CASE WHEN n % 10 > 0 THEN 7 ELSE n * 2 END, n % 2, repeat('y', 4000) FROM generate_series(1, 500) n\
        """);
    reloadSpools();
    Relation left = createInput(0);
    Relation right = createInput(1);
    Relation join =
        new Relation.Join(
            kind,
            left,
            right,
            new Scalar.And(
                List.of(
                    compareColumns(Scalar.Comparator.EQUAL, left, right, 0),
                    compareColumns(Scalar.Comparator.LESS, left, right, 1),
                    compareColumns(Scalar.Comparator.NOT_EQUAL, left, right, 4))));
    checkRelation(
        Relations.project(
            join, join.columns().stream().filter(column -> column.id() % 100 < 2).toList()),
        false,
        kind.name());
  }

  @ParameterizedTest
  @EnumSource(names = {"INNER", "LEFT", "SEMI", "ANTI"})
  void joinsPointsWithRanges(Relation.JoinKind kind) {
    loadInputs(1 << 30, 3_000, 9_000, 150, 0);
    for (int pointInput : List.of(0, 1)) {
      Variable point = createInput(pointInput).columns().getFirst();
      Variable lower = createInput(1 - pointInput).columns().getFirst();
      Scalar upper =
          new Scalar.Call(
              Routine.ofOperator("+", "int42pl", "integer", "smallint"),
              List.of(lower, createInput(1 - pointInput).columns().get(1)),
              lower.type());
      Scalar condition =
          new Scalar.And(
              List.of(
                  new Scalar.Comparison(Scalar.Comparator.LESS_OR_EQUAL, lower, point),
                  new Scalar.Comparison(Scalar.Comparator.LESS, point, upper)));
      for (int leftInput : List.of(0, 1)) {
        checkRelation(
            new Relation.Join(kind, createInput(leftInput), createInput(1 - leftInput), condition),
            false,
            kind.name());
      }
    }
  }

  /** Evaluating the residual for every pair would take billions of comparisons. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void semiJoinSkipsTableRowsThatHaveMatched(boolean hasKey) {
    loadInputs(1 << 30, 1, 0, 0, 0);
    connection.executeScript(
        """
        INSERT INTO t0 (c0, c1) SELECT n, n % 2 FROM generate_series(1, 200000) n;
        INSERT INTO t1 (c0, c1) SELECT n % 150000, n % 2 FROM generate_series(1, 500000) n ORDER BY hashint4(n)\
        """);
    reloadSpools();
    Scalar inequality = compareColumns(Scalar.Comparator.LESS, createInput(0), createInput(1), 0);
    Scalar condition =
        hasKey
            ? new Scalar.And(
                List.of(
                    compareColumns(Scalar.Comparator.EQUAL, createInput(0), createInput(1), 1),
                    compareColumns(Scalar.Comparator.NOT_EQUAL, createInput(0), createInput(1), 0)))
            : new Scalar.And(
                List.of(
                    inequality,
                    new Scalar.Comparison(
                        Scalar.Comparator.LESS,
                        createInput(1).columns().get(1),
                        createInput(0).columns().getFirst())));
    Relation join =
        new Relation.Join(Relation.JoinKind.SEMI, createInput(0), createInput(1), condition);

    List<List<String>> rows =
        new CancellationToken()
            .runWithTimeout(
                30_000,
                () -> QueryError.ofCancellation("the join exceeded 30 s"),
                cancellation ->
                    runRelation(
                        Relations.project(join, join.columns().subList(0, 1)), cancellation));

    assertThat(rows).hasSize(hasKey ? 200_000 : 149_998);
  }

  @ParameterizedTest
  @EnumSource(Relation.JoinKind.class)
  void joinsInputsWhosePartitionedCopiesExceedTheSpillSpace(Relation.JoinKind kind) {
    fillMostOfTheSpillSpace();
    Relation join =
        new Relation.Join(
            kind,
            createInput(0),
            createInput(1),
            new Scalar.And(
                List.of(
                    compareColumns(Scalar.Comparator.EQUAL, createInput(0), createInput(1), 0),
                    compareColumns(Scalar.Comparator.LESS, createInput(0), createInput(1), 4))));
    checkRelation(
        Relations.project(
            join, join.columns().stream().filter(column -> column.id() % 100 == 0).toList()),
        false,
        kind.name());
  }

  @Test
  void sortsAnInputWhoseSecondCopyExceedsTheSpillSpace() {
    fillMostOfTheSpillSpace();
    Relation input = createInput(0);
    var sort = new Relation.Sort(input, List.of(new SortKey(input.columns().get(0), false, false)));
    checkRelation(sort, true, "sort");
  }

  private void fillMostOfTheSpillSpace() {
    diskByteCount = 24 << 20;
    loadInputs(0, 1, 0, 0, 0);
    connection.executeScript(
        """
        INSERT INTO t0 (c0, c4) SELECT nullif(n, 7), (SELECT string_agg(md5(n || '-' || i), '') FROM generate_series(1, 16) i) FROM generate_series(1, 25000) n;
        INSERT INTO t1 (c0, c4) SELECT c0 + 100, c4 FROM t0\
        """);
    releasesInputs = true;
  }

  @Test
  void matchesKeysByValueAndAveragesExactly() {
    loadInputs(1 << 30, 4, 50, 0, 0);
    connection.executeScript(
        """
        INSERT INTO t1 (c3, c8, c9) VALUES (1.0, '1 day', '0'), (1.00, '24 hours', '-0'), (1e20, '1 mon', 'NaN'), ('NaN', '0', 1);
        INSERT INTO t2 (c3, c8, c9) VALUES (1, '1 day', '-0'), (1.0000000000000000000000, '720 hours', 'NaN'), (round(1e20, 3), '30 days', 2), ('NaN', '1 s', 3)\
        """);
    reloadSpools();
    for (int column : List.of(3, 8, 9)) {
      checkRelation(
          new Relation.Join(
              Relation.JoinKind.FULL,
              createInput(1),
              createInput(2),
              compareColumns(Scalar.Comparator.EQUAL, createInput(1), createInput(2), column)),
          false,
          "column " + column);
    }
    for (int column : List.of(0, 1, 2, 3, 8, 9)) {
      Variable argument = createInput(0).columns().get(column);
      var result = new Variable(1000, column < 8 ? ValueType.of("numeric") : argument.type());
      checkRelation(
          new Relation.Aggregate(
              createInput(0),
              createInput(0).columns().subList(10, 11),
              List.of(),
              List.of(AggregateCall.of(result, Routine.ofFunction("avg"), argument))),
          false,
          "avg " + column);
      for (String name :
          column < 8 ? List.of("variance", "var_pop", "stddev", "stddev_pop") : List.<String>of()) {
        checkRelation(
            new Relation.Aggregate(
                createInput(0),
                createInput(0).columns().subList(4, 6),
                List.of(),
                List.of(AggregateCall.of(result, Routine.ofFunction(name), argument))),
            false,
            name + " " + column);
      }
    }
  }

  @Test
  void limitEndsBeforeItsInputAndBeforeAFailingRow() {
    loadInputs(1 << 30, 1, 0, 0, 0);
    Spool unfinished = spoolFactory.createSpool();
    inputs.set(0, List.of(unfinished));
    unfinished.append(
        BatchBuilder.createBatches(1, List.of(List.of("1"), List.of("2"), List.of("0")))
            .getFirst());
    var divisor = new Variable(1, ValueType.of("integer"));
    var quotient = new Variable(2, divisor.type());
    Scalar division =
        new Scalar.Call(
            Routine.ofOperator("/", "int4div"),
            List.of(new Scalar.Constant("10", divisor.type()), divisor),
            divisor.type());
    Relation quotients =
        new Relation.Project(
            new Relation.Input(0, List.of(divisor)),
            List.of(new Assignment(quotient, division)),
            false);
    assertThat(
            runRelation(
                new Relation.Limit(
                    quotients,
                    List.of(),
                    Scalar.Constant.ofBigint(0),
                    Scalar.Constant.ofBigint(2),
                    false)))
        .containsExactly(List.of("10"), List.of("5"));
    assertThatThrownBy(() -> runRelation(quotients)).hasMessage("division by zero");
  }

  private JavaSupport createSupport() {
    return new JavaSupport(settings, new DatabaseLocale("C", "C", isIcu ? "en-US" : null));
  }

  private record PostgresCollations(JavaSupport support) implements Collations {
    @Override
    public boolean isOrderKnown(ValueType type) {
      return support.isOrderKnown(type);
    }

    @Override
    public void sortValues(Spool rows, ValueType type, Consumer<Batch> sink) {
      List<Batch> batches = new ArrayList<>();
      rows.openReader(new CancellationToken()).forEachBatch(batches::add);
      Command sort =
          Command.of(
                  "SELECT n FROM unnest($1::%s[], $2::bigint[]) t (v, n) ORDER BY v"
                      .formatted(type.name()))
              .withOutput(sink);
      ArrayLiterals.encodeColumns(batches, 2).forEach(sort::withParameter);
      connection.executePipeline(List.of(sort));
    }
  }

  @Test
  void shortStageRunsBesideEndlessJoinsWhichStopWhenCancelled() {
    loadInputs(1 << 30, 1, 20_000, 0, 0);
    List<Relation> copies =
        Stream.of(1, 2, 3)
            .<Relation>map(
                id -> new Relation.Input(0, List.of(new Variable(id, ValueType.of("integer")))))
            .toList();
    Relation triples =
        copies.stream()
            .reduce((left, right) ->
                new Relation.Join(Relation.JoinKind.INNER, left, right, Scalar.Constant.TRUE))
            .orElseThrow();
    var request =
        new Engine.Request(
            new Operation.Evaluate(triples),
            List.of(),
            inputs,
            settings,
            postgresVersion,
            new PostgresCollations(createSupport()),
            "user",
            0,
            StageFlow.createUnbounded());
    var cancellation = new CancellationToken();
    Set<Thread> busyThreads = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<Void>> joins =
        Stream.generate(() ->
                CompletableFuture.runAsync(
                    () ->
                        engine.runStage(
                            request,
                            _ -> busyThreads.add(Thread.currentThread()),
                            _ -> {},
                            cancellation),
                    Thread::startVirtualThread))
            .limit(2)
            .toList();
    TestPostgres.waitUntil(
        () -> busyThreads.stream().filter(thread -> !thread.isVirtual()).count() >= 4);
    checkRelation(
        new Relation.Aggregate(
            createInput(0), createInput(0).columns().subList(1, 3), List.of(), List.of()),
        false,
        "beside joins");
    cancellation.cancel(QueryError.ofCancellation("cancelled"));
    joins.forEach(join -> assertThatThrownBy(join::join).hasRootCauseMessage("cancelled"));
  }

  @ParameterizedTest
  @EnumSource(Relation.JoinKind.class)
  void joinsARightInputThatIsStillArriving(Relation.JoinKind kind) {
    loadInputs(1 << 30, 200_000, 3_000, 0, 0);
    connection.executeScript("INSERT INTO t1 (c0) SELECT generate_series(1, 100000)");
    Spool arriving = spoolFactory.createSpool("user");
    connection.execute("TABLE t1").batches().forEach(arriving::append);
    inputs.set(1, List.of(arriving));
    // The input ends late, so that the tasks see it unfinished and the join exchanges its inputs.
    waitListener =
        _ ->
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(arriving::finish);
    Relation join =
        new Relation.Join(
            kind,
            createInput(0),
            createInput(1),
            compareColumns(Scalar.Comparator.EQUAL, createInput(0), createInput(1), 0));
    checkRelation(
        Relations.project(
            join, join.columns().stream().filter(column -> column.id() % 100 < 2).toList()),
        false,
        kind.name());
  }

  private void checkRandomTree(int seed, boolean isLarge, int depth) {
    var random = new Random(seed * 7919L);
    var generator = new RandomRelations(random, isLarge);
    Relation relation = generator.createRelation(depth);
    boolean isSorted = random.nextInt(3) == 0;
    checkRelation(
        isSorted
            ? new Relation.Sort(relation, generator.createTotalOrder(relation.columns()))
            : relation,
        isSorted,
        "seed " + seed);
  }

  private void checkRelation(Relation relation, boolean isSorted, String label) {
    JavaSupport support = createSupport();
    if (Relations.contains(relation, operator -> !support.canEvaluateOperator(operator))) {
      assertThat(isIcu).as("%s is refused: %s", label, Relations.formatTree(relation)).isTrue();
      return;
    }
    String sql = PostgresDialect.printLocalSql(relation).replaceAll("\0(\\d)\0", "t$1");
    List<String> expected =
        formatRows(
            TestBatches.listRows(assertDoesNotThrow(() -> connection.execute(sql), sql).batches()),
            isSorted);
    List<String> actual = formatRows(runRelation(relation), isSorted);
    int index = Arrays.mismatch(expected.toArray(), actual.toArray());
    if (index >= 0) {
      assertThat(actual.stream().skip(index).limit(3))
          .as("%s, row %d of %d: %s", label, index, expected.size(), sql)
          .containsExactlyElementsOf(expected.stream().skip(index).limit(3).toList());
    }
  }

  private List<List<String>> runRelation(Relation relation) {
    return runRelation(relation, new CancellationToken());
  }

  private List<List<String>> runRelation(Relation relation, CancellationToken cancellation) {
    outputBatches.clear();
    StageFlow flow = StageFlow.createUnbounded();
    if (releasesInputs) {
      reloadSpools();
      flow =
          new StageFlow(
              scope,
              inputs.stream()
                  .map(input -> input.stream().map(spool -> spool.openLease(0)).toList())
                  .toList(),
              List.of());
      scope.startReleasing();
    }
    engine.runStage(
        new Engine.Request(
            new Operation.Evaluate(relation, spillSeed),
            List.of(),
            inputs,
            settings,
            postgresVersion,
            new PostgresCollations(createSupport()),
            "user",
            0,
            flow),
        outputBatches::add,
        waitListener,
        cancellation);
    return TestBatches.listRows(List.copyOf(outputBatches));
  }

  private static List<String> formatRows(List<List<String>> rows, boolean isSorted) {
    Stream<String> texts = rows.stream().map(Object::toString);
    return (isSorted ? texts : texts.sorted()).toList();
  }

  private void loadInputs(int memoryByteCount, int keyCount, int... rowCounts) {
    spoolFactory = new SpoolFactory(spillDirectory, memoryByteCount, diskByteCount);
    engine = new Engine(spoolFactory, 4);
    connection = postgres.openConnection(isIcu ? "icu" : "postgres");
    connection.executeScript("SET jit = off; SET work_mem = '64MB'");
    connection.execute("SELECT set_config('TimeZone', $1, false)", settings.timeZone());
    for (int index = 0; index < rowCounts.length; index++) {
      connection.executeScript(formatTableScript(index, rowCounts[index], keyCount));
    }
    reloadSpools();
  }

  /** Each input has one producer of text and one of typed vectors. */
  private void reloadSpools() {
    inputs.forEach(spools -> spools.forEach(Spool::close));
    inputs.clear();
    List<Boolean> binaryColumns =
        RowReader.selectBinaryColumns(
            Lists.transform(RandomRelations.COLUMN_TYPES, ValueType::of), settings);
    for (int index = 0; index < 3; index++) {
      List<Spool> spools =
          List.of(spoolFactory.createSpool("user", scope), spoolFactory.createSpool("user", scope));
      connection.executePipeline(
          List.of(
              Command.of("SELECT * FROM t" + index + " WHERE c10")
                  .withOutput(spools.getFirst()::append),
              Command.of("SELECT * FROM t" + index + " WHERE c10 IS NOT TRUE")
                  .withBinaryColumns(binaryColumns)
                  .withOutput(spools.getLast()::append)));
      spools.forEach(Spool::finish);
      inputs.add(spools);
    }
  }

  private static Relation createInput(int index) {
    return new Relation.Input(
        index,
        IntStream.range(0, RandomRelations.COLUMN_TYPES.size())
            .mapToObj(column ->
                new Variable(
                    100 * index + column, ValueType.of(RandomRelations.COLUMN_TYPES.get(column))))
            .toList());
  }

  private static Scalar compareColumns(
      Scalar.Comparator comparator, Relation left, Relation right, int column) {
    return new Scalar.Comparison(
        comparator, left.columns().get(column), right.columns().get(column));
  }
}
