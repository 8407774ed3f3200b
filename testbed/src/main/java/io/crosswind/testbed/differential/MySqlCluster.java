package io.crosswind.testbed.differential;

import static io.crosswind.testbed.differential.ColumnType.createKeyType;

import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.fleet.TablePlacement;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.wan.Topology;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts a fleet in which four of six sources run MySQL or MariaDB, with random collations, hostile
 * global settings and the extreme values of their types.
 */
final class MySqlCluster {
  private static final List<String> MYSQL_SOURCES =
      List.of("s0", "s1", "s2", TestCluster.LATIN1_SOURCE);
  private static final String LATIN1_TEXTS =
      "a|A|b|B|a |ab|é|É|Z|_x|1||NULL|o'k|\\|{\"a\",b}|x\ty\nz|a\t| |ß|ss|e|ä|ae";
  private static final String LONG_TEXT = "x".repeat(5_000);

  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.of("int4", ValueKind.INT, "integer", "0|1|2|3|-1|2147483647|-2147483648"),
          ColumnType.of("int2", ValueKind.INT, "smallint", "0|1|2|3|-1|32767|-32768"),
          ColumnType.of(
              "int8",
              ValueKind.INT,
              "bigint",
              "0|1|2|65537|9223372036854775807|-9223372036854775808"),
          ColumnType.of("count", ValueKind.INT, "bigint", "0|1|2|3|65535"),
          ColumnType.of(
              "unsigned",
              ValueKind.NUMERIC,
              "numeric(20,0)",
              "0|1|2|9223372036854775808|18446744073709551615"),
          ColumnType.of(
              "money", ValueKind.NUMERIC, "numeric(10,2)", "0|1|1.5|2|0.1|-0.25|99999999.99"),
          ColumnType.of("ratio", ValueKind.NUMERIC, "numeric(6,4)", "0|1|1.5|1.4999|0.1001|-0.25"),
          ColumnType.of(
              "wide", ValueKind.NUMERIC, "numeric(65,30)", "0|1|1.5|1e-30|1e20|9e34|-9e34"),
          ColumnType.of("float8", ValueKind.FLOAT, "double precision", "0|1|1.5|2|-0.25"),
          ColumnType.of("float4", ValueKind.FLOAT, "real", "0|1|1.5|3"),
          ColumnType.of("text", ValueKind.TEXT, "text", LATIN1_TEXTS + "|😀|😁|ａ"),
          ColumnType.of("latin1", ValueKind.TEXT, "text", LATIN1_TEXTS),
          ColumnType.of("varchar", ValueKind.TEXT, "varchar(10)", LATIN1_TEXTS),
          ColumnType.of("char", ValueKind.TEXT, "varchar(5)", "a|A|b|ab|é|É||1|a\t"),
          ColumnType.of("label", ValueKind.TEXT, "text", "a|A|b|B|é|ab"),
          ColumnType.of(
              "long", ValueKind.TEXT, "text", "a|A|%1$sa|%1$sb|%1$sB".formatted(LONG_TEXT)),
          ColumnType.of("bool", ValueKind.BOOL, "boolean", "true|false"),
          ColumnType.of(
              "date",
              ValueKind.DATE,
              "date",
              "2024-03-09|2024-03-10|2024-11-03|2024-02-29|0001-01-01|9999-12-31"),
          ColumnType.of(
              "timestamp",
              ValueKind.TIMESTAMP,
              "timestamp",
              "2024-03-10|2024-03-10 02:30|2024-11-03 23:59:59.999999|0001-01-01|9999-12-31 23:59:59.999999"),
          ColumnType.of(
              "seconds",
              ValueKind.TIMESTAMP,
              "timestamp",
              "2024-03-10|2024-03-10 02:30|2024-11-03 23:59:59|2024-11-04"),
          ColumnType.of(
              "timestamptz",
              ValueKind.TIMESTAMPTZ,
              "timestamptz",
              "2024-03-10 00:00Z|2024-03-10 07:30Z|2024-11-03 05:30Z|1970-01-01 00:00:01Z|2038-01-19 03:14:07Z"),
          ColumnType.of(
              "interval",
              ValueKind.INTERVAL,
              "interval",
              "24 hours|0|90 minutes|-838:59:59|00:00:00.5|-00:00:00.25"),
          ColumnType.of(
              "bytea",
              ValueKind.BYTEA,
              "bytea",
              "\\x|\\x00|\\x61|\\x6100|\\x6120|\\x41|\\x5c22ff"));

  private static final List<ColumnType> KEY_TYPES =
      Stream.concat(
              ColumnType.KEY_TYPES.stream()
                  .filter(type -> !List.of("numeric", "uuid").contains(type.typeName())),
              Stream.of(
                  createKeyType(
                      "padded",
                      ValueKind.TEXT,
                      "varchar(8)",
                      key -> "aAé".charAt(key % 3) + "" + key / 6 + " ".repeat(key / 3 % 2)),
                  createKeyType(
                      "ratio",
                      ValueKind.NUMERIC,
                      "numeric(8,3)",
                      key -> key / 3 + List.of("", ".001", ".5").get(key % 3)),
                  createKeyType(
                      "timestamp",
                      ValueKind.TIMESTAMP,
                      "timestamp",
                      key ->
                          LocalDate.of(2024, 1, 1).plusDays(key / 3)
                              + List.of("", " 00:00:00.4", " 12:00").get(key % 3)),
                  createKeyType(
                      "seconds",
                      ValueKind.TIMESTAMP,
                      "timestamp",
                      key ->
                          LocalDate.of(2024, 1, 1).plusDays(key / 2)
                              + (key % 2 == 0 ? "" : " 12:00"))))
          .toList();

  private static final String HOSTILE_SETTINGS =
      """
      SET GLOBAL sql_select_limit = 2, GLOBAL time_zone = '+10:30', GLOBAL max_sort_length = 64,
      GLOBAL sql_mode = 'ANSI,NO_BACKSLASH_ESCAPES,PAD_CHAR_TO_FULL_LENGTH,HIGH_NOT_PRECEDENCE,TRADITIONAL',
      GLOBAL max_join_size = 100, GLOBAL sql_auto_is_null = 1;
      SET GLOBAL TRANSACTION ISOLATION LEVEL READ UNCOMMITTED\
      """;

  private MySqlCluster() {}

  static List<TestTable> generateTables(long seed) {
    return new SchemaGenerator(seed).generateTables(TYPES, KEY_TYPES);
  }

  /** Under an even {@code seed}, the logical locale is C, in which the sources also sort text. */
  static Fleet startFleet(
      List<TestTable> tables,
      long seed,
      Layout layout,
      List<MySqlProduct> products,
      Path logDirectory) {
    List<String> regions = Topology.createFiveRegions().regions();
    List<String> sources = TestCluster.ALL_SOURCES;
    Fleet fleet =
        Fleet.start(
            FleetSpec.builder(
                    IntStream.range(0, sources.size())
                        .mapToObj(index ->
                            new SourceSpec(sources.get(index), regions.get(index % 3))
                                .withCpuShare(2))
                        .toList())
                .setPostgresSettings(TestCluster.POSTGRES_SETTINGS)
                .setLogDirectory(logDirectory)
                .build());
    try {
      if (seed % 2 == 0) {
        Stream.concat(fleet.getServers().stream(), Stream.of(fleet.getReference()))
            .forEach(
                server -> TestCluster.recreateDatabase(server, "LOCALE_PROVIDER libc LOCALE 'C'"));
      }
      List<ScriptedTables> scripted =
          ScriptedTables.placeTables(seed).stream()
              .map(each -> new ScriptedTables(each.script(), List.of("s3")))
              .toList();
      List<TablePlacement> placements =
          Stream.concat(
                  tables.stream().map(TestTable::toPlacement),
                  scripted.stream().flatMap(each -> each.listPlacements().stream()))
              .toList();
      TestCluster.runScript(
          fleet,
          fleet.getReference(),
          Stream.concat(
              tables.stream().map(TestTable::formatReferenceScript),
              scripted.stream().map(ScriptedTables::formatReferenceScript)));
      Parallel.runForEach(
          sources, source -> TestCluster.loadSource(fleet, source, tables, scripted));
      Parallel.runForEach(
          IntStream.range(0, MYSQL_SOURCES.size()).boxed().toList(),
          index ->
              fleet
                  .convertToMySql(
                      MYSQL_SOURCES.get(index),
                      products.get(index % products.size()),
                      placements,
                      new SplittableRandom(31 * seed + index))
                  .executeSql(HOSTILE_SETTINGS));
      fleet.startCluster(
          new ClusterSpec(layout, placements)
              .withEnvironmentVariable(TestCluster.PLAN_VALIDATION_VARIABLE, "true")
              .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE)));
      return fleet;
    } catch (RuntimeException failure) {
      fleet.close();
      throw failure;
    }
  }
}
