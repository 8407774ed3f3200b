package io.crosswind.testbed.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Layout;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Options that change a {@link ClusterSpec}. */
final class ClusterOptions {
  @Option(names = "--layout", description = "${COMPLETION-CANDIDATES}")
  private @Nullable Layout layout;

  @Option(names = "--launcher", description = "Absolute path of the bin/crosswind to run.")
  private @Nullable Path launcher;

  @Option(
      names = "--set",
      paramLabel = "KEY=YAML",
      description = "A top-level configuration key, such as 'planner={live_costs: false}'.")
  private Map<String, String> configuration = new LinkedHashMap<>();

  @Option(
      names = "--env",
      paramLabel = "NAME=VALUE",
      description = "An environment variable of the nodes, such as JAVA_OPTS=-Xmx2g.")
  private Map<String, String> environment = new LinkedHashMap<>();

  ClusterSpec applyTo(ClusterSpec original) throws JsonProcessingException {
    ClusterSpec result = layout == null ? original : original.withLayout(layout);
    result = launcher == null ? result : result.withLauncher(launcher);
    for (var entry : configuration.entrySet()) {
      result =
          result.withConfiguration(entry.getKey(), new YAMLMapper().readTree(entry.getValue()));
    }
    for (var entry : environment.entrySet()) {
      result = result.withEnvironmentVariable(entry.getKey(), entry.getValue());
    }
    return result;
  }
}
