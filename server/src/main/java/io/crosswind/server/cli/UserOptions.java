package io.crosswind.server.cli;

import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigException;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments that name a user or group of a cluster. */
final class UserOptions {
  @Parameters(paramLabel = "NAME", description = "The name.")
  String name = "";

  @Mixin private ConfigOption configOption = new ConfigOption();

  ClusterConfig loadConfig() {
    return configOption.loadConfig();
  }

  Path getUsersFile() {
    Path usersFile = loadConfig().security().usersFile();
    if (usersFile == null) {
      throw configOption.createMissingKeyError("security.users_file");
    }
    return usersFile;
  }

  ConfigException createUnknownUserError() {
    return new ConfigException("%s: user \"%s\" does not exist".formatted(getUsersFile(), name));
  }
}
