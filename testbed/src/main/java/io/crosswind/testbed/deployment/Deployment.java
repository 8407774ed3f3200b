package io.crosswind.testbed.deployment;

import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.fleet.MySqlServer;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.fleet.TablePlacement;
import io.crosswind.testbed.fleet.WorkMeter;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.workload.DatasetLoader;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A running fleet whose sources and reference hold a workload's data. */
public record Deployment(Workload workload, Fleet fleet) implements AutoCloseable {

  /** Returns one-core sources, each with one replica in its own region if {@code hasReplicas}. */
  public static List<SourceSpec> listSourceSpecs(Workload workload, boolean hasReplicas) {
    return workload.sources().stream()
        .map(source -> new SourceSpec(source.name(), source.region()))
        .map(spec -> hasReplicas ? spec.withReplica(spec.name() + "_r1", spec.region()) : spec)
        .toList();
  }

  /** Starts the fleet and loads the data. It starts no Crosswind node. */
  public static Deployment start(Workload workload, FleetSpec fleetSpec)
      throws InterruptedException {
    return startPart(workload, fleetSpec, /* loadsReference= */ true);
  }

  /** Starts only the reference, to check a cluster on other machines. */
  public static Deployment startReference(Workload workload, @Nullable Path logDirectory)
      throws InterruptedException {
    return start(
        workload,
        FleetSpec.builder(List.of())
            .setPostgresSettings(DeploymentOptions.POSTGRES_SETTINGS)
            .setLogDirectory(logDirectory)
            .build());
  }

  /** Like {@link #start}. The fleet may have only some of the workload's sources, or none. */
  public static Deployment startPart(Workload workload, FleetSpec fleetSpec, boolean loadsReference)
      throws InterruptedException {
    return startPart(workload, fleetSpec, loadsReference, List.of());
  }

  /** Also moves every second source to one of {@code mySqlProducts}, in rotation. */
  static Deployment startPart(
      Workload workload,
      FleetSpec fleetSpec,
      boolean loadsReference,
      List<MySqlProduct> mySqlProducts)
      throws InterruptedException {
    var databaseNames = new HashSet<>(fleetSpec.sources().stream().map(SourceSpec::name).toList());
    if (loadsReference) {
      databaseNames.add(DatasetLoader.REFERENCE);
    }
    Fleet fleet = Fleet.start(fleetSpec);
    boolean isLoaded = false;
    try {
      DatasetLoader.loadTables(
          workload.tables(),
          databaseNames,
          name ->
              (name.equals(DatasetLoader.REFERENCE) ? fleet.getReference() : fleet.getServer(name))
                  .openAdminConnection());
      Parallel.runForEach(
          IntStream.range(0, mySqlProducts.isEmpty() ? 0 : fleetSpec.sources().size() / 2)
              .boxed()
              .toList(),
          index ->
              fleet.convertToMySql(
                  fleetSpec.sources().get(2 * index + 1).name(),
                  mySqlProducts.get(index % mySqlProducts.size()),
                  listPlacements(workload),
                  null));
      workload.tables().forEach(table -> alignReferenceTypes(fleet, table, databaseNames));
      fleet.finishLoading();
      isLoaded = true;
      return new Deployment(workload, fleet);
    } catch (SQLException e) {
      throw new TestbedException("cannot deploy workload " + workload.name(), e);
    } finally {
      if (!isLoaded) {
        fleet.close();
      }
    }
  }

  /** The text of a table that is only at MySQL sources is {@code varchar}. */
  private static void alignReferenceTypes(Fleet fleet, Table table, Set<String> databaseNames) {
    if (table.partitions().stream()
        .map(Table.Partition::sourceName)
        .allMatch(source ->
            databaseNames.contains(source)
                && fleet.getSourceServer(source) instanceof MySqlServer)) {
      fleet
          .getReference()
          .executeSql(
              """
              DO $$ DECLARE name text; BEGIN
              FOR name IN SELECT attname FROM pg_attribute WHERE attrelid = '%1$s'::regclass AND atttypid = 'text'::regtype
              LOOP EXECUTE format('ALTER TABLE %1$s ALTER %%I TYPE varchar', name); END LOOP; END $$; ANALYZE %1$s\
              """
                  .formatted(table.getName()));
    }
  }

  /** Returns a cluster that exposes every table of the workload. */
  public ClusterSpec createClusterSpec(Layout layout) {
    return new ClusterSpec(layout, listPlacements(workload));
  }

  /** Returns a meter of the work on the workload's tables at {@code servers}. */
  public WorkMeter createWorkMeter(List<PostgresServer> servers) throws SQLException {
    return new WorkMeter(servers, workload.tables().stream().map(Table::getName).toList());
  }

  public static List<TablePlacement> listPlacements(Workload workload) {
    return workload.tables().stream().map(Deployment::toPlacement).toList();
  }

  private static TablePlacement toPlacement(Table table) {
    if (table.partitions().size() == 1 && table.partitionColumn() == null) {
      return new TablePlacement.Single(table.getName(), table.partitions().getFirst().sourceName());
    }
    return new TablePlacement.Partitioned(
        table.getName(),
        table.partitionColumn(),
        table.partitions().stream()
            .map(part -> new TablePlacement.Partition(part.sourceName(), part.values()))
            .toList());
  }

  @Override
  public void close() {
    fleet.close();
  }
}
