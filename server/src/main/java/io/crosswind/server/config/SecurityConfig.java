package io.crosswind.server.config;

import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Authentication and encryption. Both paths are null under {@code mode: insecure}. Otherwise both
 * are set, unless every node listens on loopback only.
 *
 * @param certificateDirectory holds ca.crt, and NODE.crt and NODE.key (PEM, PKCS #8) of this node;
 *     null for no TLS
 * @param usersFile holds the users and their grants; null for no authentication
 * @param serviceAccounts the users of {@code usersFile} that may use SET ROLE
 */
public record SecurityConfig(
    boolean isInsecure,
    @Nullable Path certificateDirectory,
    @Nullable Path usersFile,
    @Nullable LdapConfig ldap,
    @Nullable OidcConfig oidc,
    List<String> serviceAccounts) {
  /** For a node without an identity provider or service accounts. */
  public SecurityConfig(
      boolean isInsecure, @Nullable Path certificateDirectory, @Nullable Path usersFile) {
    this(isInsecure, certificateDirectory, usersFile, null, null, List.of());
  }

  /** Returns whether users outside {@code usersFile} may log in. */
  public boolean hasIdentityProvider() {
    return ldap != null || oidc != null;
  }

  static SecurityConfig parseSection(YamlValue root, List<NodeConfig> nodes) {
    YamlValue security =
        root.getSection(
            "security",
            "mode",
            "certificate_dir",
            "users_file",
            "ldap",
            "oidc",
            "service_accounts");
    Path certificates = security.findValue("certificate_dir").map(YamlValue::asPath).orElse(null);
    Path usersFile = security.findValue("users_file").map(YamlValue::asPath).orElse(null);
    for (String key : List.of("ldap", "oidc", "service_accounts")) {
      if (usersFile == null && security.findValue(key).isPresent()) {
        throw security
            .getValue(key)
            .createError("requires security.users_file, which holds the groups and their grants");
      }
    }
    String mode = security.findValue("mode").map(YamlValue::asString).orElse("secure");
    if (mode.equalsIgnoreCase("insecure")) {
      if (certificates != null || usersFile != null) {
        throw security
            .getValue("mode")
            .createError("insecure cannot be combined with certificate_dir or users_file");
      }
      return new SecurityConfig(true, null, null);
    }
    if (!mode.equalsIgnoreCase("secure")) {
      throw security
          .getValue("mode")
          .createError("expected secure or insecure, got \"%s\"".formatted(mode));
    }
    for (NodeConfig node : nodes) {
      if (!isLoopback(node.listenHost()) && (certificates == null || usersFile == null)) {
        throw security.createError(
            ("node %s listens on %s, beyond loopback, which requires security.certificate_dir and"
                    + " security.users_file, or \"mode: insecure\"")
                .formatted(node.id(), node.listenHost()));
      }
    }
    return new SecurityConfig(
        false,
        certificates,
        usersFile,
        security.findValue("ldap").map(LdapConfig::parseSection).orElse(null),
        security.findValue("oidc").map(OidcConfig::parseSection).orElse(null),
        security.listItems("service_accounts").stream().map(YamlValue::asString).toList());
  }

  private static boolean isLoopback(String host) {
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }
}
