package io.crosswind.server.local.querytree;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.LocalFixtures;
import io.crosswind.server.query.AnalyzedQuery;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreeSizeLimitTest {
  @Test
  void loadsTreeOnlyWithinLimitWhateverLengthOfText(@TempDir Path directory) {
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      database.installCatalog(LocalFixtures.createCatalog(List.of()), Map.of());
      // BETWEEN copies its operand, so each level doubles the tree.
      String shortSql = "SELECT " + "(".repeat(10) + "true" + " BETWEEN false AND true)".repeat(10);
      Function<String, Optional<AnalyzedQuery>> analyze =
          sql ->
              TreeSizeLimit.tryRunWithin(
                  100_000,
                  () -> database.analyzeQuery(sql, List.of(), LocalFixtures.SETTINGS, "ann"));
      assertThat(analyze.apply("SELECT 1 -- " + "x".repeat(200_000))).isPresent();
      assertThat(analyze.apply(shortSql)).isEmpty();
      assertThat(
              database.analyzeQuery(shortSql, List.of(), LocalFixtures.SETTINGS, "ann").columns())
          .hasSize(1);
    }
  }
}
