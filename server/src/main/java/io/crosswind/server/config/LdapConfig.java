package io.crosswind.server.config;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.RDN;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An LDAP directory of users and groups.
 *
 * @param url {@code ldaps}, or {@code ldap} for StartTLS
 * @param authorityFile null for the JDK's certificate authorities
 * @param userDnPattern its first RDN has the value {@code {user}}
 * @param searchAccount null to search as the user who logs in, or anonymously
 * @param recheckInterval how long a session may use a result from the directory
 */
public record LdapConfig(
    LDAPURL url,
    @Nullable Path authorityFile,
    DN userDnPattern,
    DN groupBaseDn,
    @Nullable SearchAccount searchAccount,
    Duration recheckInterval) {
  private static final int DEFAULT_RECHECK_SECONDS = 60;
  private static final int MAX_RECHECK_SECONDS = 600;

  /** The entry that searches the directory. */
  public record SearchAccount(DN dn, Path passwordFile) {
    /** Throws ConfigException. */
    public String readPassword() {
      return YamlValue.readText(passwordFile).lines().findFirst().orElse("");
    }
  }

  static LdapConfig parseSection(YamlValue section) {
    section.checkKeys(
        "url",
        "ca_file",
        "user_dn_pattern",
        "group_base_dn",
        "bind_dn",
        "bind_password_file",
        "recheck_interval_s");
    boolean hasSearchAccount =
        section.findValue("bind_dn").or(() -> section.findValue("bind_password_file")).isPresent();
    return new LdapConfig(
        section.getValue("url").parseWith(LdapConfig::parseUrl),
        section.findValue("ca_file").map(YamlValue::asPath).orElse(null),
        section.getValue("user_dn_pattern").parseWith(LdapConfig::parsePattern),
        section.getValue("group_base_dn").parseWith(LdapConfig::parseDn),
        hasSearchAccount
            ? new SearchAccount(
                section.getValue("bind_dn").parseWith(LdapConfig::parseDn),
                section.getValue("bind_password_file").asPath())
            : null,
        Duration.ofSeconds(
            section
                .findValue("recheck_interval_s")
                .map(value -> value.asInt(1, MAX_RECHECK_SECONDS))
                .orElse(DEFAULT_RECHECK_SECONDS)));
  }

  /** Returns the DN of {@code userName}, in which no character has a special meaning. */
  public DN createUserDn(String userName) {
    return new DN(
        new RDN(userDnPattern.getRDN().getAttributeNames()[0], userName),
        Objects.requireNonNull(userDnPattern.getParent()));
  }

  private static LDAPURL parseUrl(String text) {
    String expectation = "expected ldaps://HOST[:PORT] or ldap://HOST[:PORT], got \"%s\"";
    try {
      var url = new LDAPURL(text);
      if (url.getScheme().equals("ldapi") || !url.hostProvided() || url.baseDNProvided()) {
        throw new IllegalArgumentException(expectation.formatted(text));
      }
      return url;
    } catch (LDAPException failure) {
      throw new IllegalArgumentException(expectation.formatted(text), failure);
    }
  }

  private static DN parsePattern(String text) {
    DN pattern = parseDn(text);
    if (pattern.getParent() == null
        || pattern.getRDN().isMultiValued()
        || !pattern.getRDN().getAttributeValues()[0].equals("{user}")) {
      throw new IllegalArgumentException(
          "expected a DN such as uid={user},ou=people,dc=example,dc=com, got \"%s\""
              .formatted(text));
    }
    return pattern;
  }

  private static DN parseDn(String text) {
    try {
      return new DN(text);
    } catch (LDAPException failure) {
      throw new IllegalArgumentException(failure.getMessage(), failure);
    }
  }
}
