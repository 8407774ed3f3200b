package io.crosswind.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryLockTest {
  private static final String CURRENT_CONTENT = "east-1/Crosswind-0.5.0-or-later\n";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "east-1\n",
        "east-1 of Crosswind 0.4.0 or later\n",
        "east-1/Cro",
        CURRENT_CONTENT
      })
  void marksTheDirectorySoThatEarlierReleasesRefuseIt(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("node-id"), content);

    try (var lock = DataDirectoryLock.acquireLock(directory, "east-1")) {
      lock.markDirectory();
    }

    assertThat(Files.readString(file)).isEqualTo(CURRENT_CONTENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"east-1\n", CURRENT_CONTENT})
  void refusesTheDirectoryOfAnotherNode(String content) throws IOException {
    Path file = Files.writeString(directory.resolve("node-id"), content);

    assertThatThrownBy(() -> DataDirectoryLock.acquireLock(directory, "east"))
        .hasMessageEndingWith("belongs to node east-1, not to node east");
    assertThat(Files.readString(file)).isEqualTo(content);
  }
}
