package io.crosswind.server.node;

import io.crosswind.server.postgres.PostgresConnection;
import java.sql.Connection;
import java.sql.SQLException;

/** Blocks queries at a source, and edits the relations that they read. */
final class RecoveryFixtures {
  private RecoveryFixtures() {}

  static String addRelations(String configText, String tables, String views) {
    return configText
        .replace("\ntables:\n", "\ntables:\n" + tables.indent(2))
        .replace("\nviews:\n", "\nviews:\n" + views.indent(2));
  }

  static void createGatedView(PostgresConnection gate) {
    gate.executeScript(
        """
        CREATE FUNCTION wait_for_gate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
          WHILE NOT pg_try_advisory_xact_lock_shared(42) LOOP PERFORM pg_sleep(0.05); END LOOP;
          RETURN 10;
        END $$;
        CREATE VIEW gated AS SELECT wait_for_gate() AS n;
        CREATE VIEW replacement AS SELECT 20 AS n;
        SELECT pg_advisory_lock(42)
        """);
  }

  static String describeOutcome(TestCluster cluster, String sql) {
    try (Connection connection = cluster.connect(0, "root")) {
      return TestCluster.queryRows(connection, sql).toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}
