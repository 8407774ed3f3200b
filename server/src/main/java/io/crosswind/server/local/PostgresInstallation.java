package io.crosswind.server.local;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Locates PostgreSQL's server programs. */
public final class PostgresInstallation {
  private static final int MIN_MAJOR_VERSION = 15;
  private static final int MAX_MAJOR_VERSION = 30;

  private PostgresInstallation() {}

  /** Returns the newest Debian or Red Hat installation, or else the first one on the PATH. */
  public static Path findBinaryDirectory() {
    List<String> candidates = new ArrayList<>();
    for (int version = MAX_MAJOR_VERSION; version >= MIN_MAJOR_VERSION; version--) {
      candidates.add("/usr/lib/postgresql/%d/bin".formatted(version));
      candidates.add("/usr/pgsql-%d/bin".formatted(version));
    }
    Splitter.on(':').split(System.getenv().getOrDefault("PATH", "")).forEach(candidates::add);
    return candidates.stream()
        .map(Path::of)
        .filter(PostgresInstallation::hasServerPrograms)
        .findFirst()
        .orElseThrow(() ->
            new IllegalStateException(
                ("PostgreSQL %d or later is required, but initdb and postgres are not in"
                        + " /usr/lib/postgresql/VERSION/bin, /usr/pgsql-VERSION/bin or PATH")
                    .formatted(MIN_MAJOR_VERSION)));
  }

  static boolean hasServerPrograms(Path directory) {
    return Files.isExecutable(directory.resolve("initdb"))
        && Files.isExecutable(directory.resolve("postgres"));
  }
}
