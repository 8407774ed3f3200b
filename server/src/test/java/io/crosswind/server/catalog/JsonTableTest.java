package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.node.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** {@code JSON_TABLE} needs a private PostgreSQL of version 17 or later. */
class JsonTableTest {
  @Test
  void arrayAndFormattedColumnsMatchPostgres() throws Exception {
    Path binaryDirectory =
        Path.of(System.getProperty("crosswind.home"), ".tools/postgresql-18/bin");
    try (TestCluster cluster =
            TestCluster.startWithConfig(
                sections -> sections + "postgres: {bin_dir: '%s'}\n".formatted(binaryDirectory));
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
}
