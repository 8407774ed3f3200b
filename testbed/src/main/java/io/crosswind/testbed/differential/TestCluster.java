package io.crosswind.testbed.differential;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.wan.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts sources that differ in time zone, collation and encoding, and loads tables into them. */
final class TestCluster {
  /** Makes a node check each plan after each rewrite. */
  static final String PLAN_VALIDATION_VARIABLE = "CROSSWIND_VALIDATE_PLANS";

  /** These have the locale of the reference. */
  static final ImmutableList<String> PLAIN_SOURCES = ImmutableList.of("s0", "s1", "s2", "s3");

  static final String C_LOCALE_SOURCE = "s_c";
  static final String LATIN1_SOURCE = "s_latin1";
  static final ImmutableList<String> ALL_SOURCES =
      ImmutableList.<String>builder()
          .addAll(PLAIN_SOURCES)
          .add(C_LOCALE_SOURCE, LATIN1_SOURCE)
          .build();

  /** Compiling a generated query takes far longer than running it. */
  static final ImmutableMap<String, String> POSTGRES_SETTINGS =
      ImmutableMap.of("jit", "off", "max_parallel_workers_per_gather", "0");

  private TestCluster() {}

  /**
   * Also writes each server's script to {@code logDirectory}, for reproducing a difference.
   *
   * @param seed determines the sources of the {@link ScriptedTables}
   */
  static Fleet startFleet(
      List<TestTable> tables,
      long seed,
      Layout layout,
      PostgresVersions versions,
      Path logDirectory) {
    List<String> regions = Topology.createFiveRegions().regions();
    List<SourceSpec> sources =
        IntStream.range(0, ALL_SOURCES.size())
            .mapToObj(index ->
                versions.configureSource(
                    new SourceSpec(ALL_SOURCES.get(index), regions.get(index % 3)).withCpuShare(2),
                    index % 2 == 1))
            .toList();
    Fleet fleet =
        Fleet.start(
            FleetSpec.builder(sources)
                .setBinaryDirectory(versions.getReferenceDirectory())
                .setPostgresSettings(POSTGRES_SETTINGS)
                .setLogDirectory(logDirectory)
                .build());
    try {
      recreateDatabase(fleet.getServer(C_LOCALE_SOURCE), "LOCALE_PROVIDER libc LOCALE 'C'");
      recreateDatabase(fleet.getServer(LATIN1_SOURCE), "ENCODING 'LATIN1' LOCALE 'C'");
      List<ScriptedTables> scripted = ScriptedTables.placeTables(seed);
      runScript(
          fleet,
          fleet.getReference(),
          Stream.concat(
              tables.stream().map(TestTable::formatReferenceScript),
              scripted.stream().map(ScriptedTables::formatReferenceScript)));
      Parallel.runForEach(ALL_SOURCES, source -> loadSource(fleet, source, tables, scripted));
      var placements =
          Stream.concat(
              tables.stream().map(TestTable::toPlacement),
              scripted.stream().flatMap(each -> each.listPlacements().stream()));
      fleet.startCluster(
          versions.configureCluster(
              new ClusterSpec(layout, placements.toList())
                  .withEnvironmentVariable(PLAN_VALIDATION_VARIABLE, "true")
                  .withConfiguration("planner", Map.of("trust_statistics", true))
                  // False statistics make the predicted wait meaningless.
                  .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE))));
      return fleet;
    } catch (RuntimeException failure) {
      fleet.close();
      throw failure;
    }
  }

  static void loadSource(
      Fleet fleet, String source, List<TestTable> tables, List<ScriptedTables> scripted) {
    String defaults =
        """
        ALTER DATABASE %1$s SET timezone = 'Australia/Lord_Howe';
        ALTER DATABASE %1$s SET intervalstyle = 'sql_standard';
        ALTER DATABASE %1$s SET extra_float_digits = -3;
        ALTER ROLE %2$s SET datestyle = 'SQL, DMY';
        """
            .formatted(PostgresServer.DATABASE, PostgresServer.READER_USER);
    Stream<String> scripts =
        tables.stream()
            .flatMap(table ->
                table.partitions().stream()
                    .filter(partition -> partition.source().equals(source))
                    .map(table::formatSourceScript));
    runScript(
        fleet,
        fleet.getServer(source),
        Streams.concat(
            scripts,
            scripted.stream().map(each -> each.formatSourceScript(source)),
            Stream.of(defaults)));
  }

  static void runScript(Fleet fleet, PostgresServer server, Stream<String> statements) {
    String script = ColumnType.DEFINITIONS + statements.collect(joining());
    try {
      Files.writeString(fleet.getLogDirectory().resolve(server.getName() + ".sql"), script);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    server.executeSql(script);
  }

  static void recreateDatabase(PostgresServer server, String options) {
    String database = PostgresServer.DATABASE;
    try (Connection connection = server.openAdminConnection("template1");
        var statement = connection.createStatement()) {
      statement.execute("DROP DATABASE " + database + " WITH (FORCE)");
      statement.execute("CREATE DATABASE " + database + " TEMPLATE template0 " + options);
    } catch (SQLException failure) {
      throw new TestbedException("cannot recreate the database of " + server.getName(), failure);
    }
  }
}
