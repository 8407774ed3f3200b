package io.crosswind.server.cli;

import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.ConfigLoader;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a user of a cluster. */
final class UserOptions {
  @Parameters(paramLabel = "NAME", description = "The user's name.")
  String name = "";

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration file.")
  private Path configFile = Path.of("");

  ClusterConfig loadConfig() {
    return ConfigLoader.loadConfig(configFile);
  }

  Path getUsersFile() {
    Path usersFile = loadConfig().security().usersFile();
    if (usersFile == null) {
      throw new ConfigException(configFile + ": security.users_file: missing key");
    }
    return usersFile;
  }

  ConfigException createUnknownUserError() {
    return new ConfigException("%s: user \"%s\" does not exist".formatted(getUsersFile(), name));
  }
}
