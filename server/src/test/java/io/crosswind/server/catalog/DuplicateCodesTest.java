package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads a source whose encoding has two byte sequences for one text in UTF-8. */
class DuplicateCodesTest {
  private static final Map<String, String> EXPECTED_ANSWERS =
      Map.of(
          "SELECT count(*) FROM a.parcels GROUP BY label", "1000",
          "SELECT count(*) FROM a.parcels GROUP BY ARRAY[label]", "1000",
          "SELECT count(DISTINCT label) FROM a.parcels", "1",
          "SELECT count(*) FROM (SELECT DISTINCT ON (label) id FROM a.parcels) s", "1",
          "SELECT count(*) FROM a.parcels p JOIN a.parcels q USING (label) WHERE p.id = 1", "1000",
          "SELECT count(*) FROM a.parcels WHERE label IN (SELECT label FROM a.parcels WHERE id = 1)",
              "1000",
          "SELECT min(n) FROM (SELECT count(*) OVER (PARTITION BY label) AS n FROM a.parcels) s",
              "1000",
          "SELECT count(*) FROM (SELECT label FROM a.parcels EXCEPT SELECT label FROM a.parcels WHERE id = 1) s",
              "0",
          "SELECT count(*) FROM a.parcels WHERE code IN ('p1', 'p2') OR code = 'p3'", "3");

  @ParameterizedTest
  @CsvSource({"EUC_JP, ade2, 8fa2f1", "EUC_TW, c4a1, 8ea1c4a1", "EUC_JIS_2004, abe5, abe4abe0"})
  void comparesTextAsInUtf8(
      String encoding, String firstCode, String secondCode, @TempDir Path directory)
      throws IOException {
    try (var server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"))) {
      server.executeScript(
          "postgres",
          "CREATE DATABASE a TEMPLATE template0 ENCODING %s LOCALE 'C'".formatted(encoding));
      server.executeScript(
          "a",
          """
          CREATE TABLE parcels AS SELECT id, 'p' || id AS code,
            convert_from(decode(CASE WHEN id %% 2 = 0 THEN '%s' ELSE '%s' END, 'hex'), '%s') AS label
          FROM generate_series(1, 1000) id;
          CREATE TABLE kinds AS SELECT label, id FROM parcels WHERE id <= 2;
          ALTER TABLE kinds ADD PRIMARY KEY (label); ANALYZE
          """
              .formatted(firstCode, secondCode, encoding));

      try (var node = new TestNode(directory.resolve("node"), server, List.of("a"), "")) {
        node.awaitTable("a.parcels");
        for (int seed = 0; seed < 4; seed++) {
          for (Map.Entry<String, String> expected : EXPECTED_ANSWERS.entrySet()) {
            assertThat(node.query(expected.getKey(), seed))
                .as("%s with seed %d", expected.getKey(), seed)
                .isEqualTo(expected.getValue());
          }
        }
        // The key is not unique in UTF-8, so it does not determine id.
        assertThat(node.query("SELECT id FROM a.kinds GROUP BY label")).matches("(?s)\\w{5} .*");
        assertThat(node.query("EXPLAIN SELECT id FROM a.parcels WHERE code = 'p1'"))
            .containsPattern("WHERE.*code.* = 'p1'");
        assertThat(node.query("EXPLAIN SELECT id FROM a.parcels WHERE code IN ('p1', 'p2')"))
            .containsPattern("WHERE.*code.*p2");
      }
    }
  }
}
