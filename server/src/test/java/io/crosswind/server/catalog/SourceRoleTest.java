package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the source role's login and settings change. */
class SourceRoleTest {
  @TempDir Path directory;

  @Test
  void passwordFileIsReadForEachConnection() throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      Path rules = server.getDataDirectory().resolve("pg_hba.conf");
      Files.writeString(
          rules, "host all reader 127.0.0.1/32 scram-sha-256\n" + Files.readString(rules));
      server.executeScript(
          "postgres", "ALTER ROLE reader PASSWORD 'first'; SELECT pg_reload_conf()");
      ClusterConfig config =
          TestConfigs.createConfig(
              directory,
              1,
              TestNode.formatSources(server, List.of("postgres"))
                  .replace("}]", ", password_file: secret}]"));
      Supplier<String> check = () -> checkSources(config);
      assertThat(check.get()).contains("cannot read password_file", "secret: NoSuchFileException");
      Files.writeString(directory.resolve("secret"), "\uFEFFfirst\r\n\r\n");
      assertThat(check.get()).contains("errors: 0");
      server.executeScript("postgres", "ALTER ROLE reader PASSWORD 'sec ond'");
      TestPostgres.waitUntil(() -> check.get().contains("password authentication failed"));
      Files.writeString(directory.resolve("secret"), "sec ond");
      assertThat(check.get()).contains("errors: 0");
      Files.writeString(directory.resolve("secret"), "first\nsec ond");
      assertThat(check.get()).contains("exactly one line").doesNotContain("sec ond");
    }
  }

  @Test
  void moneyOfAnotherCurrencyKeepsItsAmount() throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      try {
        server.executeScript("postgres", "ALTER DATABASE postgres SET lc_monetary = 'ja_JP.UTF-8'");
      } catch (QueryException _) {
        Assumptions.abort("the locale ja_JP.UTF-8 is not installed");
      }
      server.executeScript(
          "postgres",
          "CREATE TABLE yen AS SELECT 1500::numeric::money AS price; CREATE VIEW doubled AS SELECT price * 2 AS price FROM yen");
      try (var node = new TestNode(directory.resolve("node"), server, List.of("postgres"), "")) {
        node.awaitTable("postgres.doubled");
        assertThat(
                node.query(
                    "SELECT y.price::numeric, d.price FROM postgres.yen y, postgres.doubled d"))
            .isEqualTo("1500|3000");
      }
    }
  }

  private static String checkSources(ClusterConfig config) {
    var report = new CheckReport();
    new SourceChecker(new PostgresDriver(_ -> null), config, report).checkSources();
    return report.formatReport();
  }
}
