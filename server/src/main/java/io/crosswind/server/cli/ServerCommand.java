package io.crosswind.server.cli;

import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.ConfigFile;
import io.crosswind.server.config.ConfigReloader;
import io.crosswind.server.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "server",
    description =
        "Runs one node in the foreground, and applies changes of the configuration file. SIGTERM drains and stops it.")
final class ServerCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerCommand.class);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--node",
      required = true,
      paramLabel = "ID",
      description = "This node's id in the configuration file.")
  private String nodeId = "";

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "This node's own directory, which is created if necessary.")
  private Path dataDirectory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    ConfigReloader reloader = new ConfigReloader(configOption.file, nodeId);
    if (Files.exists(dataDirectory.resolve("users-history.json"))) {
      // The node has had a users file, so this file may be cut before its security section.
      ConfigFile.readFile(configOption.file).checkSecuredStart();
    }
    try (var lock = DataDirectoryLock.acquireLock(dataDirectory, nodeId)) {
      reloader.checkForAbortedCopy(dataDirectory);
      Node node =
          Node.start(
              reloader.getConfig(), nodeId, dataDirectory.toAbsolutePath(), lock::markDirectory);
      PeriodicTask reloading =
          new PeriodicTask(
              "config-reload",
              RELOAD_INTERVAL,
              () -> reloader.pollChange().ifPresent(node::updateConfig));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node, reloading), "shutdown"));
      Thread.currentThread().join();
    }
    return 0;
  }

  private static void stopNode(Node node, PeriodicTask reloading) {
    LOGGER.info("draining");
    reloading.close();
    node.close();
    LOGGER.info("stopped");
    // The JVM would report a completed drain as death by SIGTERM, with status 143.
    Runtime.getRuntime().halt(0);
  }
}
