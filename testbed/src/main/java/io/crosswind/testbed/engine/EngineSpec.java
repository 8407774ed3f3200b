package io.crosswind.testbed.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** An engine to start, written as {@code KIND[:KEY=VALUE]...}; {@link #SYNTAX} lists the forms. */
public record EngineSpec(String kind, Map<String, String> options) {
  public static final String SYNTAX =
      "regional, near_quorum, central or single_node, each with optional :home=CHECKOUT, :secure=true, :oracle=true, :live_costs=false and"
          + " :reoptimization=false; trino:home=DIRECTORY with optional catalog properties as :KEY=VALUE; postgres_fdw. Each accepts :name=LABEL";

  private static final Set<String> CROSSWIND_KEYS =
      Set.of("name", "home", "live_costs", "reoptimization", "secure", "oracle");
  private static final Map<String, Set<String>> KEYS_BY_KIND =
      Map.of(
          "regional", CROSSWIND_KEYS,
          "near_quorum", CROSSWIND_KEYS,
          "central", CROSSWIND_KEYS,
          "single_node", CROSSWIND_KEYS,
          "postgres_fdw", Set.of("name"));

  public static EngineSpec parseText(String text) {
    List<String> parts = Splitter.on(':').limit(2).splitToList(text);
    String kind = parts.getFirst();
    Map<String, String> options =
        parts.size() == 1
            ? Map.of()
            : Splitter.on(':').withKeyValueSeparator('=').split(parts.getLast());
    Set<String> keys = KEYS_BY_KIND.get(kind);
    checkArgument(
        kind.equals("trino")
            ? options.containsKey("home")
            : keys != null && keys.containsAll(options.keySet()),
        "invalid engine '%s'; expected %s",
        text,
        SYNTAX);
    return new EngineSpec(kind, options);
  }

  /** Returns the {@code name} option, or else the kind followed by each planner switch. */
  public String getLabel() {
    var label =
        new StringBuilder(kind)
            .append(isSecure() ? "-secure" : "")
            .append(isOracle() ? "-oracle" : "");
    getPlannerSwitches().forEach((key, value) -> label.append('-').append(key + "=" + value));
    return options.getOrDefault("name", label.toString());
  }

  public Engine startEngine(Deployment deployment) throws IOException, SQLException {
    return switch (kind) {
      case "trino" ->
          TrinoEngine.start(
              deployment,
              Path.of(Objects.requireNonNull(options.get("home"))),
              Maps.filterKeys(options, key -> !key.equals("home") && !key.equals("name")));
      case "postgres_fdw" -> PostgresFdwEngine.start(deployment);
      default -> {
        var cluster = deployment.createClusterSpec(Layout.valueOf(kind.toUpperCase(Locale.ROOT)));
        String home = options.get("home");
        if (home != null) {
          cluster = cluster.withLauncher(Path.of(home, "bin", "crosswind"));
        }
        if (isSecure()) {
          cluster = cluster.withSecurity();
        }
        if (!getPlannerSwitches().isEmpty()) {
          cluster = cluster.withConfiguration("planner", getPlannerSwitches());
        }
        yield new CrosswindEngine(deployment.fleet(), cluster);
      }
    };
  }

  /** Returns whether each query is told the true conditions, and has been run before. */
  public boolean isOracle() {
    return findSwitch("oracle").orElse(false);
  }

  private boolean isSecure() {
    return findSwitch("secure").orElse(false);
  }

  private Optional<Boolean> findSwitch(String key) {
    String value = options.get(key);
    checkArgument(
        value == null || value.matches("true|false"),
        "%s must be true or false, got %s",
        key,
        value);
    return Optional.ofNullable(value).map(Boolean::valueOf);
  }

  private Map<String, Boolean> getPlannerSwitches() {
    var switches = new TreeMap<String, Boolean>();
    for (String key : List.of("live_costs", "reoptimization")) {
      findSwitch(key).ifPresent(value -> switches.put(key, value));
    }
    return switches;
  }
}
