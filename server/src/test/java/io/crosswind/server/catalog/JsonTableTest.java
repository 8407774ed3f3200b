package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.node.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** {@code JSON_TABLE} needs a private PostgreSQL of version 17 or later. */
class JsonTableTest {
  @Test
  void arrayAndFormattedColumnsMatchPostgres() throws Exception {
    try (TestCluster cluster = startCluster();
        Connection connection = cluster.connect(0, "root")) {
      String sql =
          """
          SELECT t.* FROM customers, JSON_TABLE(jsonb_build_object('w', ARRAY[id, 2], 'n', id::text), '$' COLUMNS (
            w integer[], a text FORMAT JSON PATH '$.w', b jsonb PATH '$.n', c text[] PATH '$.n' WITH WRAPPER,
            d integer PATH '$.n' OMIT QUOTES)) t
          WHERE id = 1\
          """;
      assertThat(TestCluster.queryRows(connection, sql))
          .containsExactly("{1,2}|[1, 2]|\"1\"|{1}|1");
    }
  }

  @Test
  void passesRowComparisons() throws Exception {
    try (TestCluster cluster = startCluster();
        Connection connection = cluster.connect(0, "root")) {
      String sql =
          """
          SELECT t.* FROM customers, JSON_TABLE('{}', '$'
            PASSING (id, 2) < (2, 1) AS x, (id::text, 2) < ('2', 3) AS y
            COLUMNS (a boolean PATH '$x', b boolean PATH '$y')) t
          WHERE id <= 3 ORDER BY id\
          """;
      assertThat(TestCluster.queryRows(connection, sql)).containsExactly("t|t", "f|t", "f|f");
    }
  }

  private static TestCluster startCluster() throws IOException {
    Path binaryDirectory =
        Path.of(System.getProperty("crosswind.home"), ".tools/postgresql-18/bin");
    return TestCluster.startWithConfig(
        sections -> sections + "postgres: {bin_dir: '%s'}\n".formatted(binaryDirectory));
  }
}
