package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.postgres.PostgresConnection;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each query, {@code @} stands for many list elements. */
@Tag("slow")
class LongListTest {
  private final TestCluster cluster = TestCluster.getOpen();

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          true  ~ %d             ~ SELECT sum(id) FROM orders WHERE id IN (-1, @, 007)
          true  ~ %d             ~ SELECT sum(id) FROM orders WHERE customer_id IN (@, -9223372036854775807)
          true  ~ %d             ~ SELECT sum(id) FROM orders WHERE amount IN (@) AND id NOT IN (@)
          true  ~ %d             ~ SELECT count(id NOT IN (@, NULL)) FROM orders
          true  ~ ' %d'          ~ SELECT sum(id) FROM orders WHERE id IN (@)
          true  ~ 'customer %d'  ~ SELECT sum(id) FROM customers WHERE name IN (@, 'NULL', '"{\\'', ')
          true  ~ 'customer %d ' ~ SELECT sum(id) FROM customers WHERE name::char(12) IN (@)
          true  ~ 'customer %d'  ~ SELECT sum(o.id) FROM customers c LEFT JOIN orders o USING (id) WHERE (name || coalesce(left(amount::text, 0)))::varchar IN (@)
          false ~ %d             ~ SELECT sum(id) FROM orders WHERE amount IN (@, 0.25)
          false ~ %d             ~ SELECT sum(id) FROM orders WHERE id IN (@, '1')
          true  ~ %d             ~ SELECT sum(id) FROM orders WHERE amount::real IN (@)
          true  ~ %d             ~ SELECT sum(id) FROM orders WHERE (id + 9007199254740000)::float8 IN (@, 9007199254740993)
          true  ~ '2%03d-01-02 3:04+05' ~ SELECT sum(id) FROM customers WHERE joined_on::timestamptz NOT IN (@, '1/2/2024')
          false ~ '3%04d-01-02'  ~ SELECT count(*) FROM customers WHERE current_date + id IN (@, 'Tomorrow')
          false ~ %d             ~ SELECT id IN (@), count(*) FROM orders GROUP BY id IN (@) ORDER BY 1
          true  ~ '3%04d-01-02'  ~ SELECT count(*) FROM customers WHERE joined_on IN (@, '1/2/2024')
          """)
  void answersAsPostgres(boolean isOneValue, String element, String template) throws SQLException {
    String sql = template.replace("@", formatList(element, 1_200));
    try (Connection connection = cluster.connect(0, "root");
        PostgresConnection reference = cluster.getSource().openConnection("postgres")) {
      assertThat(TestCluster.queryRows(connection, sql))
          .isEqualTo(
              TestBatches.listRows(reference.execute(sql).batches()).stream()
                  .map(row -> String.join("|", row))
                  .toList());
      assertThat(
              String.join("\n", TestCluster.queryRows(connection, "EXPLAIN " + sql)).contains("'{"))
          .isEqualTo(isOneValue);
    }
  }

  @Test
  void acceptsMoreTextInsideLists() throws SQLException {
    String list = formatList("'00000000-0000-0000-0000-%012d'", 30_000);
    try (Connection connection = cluster.connect(0, "root");
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT count(*) FROM orders WHERE lpad(id::text, 32, '0')::uuid IN (%s) AND id <= ?"
                    .formatted(list))) {
      statement.setInt(1, 300);
      try (ResultSet result = statement.executeQuery()) {
        assertThat(result.next()).isTrue();
        assertThat(result.getInt(1)).isEqualTo(100);
      }
    }
  }

  @Test
  void reportsInvalidElementsAndOversizedLists() throws SQLException {
    String sql = "SELECT FROM orders WHERE id IN (%s, 'x')";
    try (Connection connection = cluster.connect(0, "root")) {
      for (int count : List.of(2_000, 150_000)) {
        assertThatThrownBy(
                () -> TestCluster.queryRows(connection, sql.formatted(formatList("'%d'", count))))
            .hasMessageContaining("invalid input syntax for type bigint: \"x\"");
      }
      for (String list : List.of(formatList("'%099d'", 50_000), "'1',".repeat(600_000) + "'1'")) {
        assertThatThrownBy(() -> TestCluster.queryRows(connection, sql.formatted(list)))
            .isInstanceOfSatisfying(
                SQLException.class,
                failure -> assertThat(failure.getSQLState()).isEqualTo("54000"));
      }
    }
  }

  private static String formatList(String element, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(index -> element.formatted(3 * index))
        .collect(Collectors.joining(", "));
  }
}
