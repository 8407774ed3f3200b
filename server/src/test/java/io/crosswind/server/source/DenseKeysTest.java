package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.DenseKeyRead;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class DenseKeysTest {
  private static final String PREFIX_SQL = "SELECT k FROM t WHERE (";
  private static final String MATCH_SQL = "(k = ANY ($1::bigint[]))";
  private static final String SUFFIX_SQL = ") ORDER BY k";

  private static TestPostgres server;

  @BeforeAll
  static void startServer(@TempDir Path directory) {
    server = new TestPostgres(directory);
    server.executeScript(
        "postgres",
        """
        CREATE TABLE t AS SELECT generate_series(-5000, 50000)::int8 k
          UNION ALL SELECT '-9223372036854775808'::int8 + generate_series(0, 999)
          UNION ALL SELECT 9223372036854775807 - generate_series(0, 999)
          UNION ALL SELECT NULL;
        CREATE INDEX ON t (k); ANALYZE t
        """);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  static Stream<Arguments> listKeySets() {
    return Stream.of(
        Arguments.of("consecutive", createKeys(-300, 1, 1_000), 0),
        Arguments.of("with gaps", createKeys(-3_001, 3, 2_000), 0),
        Arguments.of(
            "with outliers",
            LongStream.concat(createKeys(100, 2, 500), createKeys(-5_000, 9_000, 7)),
            7),
        Arguments.of(
            "sparse tail",
            LongStream.concat(createKeys(0, 1, 900), createKeys(1_000, 20, 800)),
            800),
        Arguments.of("repeated", createKeys(7, 2, 300).flatMap(key -> LongStream.of(key, key)), 0),
        Arguments.of(
            "extreme",
            LongStream.concat(
                createKeys(Long.MIN_VALUE, 2, 400), createKeys(Long.MAX_VALUE, -2, 400)),
            0),
        Arguments.of(
            "more ranges than a statement has",
            createKeys(0, 2_500, 20).flatMap(first -> createKeys(first, 2, 200)),
            800),
        Arguments.of("sparse", createKeys(0, 5, 1_000), 1_001),
        Arguments.of("few", createKeys(0, 1, 100), 101));
  }

  /** Each set also gets a NULL. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("listKeySets")
  void returnsTheRowsOfTheKeys(String name, LongStream keyStream, int remainingKeyCount) {
    List<Long> keys = keyStream.boxed().toList().reversed();
    List<List<String>> rows = new ArrayList<>();
    keys.forEach(key -> rows.add(List.of(key.toString())));
    rows.add(Collections.singletonList(null));
    SourceStatement statement =
        new SourceStatement(
                PREFIX_SQL + MATCH_SQL + SUFFIX_SQL,
                List.of(),
                List.of(
                    new SourceStatement.Input(
                        BatchBuilder.createBatches(1, rows), List.of(VectorType.INTEGER), true)),
                0,
                SessionSettings.createDefault("UTC"),
                "user",
                "query",
                0,
                0,
                60_000)
            .withDenseKeyRead(new DenseKeyRead(0, PREFIX_SQL, MATCH_SQL, "k", SUFFIX_SQL, 4));

    SourceStatement replaced = DenseKeys.replaceDenseKeys(statement);

    List<List<String>> remainingKeys = TestBatches.listRows(replaced.inputs().getFirst().batches());
    assertThat(remainingKeys).as(name).hasSize(remainingKeyCount);
    String array =
        remainingKeys.stream()
            .map(row -> String.valueOf(row.getFirst()))
            .collect(Collectors.joining(",", "{", "}"));
    try (PostgresConnection connection = server.openConnection("postgres")) {
      assertThat(TestBatches.listRows(connection.execute(replaced.sql(), array).batches()))
          .isEqualTo(
              keys.stream().distinct().sorted().map(key -> List.of(key.toString())).toList());
    }
  }

  private static LongStream createKeys(long first, long step, int count) {
    return LongStream.range(0, count).map(index -> first + step * index);
  }
}
