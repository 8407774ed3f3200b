package io.crosswind.server.config;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A parsed {@code postgresql://USER@HOST:PORT,.../DATABASE?NAME=VALUE&...} URL, whose parameters
 * are libpq's, or a {@code mysql://} URL with one host and the parameters for TLS.
 *
 * @param sslMode a libpq mode, or null if the URL has none
 * @param allowedAuthMethods the methods that {@code require_auth} allows, or null if the URL has
 *     none
 * @param targetSessionAttrs a libpq value, or null if the URL has none
 * @param sslCert with {@code sslKey}, the PEM files of a client certificate
 */
public record SourceUrl(
    List<Host> hosts,
    String database,
    String user,
    @Nullable String sslMode,
    @Nullable String sslRootCert,
    String channelBinding,
    @Nullable List<String> allowedAuthMethods,
    @Nullable String targetSessionAttrs,
    @Nullable String sslCert,
    @Nullable String sslKey,
    Protocol protocol) {
  private static final int MAX_HOST_COUNT = 16;
  private static final String SYNTAX_ERROR =
      "expected postgresql://USER@HOST[:PORT][,HOST[:PORT]...]/DATABASE or mysql://USER@HOST[:PORT]/DATABASE";
  private static final Pattern URL_PATTERN =
      Pattern.compile(
          "(?:postgres(?:ql)?|(?<mysql>mysql))://(?<user>[^/?]+)@(?<hosts>[^/?@]+)/(?<database>[^/?]+)(?:\\?(?<parameters>.*))?",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern HOST_PATTERN =
      Pattern.compile(
          "(?:\\[(?<ipv6>[0-9a-f:.]+)]|(?<host>[\\w.-]+))(?::(?<port>\\d{1,5}))?",
          Pattern.CASE_INSENSITIVE);
  private static final List<String> SESSION_ATTRIBUTES =
      List.of("any", "read-write", "read-only", "primary", "standby", "prefer-standby");
  private static final List<String> SSL_MODES =
      List.of("disable", "prefer", "require", "verify-ca", "verify-full");
  private static final List<String> CHANNEL_BINDING_MODES = List.of("disable", "prefer", "require");
  private static final List<String> AUTH_METHODS =
      List.of("none", "password", "md5", "scram-sha-256", "gss", "sspi", "oauth");
  private static final List<String> TLS_PARAMETER_NAMES = List.of("sslmode", "sslrootcert");
  private static final List<String> PARAMETER_NAMES =
      List.of(
          "sslmode",
          "sslrootcert",
          "sslcert",
          "sslkey",
          "channel_binding",
          "require_auth",
          "target_session_attrs");

  /** The scheme of a URL. */
  public enum Protocol {
    POSTGRESQL(5432, "postgres", true),
    MYSQL(3306, "information_schema", false);

    private final int defaultPort;
    private final String maintenanceDatabase;
    private final boolean hasStandbys;

    Protocol(int defaultPort, String maintenanceDatabase, boolean hasStandbys) {
      this.defaultPort = defaultPort;
      this.maintenanceDatabase = maintenanceDatabase;
      this.hasStandbys = hasStandbys;
    }

    /** Returns the database that every server has, for a login that lists the others. */
    public String getMaintenanceDatabase() {
      return maintenanceDatabase;
    }

    /** Returns whether a source may have several hosts, replicas and a standby gateway. */
    public boolean hasStandbys() {
      return hasStandbys;
    }
  }

  /** One entry of the host list. */
  public record Host(String name, int port) {
    @Override
    public String toString() {
      return name.toLowerCase(Locale.ROOT) + ":" + port;
    }
  }

  /** Throws IllegalArgumentException with a message that never quotes the URL's credentials. */
  public static SourceUrl parseUrl(String text) {
    Matcher matcher = URL_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(SYNTAX_ERROR);
    }
    if (matcher.group("user").contains(":")) {
      throw new IllegalArgumentException(
          "the URL must not contain a password; use password_file or password_env");
    }
    Protocol protocol = matcher.group("mysql") == null ? Protocol.POSTGRESQL : Protocol.MYSQL;
    List<Host> hosts =
        Splitter.on(',')
            .trimResults()
            .splitToStream(matcher.group("hosts"))
            .map(host -> parseHost(host, protocol.defaultPort))
            .distinct()
            .toList();
    int maxHostCount = protocol.hasStandbys ? MAX_HOST_COUNT : 1;
    if (hosts.size() > maxHostCount) {
      throw new IllegalArgumentException(
          "a URL may have at most %s, got %d"
              .formatted(maxHostCount == 1 ? "1 host" : maxHostCount + " hosts", hosts.size()));
    }
    Map<String, String> parameters =
        parseParameters(
            matcher.group("parameters"),
            protocol == Protocol.MYSQL ? TLS_PARAMETER_NAMES : PARAMETER_NAMES);
    String sslMode = parameters.get("sslmode");
    if (sslMode != null) {
      checkValue("sslmode", sslMode, SSL_MODES);
    }
    String channelBinding = parameters.getOrDefault("channel_binding", "prefer");
    checkValue("channel_binding", channelBinding, CHANNEL_BINDING_MODES);
    String targetSessionAttrs = parameters.get("target_session_attrs");
    if (targetSessionAttrs != null) {
      checkValue("target_session_attrs", targetSessionAttrs, SESSION_ATTRIBUTES);
    }
    if (parameters.containsKey("sslcert") != parameters.containsKey("sslkey")) {
      throw new IllegalArgumentException("a client certificate needs both sslcert and sslkey");
    }
    return new SourceUrl(
        hosts,
        decodeComponent(matcher.group("database")),
        decodeComponent(matcher.group("user")),
        sslMode,
        parameters.get("sslrootcert"),
        channelBinding,
        parseAuthMethods(parameters.getOrDefault("require_auth", "")),
        targetSessionAttrs,
        parameters.get("sslcert"),
        parameters.get("sslkey"),
        protocol);
  }

  public String formatHosts() {
    return Joiner.on(',').join(hosts);
  }

  /** Returns the hosts, ports and database. */
  public String formatAddress() {
    return formatHosts() + "/" + database;
  }

  /** Returns this URL with {@code host} as its only one. */
  public SourceUrl withHost(Host host) {
    return new SourceUrl(
        List.of(host),
        database,
        user,
        sslMode,
        sslRootCert,
        channelBinding,
        allowedAuthMethods,
        targetSessionAttrs,
        sslCert,
        sslKey,
        protocol);
  }

  /** Returns this URL with the paths that {@code resolver} gives for its files. */
  public SourceUrl resolveFiles(Function<String, Path> resolver) {
    return new SourceUrl(
        hosts,
        database,
        user,
        sslMode,
        sslRootCert == null || sslRootCert.equals("system")
            ? sslRootCert
            : resolver.apply(sslRootCert).toString(),
        channelBinding,
        allowedAuthMethods,
        targetSessionAttrs,
        sslCert == null ? null : resolver.apply(sslCert).toString(),
        sslKey == null ? null : resolver.apply(sslKey).toString(),
        protocol);
  }

  private static Host parseHost(String text, int defaultPort) {
    Matcher matcher = HOST_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(SYNTAX_ERROR);
    }
    int port =
        matcher.group("port") == null ? defaultPort : Integer.parseInt(matcher.group("port"));
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("the port must be from 1 to 65535, got " + port);
    }
    return new Host(Objects.requireNonNullElse(matcher.group("ipv6"), matcher.group("host")), port);
  }

  private static void checkValue(String name, String value, List<String> allowedValues) {
    if (!allowedValues.contains(value)) {
      throw new IllegalArgumentException(
          "%s must be one of %s, got \"%s\"".formatted(name, allowedValues, value));
    }
  }

  /** {@code text} lists the allowed methods, or the excluded ones with a {@code !} before each. */
  private static @Nullable List<String> parseAuthMethods(String text) {
    if (text.isEmpty()) {
      return null;
    }
    boolean isNegated = text.startsWith("!");
    List<String> listedMethods = new ArrayList<>();
    for (String entry : Splitter.on(',').split(text)) {
      if (entry.startsWith("!") != isNegated) {
        throw new IllegalArgumentException(
            "require_auth must negate all of its methods or none, got \"%s\"".formatted(text));
      }
      listedMethods.add(entry.substring(isNegated ? 1 : 0));
      checkValue("each method of require_auth", listedMethods.getLast(), AUTH_METHODS);
    }
    return AUTH_METHODS.stream()
        .filter(method -> listedMethods.contains(method) != isNegated)
        .toList();
  }

  private static Map<String, String> parseParameters(@Nullable String text, List<String> names) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : Splitter.on('&').omitEmptyStrings().split(text == null ? "" : text)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(pair);
      if (parts.size() < 2 || !names.contains(parts.getFirst())) {
        throw new IllegalArgumentException(
            "unsupported URL parameter \"%s\"; expected NAME=VALUE with one of %s"
                .formatted(parts.getFirst(), names));
      }
      parameters.put(parts.getFirst(), decodeComponent(parts.getLast()));
    }
    return parameters;
  }

  private static String decodeComponent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
