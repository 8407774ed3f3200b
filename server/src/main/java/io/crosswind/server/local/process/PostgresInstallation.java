package io.crosswind.server.local.process;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Locates PostgreSQL's server programs. */
public final class PostgresInstallation {
  private static final int MIN_MAJOR_VERSION = 15;
  private static final int MAX_MAJOR_VERSION = 30;
  private static final Pattern VERSION_PATTERN = Pattern.compile("\\(PostgreSQL\\) (\\d+)");

  private PostgresInstallation() {}

  /** Returns the newest installation in Debian's or Red Hat's directories or on the PATH. */
  public static Path findBinaryDirectory() {
    List<String> candidates = new ArrayList<>();
    for (int version = MAX_MAJOR_VERSION; version >= MIN_MAJOR_VERSION; version--) {
      candidates.add("/usr/lib/postgresql/%d/bin".formatted(version));
      candidates.add("/usr/pgsql-%d/bin".formatted(version));
    }
    Splitter.on(':')
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault("PATH", ""))
        .forEach(candidates::add);
    return chooseNewest(Lists.transform(candidates, Path::of));
  }

  /** Returns the first of the directories that have the highest major version. */
  static Path chooseNewest(List<Path> directories) {
    return directories.stream()
        .filter(PostgresInstallation::hasServerPrograms)
        .map(directory -> Map.entry(directory, readMajorVersion(directory)))
        .filter(installation -> installation.getValue() >= MIN_MAJOR_VERSION)
        .reduce((first, second) -> second.getValue() > first.getValue() ? second : first)
        .map(Map.Entry::getKey)
        .orElseThrow(() ->
            new IllegalStateException(
                ("PostgreSQL %d or later is required, but its initdb and postgres are not in"
                        + " /usr/lib/postgresql/VERSION/bin, /usr/pgsql-VERSION/bin or PATH")
                    .formatted(MIN_MAJOR_VERSION)));
  }

  static boolean hasServerPrograms(Path directory) {
    return Files.isExecutable(directory.resolve("initdb"))
        && Files.isExecutable(directory.resolve("postgres"));
  }

  /** Returns 0 if the program does not run. */
  private static int readMajorVersion(Path directory) {
    var command = new ProcessBuilder(directory.resolve("postgres").toString(), "--version");
    try (InputStream output = command.redirectErrorStream(true).start().getInputStream()) {
      Matcher version =
          VERSION_PATTERN.matcher(new String(output.readAllBytes(), StandardCharsets.UTF_8));
      return version.find() ? Integer.parseInt(version.group(1)) : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
