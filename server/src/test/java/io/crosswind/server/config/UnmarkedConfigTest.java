package io.crosswind.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnmarkedConfigTest {
  @Test
  @ExpectedToFail(
      value =
          "without the BEGIN and END lines, a prefix that ends with a line break is a valid file",
      withExceptions = AssertionError.class)
  void appliesNoTruncatedViewThatWasAppended(@TempDir Path directory) throws IOException {
    TestConfigs.createConfig(directory, 1, "sources: []\n");
    Path file = directory.resolve("crosswind.yaml");
    var reloader = new ConfigReloader(file, "n0");
    String views =
        "views:\n- name: eu_orders\n  sql: |\n    SELECT id FROM orders\n    WHERE region = 'eu'\n";
    Files.writeString(
        file, views.substring(0, views.indexOf("    WHERE")), StandardOpenOption.APPEND);
    assertThat(reloader.pollChange().or(reloader::pollChange)).isEmpty();
  }
}
