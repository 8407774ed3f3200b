package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.catalog.CheckReport;
import io.crosswind.server.catalog.SourceChecker;
import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.config.CertificateAuthority;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.postgres.TestStandby;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Host lists, client certificates, and servers that lack a function or parameter. */
class SourceAccessTest {
  /** Needs two statements at the source {@code shop}. */
  private static final String JOIN_SQL =
      "SELECT (SELECT max(id) FROM shop.orders), (SELECT count(*) FROM shop.orders JOIN other.orders USING (id))";

  @TempDir Path directory;
  private TestPostgres server;

  @BeforeEach
  void startServer() {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE TABLE orders AS SELECT 1 AS id");
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void followsAPromotionAndNeverReturnsToTheFormerPrimary() throws IOException {
    try (var standby = new TestStandby(server, "");
        var firstHost = new TestProxy(server.getPort(), Duration.ZERO)) {
      String url =
          "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d/postgres"
              .formatted(TestConfigs.findFreePort(), firstHost.getPort(), standby.getPort());
      assertThat(checkSources(directory, formatSource(url))).contains("errors: 0");
      assertThat(
              checkSources(
                  directory,
                  formatSource(
                      "127.0.0.1:%d/postgres?target_session_attrs=read-write"
                          .formatted(standby.getPort()))))
          .contains("no host matches target_session_attrs=read-write", "it is a standby");
      try (var node = new TestNode(directory.resolve("node"), formatSource(url))) {
        waitForResult(node, "SELECT max(id) FROM shop.orders", "1");

        // The former primary keeps running with its connections, and is still listed first.
        standby.executeSql("SELECT pg_promote()");
        standby.executeSql("INSERT INTO orders VALUES (2)");
        waitForResult(node, "SELECT max(id) FROM shop.orders", "2");

        standby.executeSql("ALTER ROLE reader NOLOGIN");
        standby.queryLong(
            "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'reader'");
        assertThat(node.query("SELECT max(id) FROM shop.orders"))
            .matches("(?s)08001 .*a promotion has replaced.*");

        standby.executeSql("ALTER ROLE reader LOGIN");
        waitForResult(node, "SELECT max(id) FROM shop.orders", "2");
      }
    }
  }

  @Test
  void databasesOfOneServerShareTheirHostCheck() throws IOException {
    List<String> databases = List.of("d0", "d1", "d2", "d3");
    for (String database : databases) {
      server.executeScript("postgres", "CREATE DATABASE " + database);
      server.executeScript(database, "CREATE TABLE orders AS SELECT 1 AS id");
    }
    try (var standby = new TestStandby(server, "")) {
      String sources =
          databases.stream()
              .map(database ->
                  "{name: %1$s, region: r0, url: 'postgresql://reader@127.0.0.1:%2$d,127.0.0.1:%3$d/%1$s'}"
                      .formatted(database, server.getPort(), standby.getPort()))
              .collect(Collectors.joining(", ", "sources: [", "]\n"));
      try (var node = new TestNode(directory.resolve("node"), sources)) {
        databases.forEach(name -> waitForResult(node, "TABLE %s.orders".formatted(name), "1"));
        await()
            .atMost(Duration.ofSeconds(30))
            .during(Duration.ofSeconds(2))
            .until(() ->
                standby.queryLong("SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader'")
                    == 1);

        standby.executeSql("SELECT pg_promote()");

        TestPostgres.waitUntil(() ->
            standby.queryLong(
                    "SELECT count(DISTINCT datname) FROM pg_stat_activity WHERE application_name LIKE '% control'")
                == databases.size());
      }
    }
  }

  @Test
  void leavesTheStandbyOfAFormerPrimary() throws IOException {
    try (var first = new TestStandby(server, "");
        var second = new TestStandby(server, "")) {
      first.replicateScript("GRANT pg_read_all_stats TO reader");
      String url =
          "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d/postgres?target_session_attrs=prefer-standby"
              .formatted(server.getPort(), first.getPort(), second.getPort());
      try (var node = new TestNode(directory.resolve("node"), formatSource(url))) {
        waitForResult(node, "SELECT max(id) FROM shop.orders", "1");
        second.executeSql("SELECT pg_promote()");
        second.executeSql("INSERT INTO orders VALUES (2)");
        waitForResult(node, "SELECT max(id) FROM shop.orders", "2");
      }
    }
  }

  @Test
  void refusesAFormerPrimaryUnderThePromotedHostsName() throws IOException {
    try (var standby = new TestStandby(server, "");
        var secondHost = new TestProxy(standby.getPort(), Duration.ZERO)) {
      String url =
          "127.0.0.1:%d,127.0.0.1:%d/postgres"
              .formatted(TestConfigs.findFreePort(), secondHost.getPort());
      standby.executeSql("SELECT pg_promote()");
      standby.executeSql("INSERT INTO orders VALUES (2)");
      try (var node = new TestNode(directory.resolve("node"), formatSource(url))) {
        waitForResult(node, "SELECT max(id) FROM shop.orders", "2");
        secondHost.setServerPorts(server.getPort());
        standby.restartServer();
        assertThat(node.query("SELECT max(id) FROM shop.orders"))
            .matches("(?s)08001 .*a promotion has replaced.*");
      }
    }
  }

  @Test
  void neverReturnsToAFencedPrimary() throws IOException {
    try (var successor = new TestPostgres(directory.resolve("successor"))) {
      successor.executeScript("postgres", "CREATE TABLE orders AS SELECT 2 AS id");
      server.executeScript(
          "postgres", "ALTER DATABASE postgres SET default_transaction_read_only = on");
      String url =
          "127.0.0.1:%d,127.0.0.1:%d/postgres".formatted(server.getPort(), successor.getPort());
      try (var node = new TestNode(directory.resolve("node"), formatSource(url))) {
        waitForResult(node, "SELECT max(id) FROM shop.orders", "2");
        successor.executeScript("postgres", "ALTER ROLE reader NOLOGIN");
        successor.queryLong(
            "SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity WHERE usename = 'reader'");
        TestPostgres.waitUntil(() -> {
          String result = node.query("SELECT max(id) FROM shop.orders");
          assertThat(result).isNotEqualTo("1");
          return result.contains("a promotion has replaced");
        });
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a promoted host that was never reached equals a standby that is down",
      withExceptions = AssertionError.class)
  void leavesAFormerPrimaryWhoseSuccessorWasNeverReachable() throws IOException {
    try (var standby = new TestStandby(server, "")) {
      standby.executeSql("SELECT pg_promote()");
      standby.executeSql("INSERT INTO orders VALUES (2)");
      standby.stopServer();
      String url =
          "127.0.0.1:%d,127.0.0.1:%d/postgres".formatted(server.getPort(), standby.getPort());
      assertThat(checkSources(directory, formatSource(url))).doesNotContain("errors: 0");
    }
  }

  @Test
  void leavesAFormerPrimaryWhoseSuccessorRejectsLogins() throws IOException {
    try (var standby = new TestStandby(server, "")) {
      standby.executeSql("SELECT pg_promote()");
      standby.executeSql("ALTER ROLE reader NOLOGIN");
      standby.stopServer();
      String url =
          "127.0.0.1:%d,127.0.0.1:%d/postgres".formatted(server.getPort(), standby.getPort());
      try (var node = new TestNode(directory.resolve("node"), formatSource(url))) {
        waitForResult(node, "SELECT max(id) FROM shop.orders", "1");
        standby.restartServer();
        standby.executeSql("INSERT INTO orders VALUES (2)");
        TestPostgres.waitUntil(
            () -> node.query("SELECT max(id) FROM shop.orders").contains("rejects the login"));
        standby.executeSql("ALTER ROLE reader LOGIN");
        waitForResult(node, "SELECT max(id) FROM shop.orders", "2");
      }
    }
  }

  @Test
  void neverReturnsToAPrimaryWhoseFenceTheRoleHides() throws IOException {
    server.executeScript("postgres", "ALTER ROLE reader SET default_transaction_read_only = on");
    server.executeScript(
        "postgres", "ALTER DATABASE postgres SET default_transaction_read_only = on");
    try (var successor = new TestPostgres(directory.resolve("successor"));
        var secondHost = new TestProxy(successor.getPort(), Duration.ZERO)) {
      String url =
          "127.0.0.1:%d,127.0.0.1:%d/postgres".formatted(server.getPort(), secondHost.getPort());
      try (var node = new TestNode(directory.resolve("node"), formatSource(url))) {
        TestPostgres.waitUntil(
            () -> node.query("SELECT max(id) FROM shop.orders").contains("are all primaries"));
        secondHost.setServerPorts(TestConfigs.findFreePort());
        TestPostgres.waitUntil(() -> {
          String result = node.query("SELECT max(id) FROM shop.orders");
          assertThat(result).isNotEqualTo("1");
          return result.contains("have been primaries at once");
        });
      }
    }
  }

  @Test
  void readWriteRefusesAFencedServerForAReadOnlyRole() throws IOException {
    server.executeScript("postgres", "ALTER ROLE reader SET default_transaction_read_only = on");
    server.executeScript("postgres", "ALTER SYSTEM SET default_transaction_read_only = on");
    server.executeScript("postgres", "SELECT pg_reload_conf()");
    String url =
        "127.0.0.1:%d/postgres?target_session_attrs=read-write".formatted(server.getPort());
    assertThat(checkSources(directory, formatSource(url))).contains("read-only primary");
  }

  @Test
  void refusesTwoPrimariesUnlessOneIsFenced() throws IOException {
    try (var successor = new TestPostgres(directory.resolve("successor"))) {
      successor.executeScript("postgres", "CREATE TABLE orders AS SELECT 2 AS id");
      String url =
          "127.0.0.1:%d,127.0.0.1:%d/postgres?target_session_attrs=read-write"
              .formatted(server.getPort(), successor.getPort());
      assertThat(checkSources(directory, formatSource(url))).contains("are all primaries");
      server.executeScript(
          "postgres", "ALTER DATABASE postgres SET default_transaction_read_only = on");
      try (var node = new TestNode(directory.resolve("node"), formatSource(url))) {
        waitForResult(node, "SELECT max(id) FROM shop.orders", "2");
        server.executeScript(
            "postgres", "BEGIN READ WRITE; ALTER DATABASE postgres RESET ALL; COMMIT");
        server.queryLong(
            "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'reader'");
        TestPostgres.waitUntil(
            () -> node.query("SELECT max(id) FROM shop.orders").contains("are all primaries"));
      }
    }
  }

  @Test
  void logsInWithAClientCertificate() throws IOException {
    CertificateAuthority authority = CertificateAuthority.openDirectory(directory.resolve("tls"));
    for (String name : List.of("server", "reader", "stranger")) {
      authority.issueCertificate(
          new NodeConfig(name, "r0", "127.0.0.1", "127.0.0.1", 1, 2, 3, true, null), List.of());
    }
    Path data = server.getDataDirectory();
    for (String name : List.of("ca.crt", "server.crt", "server.key")) {
      Path file = Files.copy(directory.resolve("tls").resolve(name), data.resolve(name));
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      Files.setOwner(file, Files.getOwner(data));
    }
    Path rules = data.resolve("pg_hba.conf");
    Files.writeString(
        rules,
        "hostssl all reader 127.0.0.1/32 cert\nhost all reader all reject\n"
            + Files.readString(rules));
    server.executeScript("postgres", "ALTER SYSTEM SET ssl_ca_file = 'ca.crt'");
    server.executeScript("postgres", "ALTER SYSTEM SET ssl = on");
    server.executeScript("postgres", "SELECT pg_reload_conf()");
    TestPostgres.waitUntil(
        () -> server.queryLong("SELECT current_setting('ssl')::boolean::int") == 1);
    String url = "127.0.0.1:%d/postgres?sslrootcert=tls/ca.crt".formatted(server.getPort());
    String sources = formatSource(url + "&sslcert=tls/reader.crt&sslkey=tls/reader.key");

    assertThat(checkSources(directory, formatSource(url)))
        .contains("requires a valid client certificate");
    assertThat(checkSources(directory, sources.replace("tls/reader", "tls/stranger")))
        .contains("certificate authentication failed");
    assertThat(checkSources(directory, sources.replace("reader.key", "missing.key")))
        .contains("sslcert and sslkey must be readable PEM files", "missing.key");
    try (var node = new TestNode(directory, sources)) {
      waitForResult(node, "TABLE shop.orders", "1");
    }
  }

  @Test
  void omitsTheParameterThatWindowsRejects() throws IOException {
    try (var proxy = new TestProxy(server.getPort(), Duration.ZERO)) {
      proxy.invalidateDisconnectCheck();
      String sources =
          formatSource("127.0.0.1:%d/postgres?sslmode=disable".formatted(proxy.getPort()));

      assertThat(checkSources(directory, sources))
          .contains("errors: 0", "does not support client_connection_check_interval");
      try (var node = new TestNode(directory.resolve("node"), sources)) {
        waitForResult(node, "TABLE shop.orders", "1");
      }
    }
  }

  @Test
  void usesOneTransactionWhereSnapshotsCannotBeExported() throws IOException {
    server.executeScript("postgres", "CREATE DATABASE other");
    server.executeScript("other", "CREATE TABLE orders AS SELECT 1 AS id");
    server.executeScript(
        "postgres",
        "REVOKE ALL ON FUNCTION pg_export_snapshot, pg_advisory_xact_lock_shared(int, int) FROM public");
    String sources =
        formatSource("127.0.0.1:%d/postgres".formatted(server.getPort()))
            + "  - {name: other, region: r0, url: 'postgresql://reader@127.0.0.1:%d/other'}\n"
                .formatted(server.getPort());

    assertThat(checkSources(directory, sources))
        .contains(
            "errors: 0", "warning: source \"shop\": the role may not call pg_export_snapshot");
    try (var node = new TestNode(directory.resolve("node"), sources)) {
      node.awaitTable("other.orders");
      waitForResult(node, JOIN_SQL, "1|1");
    }
  }

  @Test
  void checkRunsTheStatementsOfAGateway() throws IOException {
    server.executeScript("postgres", "REVOKE ALL ON FUNCTION starts_with FROM public");

    assertThat(
            checkSources(
                directory, formatSource("127.0.0.1:%d/postgres".formatted(server.getPort()))))
        .contains(
            "error: source \"shop\": a node cannot query it: permission denied for function starts_with");
  }

  static String checkSources(Path directory, String sources) throws IOException {
    var report = new CheckReport();
    new SourceChecker(
            new PostgresDriver(_ -> null), TestConfigs.createConfig(directory, 1, sources), report)
        .checkSources();
    return report.formatReport();
  }

  private static String formatSource(String address) {
    return "sources:\n  - {name: shop, region: r0, url: 'postgresql://reader@%s'}\n"
        .formatted(address);
  }

  private static void waitForResult(TestNode node, String sql, String expected) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(node.query(sql)).isEqualTo(expected));
  }
}
