package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.TestbedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A server program that speaks MySQL's protocol. {@code scripts/setup --tests} installs them. */
public enum MySqlProduct {
  MYSQL,
  MARIADB;

  public static List<MySqlProduct> listInstalled() {
    return Stream.of(values()).filter(product -> product.findServerProgram().isPresent()).toList();
  }

  Path getServerProgram() {
    return findServerProgram()
        .orElseThrow(
            () -> new TestbedException(this + " is not installed; run 'scripts/setup --tests'"));
  }

  /** MariaDB also installs the name {@code mysqld}, as a link. */
  private Optional<Path> findServerProgram() {
    String tools =
        Path.of(System.getProperty("crosswind.home", "."), ".tools/mysql/bin")
            .toAbsolutePath()
            .toString();
    return Stream.concat(
            Stream.of(tools, "/usr/sbin"),
            Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":", -1)))
        .map(directory -> Path.of(directory, this == MYSQL ? "mysqld" : "mariadbd"))
        .filter(program ->
            Files.isExecutable(program)
                && (this == MARIADB || !Files.exists(program.resolveSibling("mariadbd"))))
        .findFirst();
  }
}
