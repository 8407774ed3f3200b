package io.crosswind.testbed.engine;

import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * postgres_fdw, in schema {@code federation} of the reference server, which is in the home region
 * and has no CPU limit. It uses list-partitioned foreign tables, remote estimates, asynchronous
 * appends, parallel commit, large fetches and per-link costs.
 */
final class PostgresFdwEngine implements Engine {
  /** Each session keeps a connection to every source, so a larger pool would mostly be cold. */
  private static final int MAX_CONNECTION_COUNT = 64;

  /** One planner cost unit corresponds to about 0.01 ms on data in memory. */
  private static final int COST_UNITS_PER_MILLISECOND = 100;

  private static final LinkConditions FAST_LINK = new LinkConditions(0, 0, 0, 10_000);

  private final Fleet fleet;

  private PostgresFdwEngine(Fleet fleet) {
    this.fleet = fleet;
  }

  static Engine start(Deployment deployment) {
    var engine = new PostgresFdwEngine(deployment.fleet());
    engine.executeSql("CREATE SCHEMA federation; CREATE EXTENSION postgres_fdw SCHEMA federation");
    deployment.workload().sources().forEach(engine::createServer);
    deployment.workload().tables().forEach(engine::createTable);
    engine.analyzeTables(deployment.workload());
    return engine;
  }

  private void createServer(Workload.Source source) {
    PostgresServer server = fleet.getServer(source.name());
    Topology topology = fleet.getSpec().topology();
    var link = new Link(topology.getHomeRegion(), source.region());
    long startupCost =
        Math.round(topology.getConditions(link).rttMillis() * COST_UNITS_PER_MILLISECOND);
    executeSql(
        """
        CREATE SERVER %1$s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (
          host '%2$s', port '%3$d', dbname '%4$s', sslmode 'disable', options '-c jit=off',
          use_remote_estimate 'true', async_capable 'true', parallel_commit 'true',
          fetch_size '50000', fdw_startup_cost '%5$d', fdw_tuple_cost '%6$s');
        CREATE USER MAPPING FOR PUBLIC SERVER %1$s OPTIONS (user '%7$s', password '%8$s')
        """
            .formatted(
                source.name(),
                server.getAddress(),
                server.getPort(),
                PostgresServer.DATABASE,
                startupCost,
                link.crossesRegions() ? "0.5" : "0.1",
                PostgresServer.READER_USER,
                PostgresServer.READER_PASSWORD));
  }

  private void createTable(Table table) {
    String name = table.getName();
    String columns = table.definition().columns();
    String options = "OPTIONS (schema_name 'public', table_name '%s')".formatted(name);
    if (table.partitions().size() == 1) {
      executeSql(
          "CREATE FOREIGN TABLE federation.%s (%s) SERVER %s %s"
              .formatted(name, columns, table.partitions().getFirst().sourceName(), options));
      return;
    }
    String partitionColumn = table.partitionColumn();
    executeSql(
        "CREATE TABLE federation.%s (%s)".formatted(name, columns)
            + (partitionColumn == null
                ? ""
                : " PARTITION BY LIST (%s)".formatted(partitionColumn)));
    for (Table.Partition partition : table.partitions()) {
      String parentClause =
          partitionColumn == null
              ? "() INHERITS (federation.%s)".formatted(name)
              : "PARTITION OF federation.%s FOR VALUES IN ('%s')"
                  .formatted(name, String.join("', '", partition.values()));
      executeSql(
          "CREATE FOREIGN TABLE federation.%1$s_%2$s %3$s SERVER %2$s %4$s"
              .formatted(name, partition.sourceName(), parentClause, options));
    }
  }

  /** ANALYZE fetches whole tables, so the links have no delay and no cap while it runs. */
  private void analyzeTables(Workload workload) {
    Network network = fleet.getNetwork();
    Topology topology = fleet.getSpec().topology();
    topology.links().keySet().forEach(link -> network.setDirectedLink(link, FAST_LINK));
    Parallel.runForEach(
        workload.tables(), table -> executeSql("ANALYZE federation." + table.getName()));
    topology.links().forEach(network::setDirectedLink);
  }

  private void executeSql(String sql) {
    fleet.getReference().executeSql(sql);
  }

  @Override
  public Connection openConnection() throws SQLException {
    Connection connection = fleet.getReference().openAdminConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET search_path = federation; SET jit = off; SET work_mem = '256MB';"
              + " SET enable_partitionwise_join = on; SET enable_partitionwise_aggregate = on");
    }
    return connection;
  }

  @Override
  public int getMaxConnectionCount() {
    return MAX_CONNECTION_COUNT;
  }

  @Override
  public double readCpuSeconds() {
    return fleet.getReference().readCpuSeconds();
  }

  /** Ends sessions that still run a timed-out query, because they would block the DROP. */
  @Override
  public void close() {
    executeSql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
            + " WHERE backend_type = 'client backend' AND pid <> pg_backend_pid();"
            + " DROP SCHEMA federation CASCADE");
  }
}
