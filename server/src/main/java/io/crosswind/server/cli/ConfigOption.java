package io.crosswind.server.cli;

import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.ConfigLoader;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names an existing configuration file. */
final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration file.")
  Path file = Path.of("");

  ClusterConfig loadConfig() {
    return ConfigLoader.loadConfig(file);
  }

  ConfigException createMissingKeyError(String key) {
    return new ConfigException("%s: %s: missing key".formatted(file, key));
  }
}
