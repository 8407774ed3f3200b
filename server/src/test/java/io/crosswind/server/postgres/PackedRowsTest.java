package io.crosswind.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedRowsTest {
  /** An array of extreme and ambiguous values of each type. */
  private static final Map<String, String> VALUES_BY_TYPE =
      Map.ofEntries(
          Map.entry("bigint", "{-9223372036854775808,9223372036854775807,0,-1,89999598154}"),
          Map.entry("integer", "{-2147483648,2147483647,0}"),
          Map.entry("smallint", "{-32768,7}"),
          Map.entry("boolean", "{t,f}"),
          Map.entry("numeric", "{NaN,1.50,-0.001,1e60,Infinity}"),
          Map.entry("real", "{NaN,-0,1.1e-40,-Infinity}"),
          Map.entry("double precision", "{NaN,-0,0.1,1.7976931348623157e308}"),
          Map.entry("date", "{infinity,\"0044-03-15 BC\",2026-01-01}"),
          Map.entry("timestamp without time zone", "{-infinity,\"2026-01-01 01:02:03.000004\"}"),
          Map.entry("timestamp with time zone", "{infinity,\"1800-01-01 00:00+05\"}"),
          Map.entry("interval", "{\"-1 year 2 days 00:00:00.5\",\"178000000 years\"}"),
          Map.entry(
              "uuid",
              "{00000000-0000-0000-0000-000000000000,a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}"),
          Map.entry("character(3)", "{a,\"\"}"),
          Map.entry("character varying", "{\"null\",\" x\"}"),
          Map.entry(
              "text",
              "{\"NULL\",\"\",\"a,b\",\"{}\",\"\\\\\",\"\\\"\",\"\\\\\\\"é\\\\\",ü,\"a\nb\"}"));

  private static TestPostgres server;

  @BeforeAll
  static void startServer(@TempDir Path directory) {
    server = new TestPostgres(directory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"0, UTC", "1, UTC", "20000, UTC", "3000, Asia/Kolkata"})
  void returnsTheSameRowsInTheSameOrder(int rowCount, String timeZone) {
    List<String> types = VALUES_BY_TYPE.keySet().stream().sorted().toList();
    // An index beyond an array yields NULL.
    String sql =
        types.stream()
            .map(type ->
                "('%s'::%s[])[1 + abs(hashint4(n + %d)) %% 10]"
                    .formatted(VALUES_BY_TYPE.get(type), type, types.indexOf(type)))
            .collect(
                Collectors.joining(
                    ", ",
                    "SELECT ",
                    " FROM generate_series(1, %d) n ORDER BY n DESC -- end".formatted(rowCount)));
    List<ValueType> valueTypes = types.stream().map(ValueType::of).toList();
    SessionSettings settings = SessionSettings.createDefault(timeZone);
    List<Batch> expected = new ArrayList<>();
    List<Batch> unpacked = new ArrayList<>();

    try (PostgresConnection connection = server.openConnection("postgres")) {
      // The aggregation spills, and would sort if it could.
      connection.executeScript(
          "SET work_mem = 64; SET enable_hashagg = off; SET timezone = '%s'".formatted(timeZone));
      connection.executePipeline(
          List.of(
              Command.of(sql).withOutput(expected::add),
              PackedRows.findFormat(valueTypes, settings)
                  .orElseThrow()
                  .createCommand("", sql, unpacked::add)),
          new CancellationToken());
    }

    assertThat(TestBatches.listRows(unpacked))
        .hasSize(rowCount)
        .isEqualTo(TestBatches.listRows(expected));
  }

  @Test
  void sendsAdjacentKeysInAFifthOfTheBytes() {
    try (PostgresConnection connection = server.openConnection("postgres")) {
      connection.executePipeline(
          List.of(
              PackedRows.findFormat(
                      List.of(ValueType.of("bigint")), SessionSettings.createDefault("UTC"))
                  .orElseThrow()
                  .createCommand("", "SELECT 9e10::int8 + 5 * generate_series(1, 50000)", _ -> {})),
          new CancellationToken());

      assertThat(connection.getReceivedByteCount()).isLessThan(50_000 * 19 / 5);
    }
  }
}
