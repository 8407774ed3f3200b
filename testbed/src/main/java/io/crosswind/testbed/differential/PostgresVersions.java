package io.crosswind.testbed.differential;

import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.PostgresInstallation;
import io.crosswind.testbed.fleet.SourceSpec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which PostgreSQL builds a fleet runs. The reference always has the private PostgreSQL's. */
enum PostgresVersions {
  /** Every server has the machine's version. */
  SAME,

  /**
   * The reference, the nodes and some sources have version 18, with its own ICU and time zone data.
   * The other sources have the machine's version.
   */
  MIXED;

  /** {@code scripts/setup --tests} installs it. */
  private static final Path NEWEST_DIRECTORY =
      Path.of(System.getProperty("crosswind.home", "."), ".tools/postgresql-18/bin")
          .toAbsolutePath();

  boolean isInstalled() {
    return this == SAME || Files.isExecutable(NEWEST_DIRECTORY.resolve("initdb"));
  }

  /** Returns null for the machine's version. */
  @Nullable Path getReferenceDirectory() {
    return this == MIXED ? NEWEST_DIRECTORY : null;
  }

  /** Gives {@code source} the machine's version if {@code isOlder}, or else the reference's. */
  SourceSpec configureSource(SourceSpec source, boolean isOlder) {
    return this == MIXED && isOlder
        ? source.withBinaryDirectory(PostgresInstallation.findBinaryDirectory())
        : source;
  }

  ClusterSpec configureCluster(ClusterSpec cluster) {
    return this == MIXED
        ? cluster.withConfiguration("postgres", Map.of("bin_dir", NEWEST_DIRECTORY.toString()))
        : cluster;
  }
}
