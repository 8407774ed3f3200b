package io.crosswind.testbed.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One source's replica is promoted, and the other's loses its primary. */
@Timeout(240)
class StaleReplicaTest {
  @Test
  void readsAReplicaOnlyWhileItIsProvenCurrent() throws Exception {
    var sources =
        Stream.of("promoted", "orphaned")
            .map(name -> new SourceSpec(name, "us-east").withReplica(name + "_r1", "us-east"))
            .toList();
    try (Fleet fleet = Fleet.start(FleetSpec.builder(sources).build())) {
      sources.forEach(
          source -> fleet.getServer(source.name()).executeSql("CREATE TABLE t AS SELECT 1 AS a"));
      fleet.startCluster(
          new ClusterSpec(Layout.SINGLE_NODE, List.of())
              .withConfiguration("limits", Map.of("max_replica_lag_ms", 3_000)));
      try (Connection client = fleet.getNodes().getFirst().openConnection();
          Statement statement = client.createStatement()) {
        statement.execute("SELECT * FROM promoted.t UNION ALL SELECT * FROM orphaned.t");
        for (int seed = 1; !isReplicaRead(statement, seed); seed++) {
          Thread.sleep(20);
        }
        fleet.getServer("promoted_r1").executeSql("SELECT pg_promote()");
        fleet.getServer("promoted").executeSql("UPDATE t SET a = 2");
        for (int seed = 1; seed <= 40; seed++) {
          statement.execute("SET crosswind.random_plan_seed = " + seed);
          try (ResultSet rows = statement.executeQuery("SELECT a FROM promoted.t")) {
            assertThat(rows.next() ? rows.getInt(1) : 0).isEqualTo(2);
          }
        }
        fleet.getServer("orphaned").stop();
        Thread.sleep(3_100);
        assertThatThrownBy(() -> statement.execute("SELECT a FROM orphaned.t"))
            .hasMessageContaining("source \"orphaned\"");
      }
    }
  }

  /** Random plans choose among the usable copies. */
  private static boolean isReplicaRead(Statement statement, int seed) throws SQLException {
    statement.execute("SET crosswind.random_plan_seed = " + seed);
    var plan = new StringBuilder();
    try (ResultSet rows = statement.executeQuery("EXPLAIN ANALYZE SELECT a FROM promoted.t")) {
      while (rows.next()) {
        plan.append(rows.getString(1));
      }
    }
    return plan.toString().contains("promoted_r1");
  }
}
