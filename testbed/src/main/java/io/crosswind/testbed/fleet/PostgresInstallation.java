package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machine's PostgreSQL programs, and the initialized data directory that servers copy. */
public final class PostgresInstallation {
  /** PostgreSQL refuses to run as root, so root runs it as the user {@code nobody}. */
  private static final String UNPRIVILEGED_ID = "65534";

  private final Path binaryDirectory;
  private final String adminPassword = UUID.randomUUID().toString();
  private final Path rootDirectory;
  private final Path templateDirectory;

  /** Uses the machine's programs if {@code binaryDirectory} is null. */
  PostgresInstallation(Path rootDirectory, @Nullable Path binaryDirectory) {
    this.binaryDirectory = binaryDirectory != null ? binaryDirectory : findBinaryDirectory();
    this.rootDirectory = rootDirectory;
    templateDirectory = rootDirectory.resolve(".template");
    Commands.runCommand("mkdir", "-m", "700", rootDirectory.toString());
    if (Commands.isRoot()) {
      Commands.runCommand("chown", UNPRIVILEGED_ID, rootDirectory.toString());
    }
    runProgram(
        "initdb",
        "--pgdata=" + templateDirectory,
        "--username=" + PostgresServer.ADMIN_USER,
        "--encoding=UTF8",
        "--locale=C.UTF-8",
        "--locale-provider=icu",
        "--icu-locale=en-US",
        "--wal-segsize=4",
        "--auth=trust",
        "--no-sync");
    Commands.runCommand(
        buildCommand("postgres", "--single", "-F", "-D", templateDirectory.toString(), "postgres"),
        """
        ALTER ROLE %s PASSWORD '%s'
        CREATE ROLE %s LOGIN PASSWORD '%s' IN ROLE pg_read_all_data
        """
            .formatted(
                PostgresServer.ADMIN_USER,
                adminPassword,
                PostgresServer.READER_USER,
                PostgresServer.READER_PASSWORD));
    try {
      Files.writeString(
          templateDirectory.resolve("pg_hba.conf"),
          """
          local all all trust
          local replication all trust
          host all all all scram-sha-256
          host replication all all scram-sha-256
          """);
    } catch (IOException e) {
      throw new TestbedException("cannot write pg_hba.conf", e);
    }
  }

  String getAdminPassword() {
    return adminPassword;
  }

  /** Returns the directory of all data directories and Unix sockets. */
  Path getRootDirectory() {
    return rootDirectory;
  }

  void copyTemplate(Path dataDirectory) {
    Commands.runCommand("cp", "-a", templateDirectory.toString(), dataDirectory.toString());
  }

  void runProgram(String program, String... arguments) {
    Commands.runCommand(buildCommand(program, arguments), "");
  }

  List<String> buildCommand(String program, String... arguments) {
    var command = new ArrayList<String>();
    if (Commands.isRoot()) {
      command.addAll(
          List.of(
              "setpriv",
              "--reuid=" + UNPRIVILEGED_ID,
              "--regid=" + UNPRIVILEGED_ID,
              "--clear-groups"));
    }
    command.add(binaryDirectory.resolve(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  /** Returns the directory of the machine's PostgreSQL programs. */
  public static Path findBinaryDirectory() {
    Stream<Path> pathDirectories =
        Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":", -1)).map(Path::of);
    File[] debianVersions = new File("/usr/lib/postgresql").listFiles();
    Stream<Path> debianDirectories =
        Stream.ofNullable(debianVersions)
            .flatMap(Arrays::stream)
            .sorted(Comparator.reverseOrder())
            .map(version -> version.toPath().resolve("bin"));
    Path initdb =
        Stream.concat(pathDirectories, debianDirectories)
            .map(directory -> directory.resolve("initdb"))
            .filter(Files::isExecutable)
            .findFirst()
            .orElseThrow(() ->
                new TestbedException(
                    "initdb is in neither PATH nor /usr/lib/postgresql; run 'make setup'"));
    try {
      // PATH may hold links to only some of the programs.
      return initdb.toRealPath().resolveSibling("");
    } catch (IOException e) {
      throw new TestbedException("cannot resolve " + initdb, e);
    }
  }
}
