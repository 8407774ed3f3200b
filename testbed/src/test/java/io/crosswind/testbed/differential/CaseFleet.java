package io.crosswind.testbed.differential;

import com.google.common.base.Splitter;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.fleet.TablePlacement;
import io.crosswind.testbed.fleet.TablePlacement.Partition;
import io.crosswind.testbed.fleet.TablePlacement.Partitioned;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Starts a node and the sources of the case files. */
final class CaseFleet {

  private static final Pattern RELATION = Pattern.compile("CREATE (?:TABLE|VIEW) (\\w+)");
  private static final String PEOPLE_VIEW = "SELECT id FROM people";

  private CaseFleet() {}

  static Fleet startFleet(PostgresVersions versions, List<CaseFile> files) {
    List<SourceSpec> sources =
        Stream.of("a", "b", "c", "d", "latin1", "win1252", "ascii")
            .map(name ->
                versions.configureSource(new SourceSpec(name, "us-east"), !name.equals("d")))
            .toList();
    Fleet fleet =
        Fleet.start(
            FleetSpec.builder(sources)
                .setBinaryDirectory(versions.getReferenceDirectory())
                .setPostgresSettings(TestCluster.POSTGRES_SETTINGS)
                .setLogDirectory(
                    Path.of("target", "cases-" + versions + "-" + ProcessHandle.current().pid()))
                .build());
    try {
      TestCluster.recreateDatabase(fleet.getServer("latin1"), "ENCODING 'LATIN1' LOCALE 'C'");
      TestCluster.recreateDatabase(fleet.getServer("win1252"), "ENCODING 'WIN1252' LOCALE 'C'");
      TestCluster.recreateDatabase(
          fleet.getServer("ascii"), "ENCODING 'SQL_ASCII' LOCALE 'C' LOCALE_PROVIDER libc");
      List<TablePlacement> tables = new ArrayList<>();
      tables.add(declarePartitions("orders", "branch", "1", "2"));
      tables.add(declarePartitions("visits", "region", "eu", "us"));
      tables.add(declarePartitions("codes", "code", "eu", "us"));
      files.forEach(file -> file.schemaBlocks().forEach(block -> runBlock(fleet, block, tables)));
      fleet.getServers().forEach(server -> server.executeSql("ANALYZE"));
      fleet.getReference().executeSql("ANALYZE; CREATE VIEW people_view AS " + PEOPLE_VIEW);
      fleet.startCluster(
          versions.configureCluster(
              new ClusterSpec(Layout.SINGLE_NODE, tables)
                  .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE))
                  .withConfiguration(
                      "views", List.of(Map.of("name", "people_view", "sql", PEOPLE_VIEW)))));
      return fleet;
    } catch (RuntimeException failure) {
      fleet.close();
      throw failure;
    }
  }

  private static TablePlacement declarePartitions(
      String name, String column, String valueAtA, String valueAtB) {
    return new Partitioned(
        name,
        column,
        List.of(new Partition("a", List.of(valueAtA)), new Partition("b", List.of(valueAtB))));
  }

  /** Also adds each relation that {@code block} creates to {@code tables}. */
  private static void runBlock(Fleet fleet, String block, List<TablePlacement> tables) {
    Matcher sites = CaseFile.SITES.matcher(block);
    if (!sites.lookingAt()) {
      throw new IllegalArgumentException("the block names no source: " + block);
    }
    List<String> sources = Splitter.on(' ').splitToList(sites.group(2));
    sources.forEach(source -> fleet.getServer(source).executeSql(block));
    if (sites.group(1) == null) {
      fleet.getReference().executeSql(block);
    }
    for (String name : RELATION.matcher(block).results().map(match -> match.group(1)).toList()) {
      if (tables.stream().noneMatch(table -> table.name().equals(name))) {
        tables.add(
            sources.size() == 1
                ? new TablePlacement.Single(name, sources.getFirst())
                : new Partitioned(
                    name,
                    null,
                    sources.stream().map(source -> new Partition(source, List.of())).toList()));
      }
    }
  }
}
