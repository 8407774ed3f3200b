package io.crosswind.server.cli;

import com.google.common.collect.ImmutableMap;
import io.crosswind.server.catalog.SourceChecker;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = {
      "Writes a configuration file from source URLs, with a logical table for each table in their public schemas.",
      "The password of source NAME is read from the environment variable NAME_PASSWORD, in upper case, if that is set."
    })
final class InitCommand implements Callable<Integer> {
  private static final Pattern ARGUMENT_PATTERN =
      Pattern.compile("(?:(?<name>[\\w.-]+)(?:@(?<region>[\\w.-]+))?=)?(?<value>.+)");
  private static final String DEFAULT_REGION = "default";
  private static final int SQL_PORT = 5439;
  private static final int HTTP_PORT = 8439;
  private static final int CLUSTER_PORT = 9439;
  private static final int PORT_STEP = 10;
  private static final int MAX_LINE_LENGTH = 200;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The file to create (default: ${DEFAULT-VALUE}).")
  private Path configFile = Path.of("crosswind.yaml");

  @Option(
      names = "--node",
      paramLabel = "ID[@REGION]=HOST",
      description =
          "A node; repeat for each. Turns on TLS and passwords. The default is one node, node-1, on loopback with neither.")
  private List<String> nodeArguments = List.of();

  @Option(names = "--insecure", description = "Use no TLS and no passwords, even beyond loopback.")
  private boolean isInsecure;

  @Parameters(
      arity = "1..*",
      paramLabel = "[NAME[@REGION]=]URL",
      description =
          "A source, as postgresql://USER@HOST[:PORT]/DATABASE. NAME defaults to the database's name.")
  private List<String> sourceArguments = List.of();

  private record Argument(@Nullable String name, String region, String value) {}

  @Override
  public Integer call() throws IOException {
    if (Files.exists(configFile)) {
      throw new ConfigException(configFile + " already exists; choose another file with --config");
    }
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("nodes", describeNodes());
    document.put("sources", sourceArguments.stream().map(InitCommand::describeSource).toList());
    boolean isSecured = !isInsecure && !nodeArguments.isEmpty();
    if (isInsecure) {
      document.put("security", Map.of("mode", "insecure"));
    } else if (isSecured) {
      document.put(
          "security",
          ImmutableMap.of("certificate_dir", "certificates", "users_file", "users.yaml"));
    }
    ClusterConfig config;
    Files.writeString(configFile, formatYaml(document), StandardOpenOption.CREATE_NEW);
    try {
      config = ConfigLoader.loadConfig(configFile);
      document.put("tables", describeTables(config));
      Files.writeString(configFile, formatYaml(document));
    } catch (RuntimeException failure) {
      Files.delete(configFile);
      throw failure;
    }

    System.out.printf(
        "Wrote %s. Tables of the same name in several sources became the partitions of one table.%nNext:%n",
        configFile);
    if (isSecured) {
      System.out.printf(
          "  crosswind create-certificates --config %s%n  crosswind add-user --help%n", configFile);
    }
    System.out.printf(
        "  crosswind check --config %1$s%n  crosswind server --config %1$s --node %2$s --data-dir data/%2$s%n",
        configFile, config.nodes().getFirst().id());
    return 0;
  }

  /** Nodes on one host get different ports. */
  private List<Map<String, Object>> describeNodes() {
    Map<String, Integer> nodeCountsByHost = new HashMap<>();
    List<Map<String, Object>> nodes = new ArrayList<>();
    for (String text : nodeArguments.isEmpty() ? List.of("127.0.0.1") : nodeArguments) {
      Argument node = parseArgument(text);
      int portOffset = PORT_STEP * (nodeCountsByHost.merge(node.value(), 1, Integer::sum) - 1);
      nodes.add(
          ImmutableMap.of(
              "id",
              Objects.requireNonNullElse(node.name(), "node-" + (nodes.size() + 1)),
              "region",
              node.region(),
              "host",
              node.value(),
              "sql_port",
              SQL_PORT + portOffset,
              "http_port",
              HTTP_PORT + portOffset,
              "cluster_port",
              CLUSTER_PORT + portOffset));
    }
    return nodes;
  }

  private static Map<String, Object> describeSource(String text) {
    Argument source = parseArgument(text);
    String name;
    try {
      name =
          Objects.requireNonNullElse(source.name(), SourceUrl.parseUrl(source.value()).database());
    } catch (IllegalArgumentException failure) {
      throw new ConfigException("invalid source URL: " + failure.getMessage(), failure);
    }
    Map<String, Object> entry =
        new LinkedHashMap<>(
            ImmutableMap.of("name", name, "region", source.region(), "url", source.value()));
    String passwordVariable = name.toUpperCase(Locale.ROOT).replaceAll("\\W", "_") + "_PASSWORD";
    if (System.getenv(passwordVariable) != null) {
      entry.put("password_env", passwordVariable);
    }
    return entry;
  }

  private static List<Map<String, Object>> describeTables(ClusterConfig config) {
    Map<String, List<String>> sourcesByTable = new TreeMap<>();
    new SourceChecker(new PostgresDriver(System::getenv))
        .listTables(config)
        .forEach((source, tables) ->
            tables.forEach(table ->
                sourcesByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(source)));
    List<Map<String, Object>> tables = new ArrayList<>();
    sourcesByTable.forEach((table, sources) ->
        tables.add(
            sources.size() == 1
                ? ImmutableMap.of("name", table, "source", sources.getFirst())
                : ImmutableMap.of(
                    "name",
                    table,
                    "partitions",
                    sources.stream().map(source -> Map.of("source", source)).toList())));
    return tables;
  }

  private static Argument parseArgument(String text) {
    Matcher matcher = ARGUMENT_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new ConfigException("a node or source argument must be one line and not empty");
    }
    return new Argument(
        matcher.group("name"),
        Objects.requireNonNullElse(matcher.group("region"), DEFAULT_REGION),
        matcher.group("value"));
  }

  private static String formatYaml(Map<String, Object> document) {
    DumperOptions options = new DumperOptions();
    options.setWidth(MAX_LINE_LENGTH);
    return new Yaml(options).dump(document);
  }
}
