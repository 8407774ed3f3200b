package io.crosswind.server.session;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.node.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogQueryTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT datname, c.name FROM pg_database, customers c WHERE c.id = 1 # crosswind|customer 1
          SELECT id AS xmin, (SELECT count(*) FROM pg_database) FROM orders WHERE id = 2 # 2|1
          SELECT d.tableoid::regclass, d.xmax, d.ctid IS NULL FROM pg_database d # pg_database|0|f
          SELECT to_jsonb(d) ? 'xmin' FROM pg_database d # f
          SELECT to_jsonb(c) ? 'tableoid' FROM pg_class c WHERE c.oid = 'orders'::regclass # f
          """)
  void addsOnlyReferencedSystemColumnsToFilteredCatalog(String sql, String expectedRow)
      throws SQLException {
    try (Connection connection = TestCluster.getSecured().connect(0, "analyst")) {
      assertThat(queryRows(connection, sql)).containsExactly(expectedRow);
    }
  }
}
