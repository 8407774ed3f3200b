package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ServerEnvironment;
import io.crosswind.server.source.SourceSchema;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowsLocaleTest {
  @ParameterizedTest
  @CsvSource({
    "English_United States.1252, C",
    "German_Germany.utf8, C",
    "en-US, C",
    "en_US.UTF-8, en_US.UTF-8",
    "sr_RS@latin, sr_RS@latin",
    "C.UTF-8, C.UTF-8",
    "POSIX, POSIX"
  })
  void onlyALocaleThatANodeCanHaveBecomesTheDefault(String sourceName, String expectedName) {
    var schema =
        new SourceSchema(
            15,
            "UTF8",
            new DatabaseLocale(sourceName, sourceName, null),
            List.of(),
            List.of(),
            List.of(),
            ServerEnvironment.UNKNOWN,
            true,
            List.of(),
            List.of(),
            List.of(),
            List.of());

    assertThat(Locales.chooseLocale(null, List.of(schema)).collate()).isEqualTo(expectedName);
  }
}
