package io.crosswind.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the configuration file of a running node. Used by one thread at a time. */
public final class ConfigReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigReloader.class);

  /** The settings that a running node cannot change. */
  private record StartupSettings(
      String region,
      String listenHost,
      List<Integer> ports,
      @Nullable Integer memoryMb,
      PostgresConfig postgres,
      SecurityConfig security) {}

  private final Path file;
  private final String nodeId;
  private final OverwriteDetector overwriteDetector = new OverwriteDetector();
  private ClusterConfig config;
  private String seenStamp;
  private String loadedStamp;
  private @Nullable String loggedError;

  /** Loads the file, and throws {@link ConfigException} unless it lists {@code nodeId}. */
  public ConfigReloader(Path file, String nodeId) {
    this.file = file;
    this.nodeId = nodeId;
    ConfigFile.awaitWriter(file);
    seenStamp = readStamp(file);
    loadedStamp = seenStamp;
    ConfigFile contents = readFile();
    config = parseConfig(contents, nodeId);
    if (config.security().usersFile() != null) {
      contents.checkSecuredStart();
    }
    contents.findMarkerProblem().ifPresent(problem -> LOGGER.warn("{}", problem));
  }

  /**
   * Throws {@link ConfigException} if an aborted copy may have overwritten a part of the file that
   * the previous process in {@code dataDirectory} read. Precedes {@link #pollChange}.
   */
  public void checkForAbortedCopy(Path dataDirectory) {
    overwriteDetector.checkFirstText(file, dataDirectory.resolve("config-fingerprint.json"));
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /**
   * Returns the new configuration once a changed file has stayed the same between two calls. An
   * unusable or incomplete file is logged and changes nothing. It is read again at each call,
   * because making it readable does not change its stamp.
   */
  public Optional<ClusterConfig> pollChange() {
    String previousStamp = seenStamp;
    seenStamp = readStamp(file);
    if (!seenStamp.equals(previousStamp) || seenStamp.equals(loadedStamp)) {
      return Optional.empty();
    }
    try {
      ConfigFile newFile = readFile();
      ClusterConfig newConfig = parseConfig(newFile, nodeId);
      if (!newConfig.equals(config)) {
        newFile.checkChange();
        overwriteDetector.checkLastText(file);
      }
      if (!getStartupSettings(newConfig).equals(getStartupSettings(config))) {
        throw new ConfigException(
            file
                + ": postgres, security, and this node's region, listen_host, ports and memory_mb change only with a restart");
      }
      if (!readStamp(file).equals(seenStamp)) {
        return Optional.empty();
      }
      loadedStamp = seenStamp;
      if (newConfig.equals(config)) {
        return Optional.empty();
      }
      LOGGER.info("applying the changed configuration file {}", file);
      config = newConfig;
      return Optional.of(newConfig);
    } catch (ConfigException failure) {
      String error = seenStamp + failure.getMessage();
      if (!error.equals(loggedError)) {
        loggedError = error;
        LOGGER.error("keeping the previous configuration: {}", failure.getMessage());
      }
      return Optional.empty();
    }
  }

  private ConfigFile readFile() {
    String text = YamlValue.readText(file);
    overwriteDetector.recordText(file, text);
    return ConfigFile.parseText(file, text);
  }

  private StartupSettings getStartupSettings(ClusterConfig source) {
    NodeConfig node = source.getNode(nodeId);
    return new StartupSettings(
        node.region(),
        node.listenHost(),
        List.of(node.sqlPort(), node.httpPort(), node.clusterPort()),
        node.memoryMb(),
        source.postgres(),
        source.security());
  }

  private static ClusterConfig parseConfig(ConfigFile file, String nodeId) {
    ClusterConfig config = ConfigLoader.parseConfig(file);
    if (config.findNode(nodeId).isEmpty()) {
      throw new ConfigException(
          "%s: nodes: no node has the id \"%s\"; the ids are %s"
              .formatted(
                  file.path(), nodeId, config.nodes().stream().map(NodeConfig::id).toList()));
    }
    return config;
  }

  private static String readStamp(Path file) {
    try {
      return new TreeMap<>(Files.readAttributes(file, "size,lastModifiedTime,fileKey")).toString();
    } catch (IOException failure) {
      return failure.toString();
    }
  }
}
