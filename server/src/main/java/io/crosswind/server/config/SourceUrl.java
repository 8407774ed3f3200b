package io.crosswind.server.config;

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
 * A parsed {@code postgresql://USER@HOST:PORT/DATABASE?NAME=VALUE&...} URL, whose parameters are
 * libpq's.
 *
 * @param sslMode a libpq mode, or null if the URL has none
 * @param allowedAuthMethods the methods that {@code require_auth} allows, or null if the URL has
 *     none
 */
public record SourceUrl(
    String host,
    int port,
    String database,
    String user,
    @Nullable String sslMode,
    @Nullable String sslRootCert,
    String channelBinding,
    @Nullable List<String> allowedAuthMethods) {
  private static final int DEFAULT_PORT = 5432;
  private static final Pattern URL_PATTERN =
      Pattern.compile(
          "postgres(?:ql)?://(?<user>[^/?]+)@(?:\\[(?<ipv6>[0-9a-f:.]+)]|(?<host>[\\w.-]+))"
              + "(?::(?<port>\\d{1,5}))?/(?<database>[^/?]+)(?:\\?(?<parameters>.*))?",
          Pattern.CASE_INSENSITIVE);
  private static final List<String> SSL_MODES =
      List.of("disable", "prefer", "require", "verify-ca", "verify-full");
  private static final List<String> CHANNEL_BINDING_MODES = List.of("disable", "prefer", "require");
  private static final List<String> AUTH_METHODS =
      List.of("none", "password", "md5", "scram-sha-256", "gss", "sspi", "oauth");
  private static final List<String> PARAMETER_NAMES =
      List.of("sslmode", "sslrootcert", "channel_binding", "require_auth");

  /** Throws IllegalArgumentException with a message that never quotes the URL's credentials. */
  public static SourceUrl parseUrl(String text) {
    Matcher matcher = URL_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected postgresql://USER@HOST[:PORT]/DATABASE");
    }
    if (matcher.group("user").contains(":")) {
      throw new IllegalArgumentException(
          "the URL must not contain a password; use password_file or password_env");
    }
    int port =
        matcher.group("port") == null ? DEFAULT_PORT : Integer.parseInt(matcher.group("port"));
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("the port must be from 1 to 65535, got " + port);
    }
    Map<String, String> parameters = parseParameters(matcher.group("parameters"));
    String sslMode = parameters.get("sslmode");
    if (sslMode != null) {
      checkValue("sslmode", sslMode, SSL_MODES);
    }
    String channelBinding = parameters.getOrDefault("channel_binding", "prefer");
    checkValue("channel_binding", channelBinding, CHANNEL_BINDING_MODES);
    return new SourceUrl(
        Objects.requireNonNullElse(matcher.group("ipv6"), matcher.group("host")),
        port,
        decodeComponent(matcher.group("database")),
        decodeComponent(matcher.group("user")),
        sslMode,
        parameters.get("sslrootcert"),
        channelBinding,
        parseAuthMethods(parameters.getOrDefault("require_auth", "")));
  }

  /** Returns the host, port and database. */
  public String formatAddress() {
    return "%s:%d/%s".formatted(host.toLowerCase(Locale.ROOT), port, database);
  }

  public SourceUrl resolveFiles(Function<String, Path> resolver) {
    return sslRootCert == null || sslRootCert.equals("system")
        ? this
        : new SourceUrl(
            host,
            port,
            database,
            user,
            sslMode,
            resolver.apply(sslRootCert).toString(),
            channelBinding,
            allowedAuthMethods);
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

  private static Map<String, String> parseParameters(@Nullable String text) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : Splitter.on('&').omitEmptyStrings().split(text == null ? "" : text)) {
      List<String> parts = Splitter.on('=').limit(2).splitToList(pair);
      if (parts.size() < 2 || !PARAMETER_NAMES.contains(parts.getFirst())) {
        throw new IllegalArgumentException(
            "unsupported URL parameter \"%s\"; expected NAME=VALUE with one of %s"
                .formatted(parts.getFirst(), PARAMETER_NAMES));
      }
      parameters.put(parts.getFirst(), decodeComponent(parts.getLast()));
    }
    return parameters;
  }

  private static String decodeComponent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
