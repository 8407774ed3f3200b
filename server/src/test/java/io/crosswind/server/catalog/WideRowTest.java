package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins of tables that together have more columns than one PostgreSQL statement may return. */
class WideRowTest {
  private static final int COLUMN_COUNT = 850;

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE other");
    server.executeScript(
        "postgres",
        formatTable("survey", 1) + formatTable("features", 3) + formatTable("extras", 2));
    server.executeScript("other", formatTable("features", 3));
    node =
        new TestNode(
            directory.resolve("node"),
            server,
            List.of("postgres", "other"),
            "tables: [{name: survey, source: postgres}, {name: extras, source: postgres}, {name: features, source: other}]\n");
    node.awaitTable("survey");
    node.awaitTable("features");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT concat(to_jsonb(s), to_jsonb(f)) FROM survey s JOIN features f USING (id) ORDER BY id",
        "SELECT concat(to_json(s), to_json(e)) FROM survey s JOIN extras e USING (id) ORDER BY id DESC LIMIT 2",
        "SELECT concat(s, '/', f, f IS NULL) FROM survey s FULL JOIN features f USING (id) ORDER BY id",
        "SELECT concat(s, ROW(f.*)::features) FROM survey s LEFT JOIN features f USING (id) ORDER BY id",
        "SELECT concat(json_agg(s ORDER BY id), json_agg(f ORDER BY id)) FROM survey s JOIN features f USING (id)",
        "SELECT concat(s, f, e) FROM survey s JOIN features f USING (id) JOIN extras e USING (id) WHERE s::text = f::text ORDER BY id"
      })
  void returnsWholeRows(String sql) {
    try (PostgresConnection reference = server.openConnection("postgres")) {
      List<CommandResult.Row> rows = reference.execute(sql).getRows();
      assertThat(rows).isNotEmpty();
      assertThat(node.query(sql))
          .isEqualTo(rows.stream().map(row -> row.getString(0)).collect(Collectors.joining("; ")));
    }
  }

  private static String formatTable(String name, int firstId) {
    String columns =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(index -> "%s_%d int DEFAULT %2$d".formatted(name, index))
            .collect(Collectors.joining(", "));
    return """
    CREATE TABLE %1$s (id int PRIMARY KEY, %1$s_note text DEFAULT 'a, "b"', %1$s_ratio float8 DEFAULT 0.1, %1$s_null date, %2$s);
    INSERT INTO %1$s (id) SELECT generate_series(%3$d, %3$d + 3);
    """
        .formatted(name, columns, firstId);
  }
}
