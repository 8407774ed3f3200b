package io.crosswind.server.cli;

import com.google.common.base.Splitter;
import com.google.common.net.UrlEscapers;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the URLs that {@code init} is given into sources. A {@code *} in a URL's database stands
 * for each matching database of the server.
 *
 * @param passwordDirectory like {@code defaultPasswordFile}, relative to {@code configFile}
 */
record SourceArguments(
    SourceDriver driver,
    SecurityConfig security,
    Path configFile,
    Path passwordDirectory,
    @Nullable Path defaultPasswordFile,
    Consumer<String> noteOutput) {
  private static final Pattern WILDCARD_URL_PATTERN =
      Pattern.compile("(?<server>[^/]*//[^/]*/)[^/?]*\\*[^/?]*(?<parameters>(\\?.*)?)");

  /** {@code name} is that of the source or, for a pattern, of its group. */
  record Argument(@Nullable String name, String region, String value) {}

  /**
   * One entry of {@code sources}.
   *
   * @param password no entry, or {@code password_file} or {@code password_env}
   * @param groupName the name that the source's pattern proposes for its group; null without one
   */
  record Source(
      String name,
      String region,
      String url,
      Map<String, String> password,
      @Nullable String groupName) {}

  /** Matched databases of the same name get their region as a prefix. */
  List<Source> listSources(List<Argument> arguments) {
    List<Source> sources =
        arguments.stream().flatMap(argument -> expandArgument(argument).stream()).toList();
    Map<String, Long> nameCounts =
        sources.stream().collect(Collectors.groupingBy(Source::name, Collectors.counting()));
    return sources.stream()
        .map(source -> {
          String name =
              source.groupName() != null && nameCounts.getOrDefault(source.name(), 0L) > 1
                  ? source.region() + "_" + source.name()
                  : source.name();
          return new Source(
              name,
              source.region(),
              source.url(),
              findPassword(name).orElse(source.password()),
              source.groupName());
        })
        .toList();
  }

  private List<Source> expandArgument(Argument argument) {
    String database = parseUrl(argument.value()).database();
    Matcher wildcardUrl = WILDCARD_URL_PATTERN.matcher(argument.value());
    if (!wildcardUrl.matches()) {
      String name = Objects.requireNonNullElse(argument.name(), database);
      return List.of(
          new Source(name, argument.region(), argument.value(), getDefaultPassword(), null));
    }
    String maintenanceDatabase = parseUrl(argument.value()).protocol().getMaintenanceDatabase();
    String stem = database.replaceAll("[^\\w]+", "_").replaceAll("^_+|_+$", "");
    String groupName =
        Objects.requireNonNullElse(argument.name(), stem.isEmpty() ? "databases" : stem);
    Map<String, String> password = findPassword(groupName).orElseGet(this::getDefaultPassword);
    Function<String, String> formatUrl =
        name ->
            wildcardUrl.group("server")
                + UrlEscapers.urlFormParameterEscaper().escape(name).replace("+", "%20")
                + wildcardUrl.group("parameters");
    Pattern namePattern =
        Pattern.compile(
            Splitter.on('*')
                .splitToStream(database)
                .map(Pattern::quote)
                .collect(Collectors.joining(".*")));
    SourceUrl maintenanceUrl = parseUrl(formatUrl.apply(maintenanceDatabase));
    Predicate<String> isMatch =
        name -> namePattern.matcher(name).matches() && !name.equals(maintenanceDatabase);
    checkForbiddenDatabases(
        database,
        listDatabases(maintenanceUrl, password, SchemaReader::listForbiddenDatabases).stream()
            .filter(isMatch)
            .toList());
    List<Source> sources =
        listDatabases(maintenanceUrl, password, SchemaReader::listDatabases).stream()
            .filter(isMatch)
            .map(name ->
                new Source(
                    name.replaceAll("[^\\w.-]", "_"),
                    argument.region(),
                    formatUrl.apply(name),
                    password,
                    groupName))
            .toList();
    if (sources.isEmpty()) {
      throw new ConfigException(
          "no database that the role may connect to matches " + argument.value());
    }
    return sources;
  }

  /** A lone {@code *} also matches the databases that a hosting provider keeps for itself. */
  private void checkForbiddenDatabases(String pattern, List<String> names) {
    if (names.isEmpty()) {
      return;
    }
    if (!pattern.equals("*")) {
      throw new ConfigException(
          "the databases %s match \"%s\", but the role lacks CONNECT on them; grant it, or use patterns that exclude them"
              .formatted(names, pattern));
    }
    noteOutput.accept(
        "The databases %s are not listed, because the role lacks CONNECT on them."
            .formatted(names));
  }

  private List<String> listDatabases(
      SourceUrl url, Map<String, String> password, Function<SchemaReader, List<String>> query) {
    String passwordFile = password.get("password_file");
    var server =
        new ServerConfig(
            url.database(),
            url.database(),
            "",
            false,
            url.resolveFiles(this::resolvePath),
            password.get("password_env"),
            passwordFile == null ? null : resolvePath(passwordFile),
            null);
    try {
      return driver.inspectServer(server, security, query);
    } catch (QueryException failure) {
      throw new ConfigException(
          "cannot list the databases through %s: %s"
              .formatted(url.formatAddress(), failure.getMessage()),
          failure);
    }
  }

  private Optional<Map<String, String>> findPassword(String name) {
    String file = passwordDirectory.resolve(name).toString();
    if (Files.isRegularFile(resolvePath(file))) {
      return Optional.of(Map.of("password_file", file));
    }
    String variable = name.toUpperCase(Locale.ROOT).replaceAll("\\W", "_") + "_PASSWORD";
    return Optional.ofNullable(System.getenv(variable)).map(_ -> Map.of("password_env", variable));
  }

  private Map<String, String> getDefaultPassword() {
    return defaultPasswordFile == null
        ? Map.of()
        : Map.of("password_file", defaultPasswordFile.toString());
  }

  private Path resolvePath(String text) {
    return configFile.toAbsolutePath().resolveSibling(text);
  }

  private static SourceUrl parseUrl(String text) {
    try {
      return SourceUrl.parseUrl(text);
    } catch (IllegalArgumentException failure) {
      throw new ConfigException("invalid source URL: " + failure.getMessage(), failure);
    }
  }
}
