package io.crosswind.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableParserTest {
  private static final String SOURCES =
      "sources: [{name: a, region: R0, url: 'postgresql://u@h/a'}, {name: b, group: g, region: r1, url: 'postgresql://u@h/b'}]\n";

  @TempDir Path directory;

  @Test
  void partitionsInheritAndOverrideTheTablesMapping() throws IOException {
    ClusterConfig config =
        loadTable(
            "{name: t, schema: s, columns: {x: 'ARRAY[1, 2]', y: 'null'}, partitions: [{source: a}, {source: b, table: u, columns: {y: 'f(1, 2) -- note'}}]}");
    assertThat(config.tables().getFirst().partitions())
        .containsExactly(
            new TableConfig.Partition(
                "a", "s", "t", Map.of("x", "ARRAY[1, 2]", "y", "NULL"), List.of()),
            new TableConfig.Partition(
                "b", "s", "u", Map.of("x", "ARRAY[1, 2]", "y", "f(1, 2)"), List.of()));
    assertThat(config.listServers().getFirst().region()).isEqualTo("r0");
  }

  @Test
  void membersInheritTheirGroupsKeys() throws IOException {
    ClusterConfig config =
        TestConfigs.createConfig(
            directory,
            1,
            """
            source_groups: [{name: g, region: eu, password_file: secret, max_connections: 7}]
            sources:
              - {name: a, group: g, url: 'postgresql://u@a/d', replicas: [{name: r, region: us, url: 'postgresql://u@r/d'}]}
              - {name: b, group: g, region: ap, url: 'postgresql://u@b/d', password_env: B, max_connections: 3}
            tables: [{name: t, group: g, columns: {x: [y, z]}, partitions: [{source: b, columns: {x: w}}]}]
            """);
    assertThat(config.listServers())
        .extracting(
            ServerConfig::region,
            ServerConfig::passwordFile,
            ServerConfig::passwordEnv,
            ServerConfig::maxConnections)
        .containsExactly(
            tuple("eu", directory.resolve("secret"), null, 7),
            tuple("us", directory.resolve("secret"), null, 7),
            tuple("ap", null, "B", 3));
    assertThat(config.tables().getFirst().partitions())
        .containsExactly(
            new TableConfig.Partition(
                "a", null, "t", Map.of(), List.of(), Map.of("x", List.of("y", "z"))),
            new TableConfig.Partition("b", null, "t", Map.of("x", "w"), List.of()));
  }

  @Test
  void rejectsAnEmptyGroupOfASource() {
    assertThatThrownBy(
            () -> TestConfigs.createConfig(directory, 1, SOURCES.replace("group: g", "group: ")))
        .hasMessageContaining("crosswind.yaml:3: sources[1].group: the value must not be empty");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          source: a, columns: {x: '1) FROM t UNION (SELECT 1'} | columns.x: expected one SQL expression
          source: a, columns: {x: '1; SELECT 2'}               | columns.x: expected one SQL expression
          source: a, columns: {x: '1, 2'}                      | columns.x: expected one SQL expression
          source: a, columns: {x: '-- nothing'}                | columns.x: expected one SQL expression
          source: a, columns: {x: "'open"}                     | columns.x: expected an SQL expression
          source: a, columns: {x: }                            | columns.x: expected a single non-null value
          source: a, columns: {x: a, x: b}                     | columns.x: duplicate key
          source: a, copies: [{source: b}]                     | exactly one of the keys
          copies: [{source: a}, {source: a}]                   | "a" is used twice
          source: a, columns: {x: []}                          | columns.x: expected at least one name
          source: a, columns: {x: [y, 'y + 1']}                | columns.x[1]: expected the name of a stored column
          source: a, columns: {x: [null, y]}                   | columns.x[1]: no column can follow NULL
          group: unknown                                       | group: "unknown" is not listed under source_groups
          group: unused                                        | group: no source has "group: unused"
          group: g, source: a                                  | exactly one of the keys
          group: g, all_tables: true                           | name: unknown key
          group: g, copies: true, partition_column: c          | copies cannot have a partition column
          copies: [{source: a}], partition_column: c           | copies cannot have a partition column
          """)
  void namesTheKeyOfABadEntry(String keys, String expectedMessage) {
    assertThatThrownBy(() -> loadTable("{name: t, " + keys + "}"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("crosswind.yaml:4: tables[0]")
        .hasMessageContaining(expectedMessage);
  }

  private ClusterConfig loadTable(String entry) throws IOException {
    return TestConfigs.createConfig(
        directory,
        1,
        SOURCES + "tables: [" + entry + "]\nsource_groups: [{name: g}, {name: unused}]\n");
  }
}
