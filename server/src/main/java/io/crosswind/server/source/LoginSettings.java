package io.crosswind.server.source;

import com.google.common.net.InetAddresses;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The password and the TLS mode of a login at any kind of server. */
public final class LoginSettings {
  private static final int MAX_PASSWORD_FILE_BYTE_COUNT = 1 << 16;

  private LoginSettings() {}

  /** Returns the {@code sslmode} for the first host of {@code url}. Throws if it is unsafe. */
  public static String chooseSslMode(SourceUrl url, SecurityConfig security) {
    String mode = url.sslMode();
    if (mode == null) {
      String host = url.hosts().getFirst().name();
      boolean isLoopback =
          host.equalsIgnoreCase("localhost")
              || (InetAddresses.isInetAddress(host)
                  && InetAddresses.forString(host).isLoopbackAddress());
      return (security.isInsecure() || isLoopback) && url.sslRootCert() == null
          ? "prefer"
          : "verify-full";
    }
    if ("system".equals(url.sslRootCert()) && !mode.equals("verify-full")) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "sslrootcert=system requires sslmode=verify-full, got " + mode);
    }
    // Without a host name check, the JDK's trust store would accept any public certificate.
    if (url.sslRootCert() == null && mode.equals("verify-ca")) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "sslmode=verify-ca requires sslrootcert=FILE; name the server's certificate authority, or"
              + " use sslmode=verify-full");
    }
    return mode;
  }

  /** {@code environment} returns the value of a {@code password_env} variable. */
  public static @Nullable String readPassword(
      ServerConfig server, Function<String, @Nullable String> environment) {
    if (server.passwordFile() != null) {
      return readPasswordFile(server.passwordFile());
    }
    String variable = server.passwordEnv();
    if (variable == null) {
      return null;
    }
    String password = environment.apply(variable);
    if (password == null) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "the environment variable %s (password_env) is not set".formatted(variable));
    }
    // Java decodes the environment in the locale's encoding, and replaces what is invalid in it.
    if (password.indexOf('\uFFFD') >= 0) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "the environment variable %s (password_env) is not valid in the locale's encoding, %s; set LC_ALL=C.UTF-8, or use password_file"
              .formatted(variable, System.getProperty("native.encoding")));
    }
    return password;
  }

  /** Reads the file for each connection, so that a new password needs no restart. */
  private static String readPasswordFile(Path file) {
    List<String> lines;
    try (InputStream input = Files.newInputStream(file)) {
      String text =
          new String(input.readNBytes(MAX_PASSWORD_FILE_BYTE_COUNT), StandardCharsets.UTF_8);
      lines = text.replace("\uFEFF", "").lines().filter(line -> !line.isBlank()).toList();
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "cannot read password_file %s: %s".formatted(file, failure.getClass().getSimpleName()));
    }
    if (lines.size() != 1 || lines.getFirst().indexOf('\0') >= 0) {
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "password_file %s must have exactly one line of UTF-8 text".formatted(file));
    }
    return lines.getFirst();
  }
}
