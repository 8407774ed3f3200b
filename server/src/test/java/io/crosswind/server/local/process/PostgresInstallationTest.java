package io.crosswind.server.local.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresInstallationTest {
  @Test
  void prefersTheNewestVersionThatRuns(@TempDir Path directory) throws IOException {
    List<Path> installations = new ArrayList<>();
    for (String output :
        List.of(
            "postgres (PostgreSQL) 15.2",
            "missing library",
            "postgres (PostgreSQL) 18beta1",
            "postgres (PostgreSQL) 17.0")) {
      Path installation = Files.createDirectory(directory.resolve("bin" + installations.size()));
      for (String program : List.of("initdb", "postgres")) {
        Files.writeString(installation.resolve(program), "#!/bin/sh\necho '" + output + "'\n")
            .toFile()
            .setExecutable(true);
      }
      installations.add(installation);
    }
    assertThat(PostgresInstallation.chooseNewest(installations)).isEqualTo(installations.get(2));
  }

  @Test
  void reportsTheStatusAndFreeSpaceIfInitdbCannotWriteItsError(@TempDir Path directory)
      throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    for (String program : List.of("initdb", "postgres")) {
      Files.createSymbolicLink(directory.resolve(program), Path.of("/bin/false"));
    }

    assertThatThrownBy(
            () -> PostgresProcess.start(directory, directory.resolve("server"), Map.of()))
        .hasMessageContainingAll("initdb failed with exit status", "MB free");
  }
}
