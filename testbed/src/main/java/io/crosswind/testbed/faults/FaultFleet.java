package io.crosswind.testbed.faults;

import static java.util.stream.Collectors.toSet;

import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.fleet.TablePlacement;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The regions, sources and tables of a fault run. */
final class FaultFleet {
  static final Duration MAX_REPLICA_LAG = Duration.ofSeconds(2);

  /** The source that {@code --mysql} converts. */
  static final String MYSQL_SOURCE = "bank_west";

  private static final int ACCOUNT_COUNT = 40_000;
  private static final List<String> REGIONS = List.of("east", "west", "south");
  static final QueryGenerator GENERATOR =
      new QueryGenerator(
          REGIONS.stream()
              .map(region -> new VersionedTable("bank_" + region, "accounts", ACCOUNT_COUNT))
              .toList(),
          new VersionedTable("registry", "owners", VersionedTable.OWNER_COUNT));

  /** Two sources have a replica in the home region, where reading it is the faster choice. */
  private static final List<SourceSpec> SOURCES =
      List.of(
          new SourceSpec("bank_east", "east"),
          new SourceSpec("bank_west", "west"),
          new SourceSpec("bank_south", "south").withReplica("bank_south_r1", "east"),
          new SourceSpec("registry", "west").withReplica("registry_r1", "east"));

  private FaultFleet() {}

  static Set<String> listReplicatedSources() {
    return SOURCES.stream()
        .filter(source -> !source.replicas().isEmpty())
        .map(SourceSpec::name)
        .collect(toSet());
  }

  static FleetSpec createFleetSpec(Path logDirectory) {
    return FleetSpec.builder(SOURCES)
        .setTopology(Topology.createUniform(REGIONS, new LinkConditions(80, 4, 0, 100)))
        .setSimulatesWan(true)
        .setPostgresSettings(
            // Frequent vacuuming and a short delay provoke recovery conflicts on the replicas.
            Map.of(
                "autovacuum_naptime", "5s",
                "max_standby_streaming_delay", "1s",
                "lock_timeout", "20s"))
        .setLogDirectory(logDirectory)
        .build();
  }

  static ClusterSpec createClusterSpec(Layout layout) {
    List<TablePlacement.Partition> partitions =
        GENERATOR.accounts().stream()
            .map(table -> new TablePlacement.Partition(table.source(), List.of(table.source())))
            .toList();
    return new ClusterSpec(
            layout,
            List.of(
                new TablePlacement.Partitioned("accounts", "branch", partitions),
                new TablePlacement.Single("owners", GENERATOR.owners().source())))
        .withConfiguration("limits", Map.of("max_replica_lag_ms", MAX_REPLICA_LAG.toMillis()));
  }
}
