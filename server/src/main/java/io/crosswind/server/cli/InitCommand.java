package io.crosswind.server.cli;

import com.google.common.collect.ImmutableMap;
import io.crosswind.server.catalog.CheckReport;
import io.crosswind.server.catalog.TableDiscovery;
import io.crosswind.server.cli.SourceArguments.Argument;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.ConfigFile;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.source.routing.RoutingDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
      "Writes a configuration file from source URLs, with a logical table for each readable table in any schema, except partitions and child tables.",
      "Sources with mostly the same tables become a group.",
      "The password of source or pattern NAME is read from the file NAME in --password-dir, or from the environment variable NAME_PASSWORD, in upper case, if either exists."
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

  @Option(
      names = "--password-dir",
      paramLabel = "DIR",
      description =
          "The directory of password files, relative to the configuration file (default: ${DEFAULT-VALUE}).")
  private Path passwordDirectory = Path.of("passwords");

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "The password of each source that has none of its own, relative to the configuration file.")
  private @Nullable Path passwordFile;

  @Option(names = "--insecure", description = "Use no TLS and no passwords, even beyond loopback.")
  private boolean isInsecure;

  @Parameters(
      arity = "1..*",
      paramLabel = "[NAME[@REGION]=]URL",
      description =
          "A source, as postgresql://USER@HOST[:PORT]/DATABASE, or the same with mysql://. NAME defaults to the database's name. With * in DATABASE, each matching database of the server is a source, and NAME is that of their group.")
  private List<String> sourceArguments = List.of();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(configFile)) {
      throw new ConfigException(configFile + " already exists; choose another file with --config");
    }
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("nodes", describeNodes());
    var driver = new RoutingDriver(System::getenv);
    List<String> notes = new ArrayList<>();
    List<SourceArguments.Source> sources =
        new SourceArguments(
                driver,
                new SecurityConfig(isInsecure, null, null),
                configFile,
                passwordDirectory,
                passwordFile,
                notes::add)
            .listSources(sourceArguments.stream().map(InitCommand::parseArgument).toList());
    boolean isSecured = !isInsecure && !nodeArguments.isEmpty();
    if (isInsecure) {
      document.put("security", Map.of("mode", "insecure"));
    } else if (isSecured) {
      document.put(
          "security",
          ImmutableMap.of("certificate_dir", "certificates", "users_file", "users.yaml"));
    }
    ClusterConfig config;
    document.putAll(new SectionWriter(sources, List.of(), Set.of()).describeSections());
    Files.writeString(configFile, formatYaml(document), StandardOpenOption.CREATE_NEW);
    try {
      config = ConfigLoader.loadConfig(configFile);
      TableDiscovery.Proposal proposal = TableDiscovery.proposeTables(driver, config);
      if (proposal.locale() != null) {
        document.put("postgres", Map.of("locale", proposal.locale()));
      }
      var writer = new SectionWriter(sources, proposal.tables(), proposal.undecidedNames());
      Map<String, Object> sections = writer.describeSections();
      document.keySet().removeAll(sections.keySet());
      document.putAll(sections);
      notes.addAll(writer.getNotes());
      notes.addAll(proposal.notes());
      Files.writeString(configFile, formatYaml(document));
    } catch (RuntimeException failure) {
      Files.delete(configFile);
      throw failure;
    }

    System.out.printf(
        "Wrote %s. Tables of the same name in several sources became one table.%n", configFile);
    notes.forEach(note -> System.out.println(CheckReport.removeControlCharacters(note)));
    System.out.println("Next:");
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
    options.setNonPrintableStyle(DumperOptions.NonPrintableStyle.ESCAPE);
    return ConfigFile.addMarkers(new Yaml(options).dump(document));
  }
}
