package io.crosswind.testbed.fleet;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The Crosswind cluster to run on a fleet.
 *
 * @param launcher the {@code bin/crosswind} to run, which may belong to another checkout
 * @param extraConfiguration top-level keys added to the configuration file, such as {@code planner}
 * @param environment variables added to each node's environment, such as {@code JAVA_OPTS}
 */
public record ClusterSpec(
    Layout layout,
    List<TablePlacement> tables,
    Path launcher,
    Map<String, Object> extraConfiguration,
    Map<String, String> environment) {

  /** Uses the launcher of the checkout in the system property {@code crosswind.home}. */
  public ClusterSpec(Layout layout, List<TablePlacement> tables) {
    this(
        layout,
        tables,
        Path.of(System.getProperty("crosswind.home", "."), "bin", "crosswind"),
        Map.of(),
        Map.of());
  }

  public ClusterSpec withLayout(Layout value) {
    return new ClusterSpec(value, tables, launcher, extraConfiguration, environment);
  }

  public ClusterSpec withLauncher(Path value) {
    return new ClusterSpec(layout, tables, value, extraConfiguration, environment);
  }

  public ClusterSpec withConfiguration(String key, Object value) {
    var configuration = new LinkedHashMap<>(extraConfiguration);
    configuration.put(key, value);
    return new ClusterSpec(layout, tables, launcher, configuration, environment);
  }

  /**
   * Turns on passwords, and TLS for clients and between nodes. Of the clients, only JDBC logs in.
   */
  public ClusterSpec withSecurity() {
    return withConfiguration("security", ClusterSecurity.CONFIGURATION);
  }

  boolean isSecured() {
    return ClusterSecurity.CONFIGURATION.equals(extraConfiguration.get("security"));
  }

  public ClusterSpec withEnvironmentVariable(String name, String value) {
    var variables = new LinkedHashMap<>(environment);
    variables.put(name, value);
    return new ClusterSpec(layout, tables, launcher, extraConfiguration, variables);
  }
}
