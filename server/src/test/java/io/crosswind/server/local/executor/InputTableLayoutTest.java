package io.crosswind.server.local.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.plan.Input;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.LocalFixtures;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputTableLayoutTest {
  @TempDir static Path directory;
  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase() {
    database = LocalFixtures.startDatabase(directory);
    database.installCatalog(LocalFixtures.createCatalog(List.of()), Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  @Test
  void lookupColumnOfAWideInputIsIndexed() {
    Input input =
        LocalFixtures.createInput(
            List.of(List.of(250)), Collections.nCopies(300, "text").toArray(String[]::new));
    List<List<String>> rows =
        IntStream.range(0, 400)
            .mapToObj(
                row -> IntStream.range(0, 300).mapToObj(column -> row + "." + column).toList())
            .toList();
    String sql =
        """
        SELECT c0, c64, c250, c299, (SELECT count(*) FROM pg_class WHERE relname ~ '^input_' AND relkind = 'i')
        FROM @0 t WHERE c250 = '7.250'\
        """;

    assertThat(executeStage(sql, input, rows))
        .containsExactly(List.of("7.0", "7.64", "7.250", "7.299", "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_typeof(c0)", "\"pg_column_size\"(c0)", "c0::oid"})
  void objectReferenceDoesNotRevealItsLocalType(String expression) {
    Input input = LocalFixtures.createInput(List.of(), "regconfig");

    assertThatThrownBy(() ->
            executeStage("SELECT " + expression + " FROM @0 t", input, List.of(List.of("english"))))
        .hasMessageContaining("a node can only return");
  }

  private static List<List<String>> executeStage(String sql, Input input, List<List<String>> rows) {
    return LocalFixtures.executeStage(
        database,
        sql,
        List.of(input),
        List.of(LocalFixtures.createSpool(directory, input.types().size(), rows)),
        new CancellationToken());
  }
}
