package io.crosswind.server.config;

import com.google.common.base.Enums;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and validates the configuration file. */
public final class ConfigLoader {
  private static final int DEFAULT_VOTER_COUNT = 3;
  private static final long MAX_DURATION = Integer.MAX_VALUE;
  private static final Pattern LABEL_PATTERN = Pattern.compile("\\w[\\w.-]{0,62}");
  private static final Pattern RESERVED_SCHEMA_PATTERN =
      Pattern.compile("public|crosswind|information_schema|pg_.*");

  private final Set<String> nodeIds = new HashSet<>();
  private final Set<String> addresses = new HashSet<>();
  private final Set<String> serverNames = new HashSet<>();
  private final Set<String> sourceNames = new HashSet<>();
  private final Set<String> relationNames = new HashSet<>();

  private final Map<String, YamlValue> groups = new HashMap<>();
  private final Map<String, List<String>> membersByGroup = new TreeMap<>();
  private final Map<String, String> regions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** What a source inherits from its group, and a replica from its source. */
  private record ServerDefaults(
      @Nullable String passwordEnv, @Nullable Path passwordFile, @Nullable Integer maxConnections) {
    static final ServerDefaults NONE = new ServerDefaults(null, null, null);
  }

  private ConfigLoader() {}

  /** Throws {@link ConfigException} with the file, line and key of the first problem. */
  public static ClusterConfig loadConfig(Path file) {
    return parseConfig(ConfigFile.readFile(file));
  }

  static ClusterConfig parseConfig(ConfigFile file) {
    return new ConfigLoader().parseCluster(file.root());
  }

  private ClusterConfig parseCluster(YamlValue root) {
    root.checkKeys(
        "nodes",
        "source_groups",
        "sources",
        "tables",
        "views",
        "planner",
        "limits",
        "postgres",
        "security",
        "policies");
    List<NodeConfig> nodes = parseNodes(root.getValue("nodes"));
    root.listItems("source_groups").forEach(this::parseGroup);
    List<SourceConfig> sources =
        root.getValue("sources").asList().stream().map(this::parseSource).toList();
    var tableParser = new TableParser(sourceNames, membersByGroup);
    List<TableConfig> tables = new ArrayList<>();
    List<AllTablesConfig> allTables = new ArrayList<>();
    for (YamlValue table : root.listItems("tables")) {
      if (table.findValue("all_tables").isPresent()) {
        tableParser.parseAllTables(table, allTables).ifPresent(allTables::add);
      } else {
        tables.add(tableParser.parseTable(table, this::parseRelationName));
      }
    }
    SecurityConfig security = SecurityConfig.parseSection(root, nodes);
    return new ClusterConfig(
        nodes,
        sources,
        List.copyOf(tables),
        List.copyOf(allTables),
        root.listItems("views").stream().map(this::parseView).toList(),
        parsePlanner(root),
        parseLimits(root),
        parsePostgres(root),
        security,
        PolicyConfig.parseList(
            root,
            security,
            name ->
                tables.stream().anyMatch(table -> table.name().equals(name))
                    || (!allTables.isEmpty() && !relationNames.contains(name))));
  }

  private List<NodeConfig> parseNodes(YamlValue list) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (YamlValue node : list.asList()) {
      node.checkKeys(
          "id",
          "region",
          "host",
          "listen_host",
          "sql_port",
          "http_port",
          "cluster_port",
          "voter",
          "memory_mb");
      String host = node.getValue("host").asString();
      nodes.add(
          new NodeConfig(
              addUnique(nodeIds, node.getValue("id"), parseLabel(node.getValue("id"))),
              parseRegion(node),
              host,
              node.findValue("listen_host").map(YamlValue::asString).orElse(host),
              parsePort(node.getValue("sql_port"), host),
              parsePort(node.getValue("http_port"), host),
              parsePort(node.getValue("cluster_port"), host),
              node.findValue("voter")
                  .map(YamlValue::asBoolean)
                  .orElse(nodes.size() < DEFAULT_VOTER_COUNT),
              node.findValue("memory_mb").map(value -> value.asInt(16, 1 << 24)).orElse(null)));
    }
    if (nodes.stream().noneMatch(NodeConfig::isVoter)) {
      throw list.createError("expected at least one node that is a voter");
    }
    return List.copyOf(nodes);
  }

  /** Labels that differ only in letter case are one region, with the first spelling. */
  private String parseRegion(YamlValue entry) {
    return regions.computeIfAbsent(entry.getValue("region").asString(), label -> label);
  }

  private int parsePort(YamlValue value, String host) {
    int port = value.asInt(1, 65_535);
    addUnique(addresses, value, host + ":" + port);
    return port;
  }

  /** Checks every value, also of a group whose members override it. */
  private void parseGroup(YamlValue group) {
    group.checkKeys("name", "region", "password_env", "password_file", "max_connections");
    String name = parseLabel(group.getValue("name"));
    if (groups.put(name, group) != null) {
      throw group.getValue("name").createError("\"%s\" is used twice".formatted(name));
    }
    membersByGroup.put(name, new ArrayList<>());
    group.findValue("region").ifPresent(YamlValue::asString);
    var _ = parseDefaults(group, ServerDefaults.NONE);
  }

  private SourceConfig parseSource(YamlValue source) {
    source.checkKeys(
        "name",
        "group",
        "region",
        "url",
        "password_env",
        "password_file",
        "max_connections",
        "replicas");
    // An empty value would silently leave the source out of the group's tables.
    Optional<YamlValue> groupName = source.findNonNullValue("group");
    groupName.ifPresent(name ->
        TableParser.getMembers(membersByGroup, name).add(source.getValue("name").asString()));
    Optional<YamlValue> group = groupName.map(name -> groups.get(name.asString()));
    ServerDefaults defaults =
        parseDefaults(
            source,
            group
                .map(entry -> parseDefaults(entry, ServerDefaults.NONE))
                .orElse(ServerDefaults.NONE));
    YamlValue regionOwner =
        group
            .filter(entry ->
                source.findValue("region").isEmpty() && entry.findValue("region").isPresent())
            .orElse(source);
    ServerConfig primary = parseServer(source, regionOwner, defaults, null);
    if (RESERVED_SCHEMA_PATTERN.matcher(primary.name()).matches()) {
      throw source
          .getValue("name")
          .createError("\"%s\" is a reserved schema name".formatted(primary.name()));
    }
    sourceNames.add(primary.name());
    List<ServerConfig> servers = new ArrayList<>(List.of(primary));
    for (YamlValue replica : source.listItems("replicas")) {
      replica.checkKeys(
          "name", "region", "url", "password_env", "password_file", "max_connections");
      servers.add(parseServer(replica, replica, parseDefaults(replica, defaults), primary));
      if (!servers.stream().allMatch(server -> server.url().protocol().hasStandbys())) {
        throw replica
            .getValue("url")
            .createError(
                "only a PostgreSQL source can have replicas, and they must be PostgreSQL servers");
      }
      if (!servers.getLast().url().database().equals(primary.url().database())) {
        throw replica
            .getValue("url")
            .createError(
                "a replica must name its source's database \"%s\", got \"%s\""
                    .formatted(primary.url().database(), servers.getLast().url().database()));
      }
    }
    return new SourceConfig(primary.name(), List.copyOf(servers));
  }

  private ServerConfig parseServer(
      YamlValue server,
      YamlValue regionOwner,
      ServerDefaults defaults,
      @Nullable ServerConfig primary) {
    String name =
        addUnique(serverNames, server.getValue("name"), parseLabel(server.getValue("name")));
    return new ServerConfig(
        name,
        primary == null ? name : primary.name(),
        parseRegion(regionOwner),
        primary != null,
        server
            .getValue("url")
            .parseWith(text -> SourceUrl.parseUrl(text).resolveFiles(server::resolvePath)),
        defaults.passwordEnv(),
        defaults.passwordFile(),
        defaults.maxConnections());
  }

  /** Either password key replaces both inherited ones. */
  private static ServerDefaults parseDefaults(YamlValue entry, ServerDefaults inherited) {
    Optional<YamlValue> variable = entry.findValue("password_env");
    Optional<YamlValue> file = entry.findValue("password_file");
    if (variable.isPresent() && file.isPresent()) {
      throw file.get()
          .createError("expected at most one of the keys password_env and password_file");
    }
    boolean hasPassword = variable.isPresent() || file.isPresent();
    return new ServerDefaults(
        hasPassword ? variable.map(YamlValue::asString).orElse(null) : inherited.passwordEnv(),
        hasPassword ? file.map(YamlValue::asPath).orElse(null) : inherited.passwordFile(),
        entry
            .findValue("max_connections")
            .map(value -> value.asInt(2, 10_000))
            .orElse(inherited.maxConnections()));
  }

  private ViewConfig parseView(YamlValue view) {
    view.checkKeys("name", "sql");
    return new ViewConfig(
        parseRelationName(view.getValue("name")), view.getValue("sql").asString());
  }

  private static PlannerConfig parsePlanner(YamlValue root) {
    YamlValue planner =
        root.getSection(
            "planner", "live_costs", "reoptimization", "herd_remedies", "trust_statistics");
    return new PlannerConfig(
        planner.findValue("live_costs").map(YamlValue::asBoolean).orElse(true),
        planner.findValue("reoptimization").map(YamlValue::asBoolean).orElse(true),
        planner
            .findValue("herd_remedies")
            .map(list ->
                list.asList().stream()
                    .map(ConfigLoader::parseLoadBalancingPolicy)
                    .collect(Collectors.toUnmodifiableSet()))
            .orElse(Set.of(LoadBalancingPolicy.values())),
        planner.findValue("trust_statistics").map(YamlValue::asBoolean).orElse(false));
  }

  private static LoadBalancingPolicy parseLoadBalancingPolicy(YamlValue value) {
    return Enums.getIfPresent(LoadBalancingPolicy.class, value.asString().toUpperCase(Locale.ROOT))
        .toJavaUtil()
        .orElseThrow(() ->
            value.createError(
                "expected one of %s, got \"%s\""
                    .formatted(
                        List.of(LoadBalancingPolicy.values()).toString().toLowerCase(Locale.ROOT),
                        value.asString())));
  }

  private static LimitsConfig parseLimits(YamlValue root) {
    YamlValue limits =
        root.getSection(
            "limits",
            "max_queue_ms",
            "query_timeout_ms",
            "result_retention_s",
            "max_replica_lag_ms",
            "max_result_mb",
            "max_estimate_ms",
            "drain_timeout_ms",
            "history_retention_days",
            "history_max_mb",
            "staleness_defaults",
            "groups");
    return new LimitsConfig(
        parseDuration(limits, "max_queue_ms", 0, 10_000),
        parseDuration(limits, "query_timeout_ms", 1, 3_600_000),
        parseDuration(limits, "result_retention_s", 1, 3_600),
        parseDuration(limits, "max_replica_lag_ms", 0, 10_000),
        limits
            .findValue("max_result_mb")
            .map(value -> value.asLong(1, Integer.MAX_VALUE))
            .orElse(16_384L),
        parseDuration(limits, "max_estimate_ms", 1, 0),
        parseDuration(limits, "drain_timeout_ms", 0, LimitsConfig.DEFAULT_DRAIN_TIMEOUT_MS),
        StalenessDefaults.parseDefaults(limits.listItems("staleness_defaults")),
        new HistoryLimits(
            limits
                .findValue("history_retention_days")
                .map(value -> value.asLong(0, 36_500))
                .orElse(HistoryLimits.DEFAULT.retentionDays()),
            limits
                .findValue("history_max_mb")
                .map(value -> value.asLong(1, Integer.MAX_VALUE))
                .orElse(HistoryLimits.DEFAULT.maxMb())),
        GroupLimits.parseLimits(limits.listItems("groups")));
  }

  private static long parseDuration(
      YamlValue section, String key, long minValue, long defaultValue) {
    return section
        .findValue(key)
        .map(value -> value.asLong(minValue, MAX_DURATION))
        .orElse(defaultValue);
  }

  private static PostgresConfig parsePostgres(YamlValue root) {
    YamlValue postgres = root.getSection("postgres", "bin_dir", "locale", "time_zone");
    return new PostgresConfig(
        postgres.findValue("bin_dir").map(YamlValue::asPath).orElse(null),
        postgres.findValue("locale").map(YamlValue::asString).orElse(null),
        postgres.findValue("time_zone").map(ConfigLoader::parseTimeZone).orElse("UTC"));
  }

  private static String parseTimeZone(YamlValue value) {
    String name = value.asString();
    return ZoneId.getAvailableZoneIds().stream()
        .filter(name::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(() ->
            value.createError(
                "expected an IANA time zone such as Europe/London, got \"%s\"".formatted(name)));
  }

  private String parseRelationName(YamlValue value) {
    return addUnique(relationNames, value, TableParser.parseIdentifier(value));
  }

  /** Labels become file names and schema names. */
  private static String parseLabel(YamlValue value) {
    if (!LABEL_PATTERN.matcher(value.asString()).matches()) {
      throw value.createError(
          "expected at most 63 ASCII letters, digits, '_', '-' or '.', got \"%s\""
              .formatted(value.asString()));
    }
    return value.asString();
  }

  static String addUnique(Set<String> usedNames, YamlValue location, String name) {
    if (!usedNames.add(name)) {
      throw location.createError("\"%s\" is used twice".formatted(name));
    }
    return name;
  }
}
