package io.crosswind.server.local.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresProcessTest {
  private static final Path BINARIES = PostgresInstallation.findBinaryDirectory();

  @TempDir Path directory;

  @Test
  void startsUnderLongPrivatePathAndEndsOrphan() {
    Path longPath = directory.resolve("a b'" + "x".repeat(150));
    PostgresProcess orphan = PostgresProcess.start(BINARIES, longPath, Map.of());
    PostgresProcess successor = PostgresProcess.start(BINARIES, longPath, Map.of());
    try (successor) {
      orphan.getHandle().onExit().join();
      assertThat(orphan.getSocketPath().getParent()).doesNotExist();
      assertThat(successor.getSocketPath()).exists();
    }
    successor.getHandle().onExit().join();
    assertThat(successor.getDataDirectory()).doesNotExist();
  }

  @Test
  void keepsTheServerWhosePidFileWasCopied() throws IOException {
    try (var original = PostgresProcess.start(BINARIES, directory.resolve("original"), Map.of())) {
      Files.copy(
          original.getDataDirectory().resolve("postmaster.pid"),
          Files.createDirectories(directory.resolve("copy", "data")).resolve("postmaster.pid"));

      try (var _ = PostgresProcess.start(BINARIES, directory.resolve("copy"), Map.of())) {
        assertThat(original.getSocketPath()).exists();
        assertThat(original.isAlive()).isTrue();
      }
    }
  }

  @Test
  void reportsWhyServerDidNotStart() {
    assertThatThrownBy(() -> PostgresProcess.start(BINARIES, directory, Map.of("work_mem", "x")))
        .hasMessageContaining("invalid value for parameter \"work_mem\"");
    assertThatThrownBy(() -> PostgresProcess.start(directory, directory, Map.of()))
        .hasMessageContaining("does not contain the PostgreSQL programs");
  }
}
