package io.crosswind.server.source;

import static io.crosswind.server.postgres.TestPostgres.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source's URL is a standby that has replayed more than the standby that was promoted. */
@Tag("slow")
class DivergedStandbyTest {
  @TempDir Path directory;
  private TestPostgres oldPrimary;
  private TestStandby newPrimary;
  private TestStandby standby;

  @BeforeEach
  void failOver(@TempDir Path serverDirectory) {
    oldPrimary = new TestPostgres(serverDirectory);

    newPrimary = new TestStandby(oldPrimary, "");
    standby = new TestStandby(oldPrimary, "");
    // The timelines must fork inside one WAL segment, or the receiver exits instead of waiting.
    standby.replicateScript("CREATE ROLE observer LOGIN IN ROLE pg_read_all_stats");
    oldPrimary.executeScript("postgres", "CREATE TABLE earlier ()");
    waitUntil(() -> newPrimary.queryLong("SELECT count(to_regclass('earlier'))") == 1);
    newPrimary.executeSql("SELECT pg_promote()");
    oldPrimary.executeScript("postgres", "CREATE TABLE later ()");
    waitUntil(() -> standby.queryLong("SELECT count(to_regclass('later'))") == 1);
    standby.executeSql(
        "ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 user=postgres port=%d'"
            .formatted(newPrimary.getPort()));
  }

  @AfterEach
  void stopServers() {
    standby.close();
    newPrimary.close();
    oldPrimary.close();
  }

  @Test
  void isNotReadAfterARestart() throws IOException {
    standby.restartServer();
    assertStandbyIsNotRead("reader");
  }

  @Test
  void isNotReadByARoleThatSeesTheReceiver() throws IOException {
    assertStandbyIsNotRead("observer");
  }

  @Test
  void isNotReadByAnUnprivilegedRole() throws IOException {
    assertStandbyIsNotRead("reader");
  }

  private void assertStandbyIsNotRead(String role) throws IOException {
    standby.executeSql("SELECT pg_reload_conf()");
    waitUntil(() ->
        standby.queryLong(
                "SELECT count(*) FROM pg_stat_wal_receiver WHERE status = 'waiting' AND pg_last_xact_replay_timestamp() < now() - interval '3 s'")
            == 1);
    String sections =
        """
        sources: [{name: s, region: r0, url: 'postgresql://%s@127.0.0.1:%d/postgres'}]
        limits: {max_replica_lag_ms: 3000}
        """
            .formatted(role, standby.getPort());
    try (var gateway = new TestGateway(TestConfigs.createConfig(directory, 1, sections), 1)) {
      assertThatThrownBy(() -> TestGateway.queryValue(gateway.openSnapshot(), "SELECT 1"))
          .hasMessageContaining("the limit is 3.0 s");
    }
  }
}
