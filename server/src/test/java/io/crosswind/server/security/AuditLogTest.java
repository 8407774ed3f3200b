package io.crosswind.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @Test
  void rotatesAtSizeLimitHoweverFastEventsArrive(@TempDir Path directory) throws IOException {
    try (var log = new AuditLog(directory.resolve("audit.log"), 100_000)) {
      for (int index = 0; index < 500; index++) {
        log.recordEvent(
            "query", new Client("ana", "sql", "127.0.0.1"), Map.of("sql", "x".repeat(1000)));
      }
    }
    long lineCount = 0;
    try (var files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        assertThat(Files.size(file)).isLessThan(102_000);
        lineCount += Files.readAllLines(file).size();
      }
    }
    assertThat(lineCount).isEqualTo(500);
  }
}
