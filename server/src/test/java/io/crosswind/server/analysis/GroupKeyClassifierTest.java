package io.crosswind.server.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.node.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repeats a key with a parameter, as SQLAlchemy does, or a range. Others are in grouping.sql. */
class GroupKeyClassifierTest {
  @Test
  void repeatsARollupKeyThatComparesAColumnWithAParameter() throws SQLException {
    assertThat(queryLabels("CASE WHEN id > $1 THEN 'large' ELSE 'small' END"))
        .containsExactlyInAnyOrder("large", "small", "total");
  }

  @Test
  void refusesToRepeatARollupKeyWhoseParameterMayReplaceItsColumn() {
    assertThatThrownBy(() -> queryLabels("coalesce($1, id)::text"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000");
  }

  @Test
  void refusesToRepeatARollupKeyThatComparesAColumnWithARangeBound() throws SQLException {
    String key = "CASE WHEN id > %s THEN 'large' ELSE 'small' END";
    for (String bound : List.of("lower('(,5)'::int4range)", "upper('{}'::int4multirange)")) {
      assertThatThrownBy(() -> queryLabels(key.formatted(bound)))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
    assertThat(queryLabels(key.formatted("lower(upper('1'))::int")))
        .containsExactlyInAnyOrder("large", "small", "total");
  }

  private static List<String> queryLabels(String key) throws SQLException {
    // The driver sends the placeholder as $1.
    String sql =
        "SELECT coalesce(%1$s, 'total') FROM customers WHERE id >= ? GROUP BY ROLLUP (%1$s)"
            .formatted(key);
    try (Connection connection = TestCluster.getOpen().connect(0, "root");
        PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setInt(1, 1);
      return TestCluster.readRows(statement.executeQuery());
    }
  }
}
