package io.crosswind.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigLoaderTest {
  private static final String VALID_TEXT =
      """
      nodes:
        - {id: a, region: no, host: 127.0.0.1, sql_port: 1, http_port: 2, cluster_port: 3}
      sources:
        - name: crm
          region: eu
          url: postgresql://re%40der@[::1]/my%20db?sslmode=verify-full
          max_connections: 7
          replicas:
            - {name: crm_r1, region: us, url: "postgres://reader@replica.example:6432/my%20db"}
      tables:
        - name: orders
          partition_column: area
          partitions:
            - {source: crm, values: [010, off]}
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaultsAndKeepsTheSpellingOfScalars() throws IOException {
    ClusterConfig config = loadText(VALID_TEXT);

    assertThat(config.nodes())
        .containsExactly(new NodeConfig("a", "no", "127.0.0.1", "127.0.0.1", 1, 2, 3, true, null));
    assertThat(config.sources().getFirst().servers().getFirst().url())
        .isEqualTo(
            new SourceUrl(
                List.of(new SourceUrl.Host("::1", 5432)),
                "my db",
                "re@der",
                "verify-full",
                null,
                "prefer",
                null,
                null,
                null,
                null,
                SourceUrl.Protocol.POSTGRESQL));
    assertThat(config.findServer("crm_r1").orElseThrow().maxConnections()).isEqualTo(7);
    assertThat(config.tables().getFirst().partitions().getFirst().values())
        .containsExactly("010", "off");
    assertThat(config.limits().maxQueueMs()).isEqualTo(10_000);
    assertThat(loadText("\uFEFF" + VALID_TEXT.replace("\n", "\r\n\r\n"))).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sql_port: 1      | sql_prt: 1        | :2: nodes[0].sql_prt: unknown key
          sql_port: 1,     | ''                | :2: nodes[0].sql_port: missing key
          sql_port: 1      | sql_port: 65536   | :2: nodes[0].sql_port: expected an integer from 1 to 65535
          http_port: 2     | http_port: 1      | :2: nodes[0].http_port: "127.0.0.1:1" is used twice
          id: a            | id: ../a          | :2: nodes[0].id: expected at most 63 ASCII letters
          127.0.0.1        | 192.0.2.1         | :1: security: node a listens on 192.0.2.1, beyond loopback
          region: eu       | name: eu          | :5: sources[0].name: duplicate key
          re%40der         | reader:secret     | :6: sources[0].url: the URL must not contain a password
          source: crm      | source: erp       | :14: tables[0].partitions[0].source: "erp" is not listed
          [010, off]       | [010, off         | :14: invalid YAML
          """)
  void namesFileLineAndKeyOfEachProblem(
      String validPart, String invalidPart, String expectedMessage) {
    assertThatThrownBy(() -> loadText(VALID_TEXT.replace(validPart, invalidPart)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("crosswind.yaml" + expectedMessage)
        .hasMessageNotContaining("secret");
  }

  @Test
  void reloadsValidChangesAndIgnoresInvalidOrRestartOnlyOnes() throws IOException {
    loadText(VALID_TEXT);
    Path file = directory.resolve("crosswind.yaml");
    ConfigReloader reloader = new ConfigReloader(file, "a");

    for (String text :
        List.of(VALID_TEXT + "typo: 1\n", VALID_TEXT.replace("sql_port: 1", "sql_port: 11"))) {
      Files.writeString(file, ConfigFile.addMarkers(text));
      assertThat(reloader.pollChange().or(reloader::pollChange)).isEmpty();
    }
    Files.writeString(file, ConfigFile.addMarkers(VALID_TEXT + "limits: {max_queue_ms: 5}\n"));

    assertThat(reloader.pollChange()).isEmpty();
    assertThat(reloader.pollChange().orElseThrow().limits().maxQueueMs()).isEqualTo(5);
  }

  private ClusterConfig loadText(String text) throws IOException {
    return ConfigLoader.loadConfig(Files.writeString(directory.resolve("crosswind.yaml"), text));
  }
}
