package io.crosswind.server.security;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldif.LDIFException;
import io.crosswind.server.config.NodeCertificate;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An OpenLDAP server on which only authenticated users may search. */
final class TestLdap implements AutoCloseable {
  static final Path SLAPD = Path.of("/usr/sbin/slapd");
  static final String ADMIN_DN = "cn=admin,dc=example,dc=com";
  static final String ADMIN_PASSWORD = "directory secret";

  final int startTlsPort = TestConfigs.findFreePort();
  final int tlsPort = TestConfigs.findFreePort();
  private final Path directory;
  private Process process;

  TestLdap(Path directory, NodeCertificate certificate) throws IOException, LDAPException {
    this.directory = Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("slapd.conf"),
        """
        include /etc/ldap/schema/core.schema
        include /etc/ldap/schema/cosine.schema
        modulepath /usr/lib/ldap
        moduleload back_mdb
        moduleload ppolicy
        allow bind_anon_dn
        sizelimit 5
        TLSCertificateFile %s
        TLSCertificateKeyFile %s
        database mdb
        dbnosync
        directory %s
        suffix dc=example,dc=com
        rootdn %s
        rootpw "%s"
        access to attrs=userPassword by anonymous auth
        access to * by users read by anonymous auth
        overlay ppolicy
        """
            .formatted(
                certificate.certificateFile(),
                certificate.keyFile(),
                directory,
                ADMIN_DN,
                ADMIN_PASSWORD));
    process = startProcess();
    try (LDAPConnection admin = connectAdmin()) {
      admin.add(new Entry("dc=example,dc=com", new Attribute("objectClass", "domain")));
      for (String unit : List.of("people", "groups")) {
        admin.add(
            new Entry(
                "ou=%s,dc=example,dc=com".formatted(unit),
                new Attribute("objectClass", "organizationalUnit")));
      }
      for (String group : List.of("sales", "payroll", "europe")) {
        admin.add(
            new Entry(
                formatGroupDn(group),
                new Attribute("objectClass", "groupOfNames"),
                new Attribute("member", ADMIN_DN)));
      }
    }
  }

  void addUser(String name, String password, String... groups) throws LDAPException {
    try (LDAPConnection admin = connectAdmin()) {
      admin.add(
          new Entry(
              formatUserDn(name),
              new Attribute("objectClass", "account", "simpleSecurityObject"),
              new Attribute("userPassword", password)));
    }
    for (String group : groups) {
      changeGroup(group, ModificationType.ADD, name);
    }
  }

  void addGroup(String group, String userName) throws LDAPException {
    try (LDAPConnection admin = connectAdmin()) {
      admin.add(
          new Entry(
              formatGroupDn(group),
              new Attribute("objectClass", "groupOfNames"),
              new Attribute("member", formatUserDn(userName))));
    }
  }

  /** Applies a password policy that has {@code attributes} to one user. */
  void setPasswordPolicy(String userName, String... attributes)
      throws LDAPException, LDIFException {
    String policyDn = "cn=%s,dc=example,dc=com".formatted(userName);
    List<String> lines =
        new ArrayList<>(
            List.of(
                "dn: " + policyDn,
                "objectClass: device",
                "objectClass: pwdPolicy",
                "pwdAttribute: userPassword"));
    lines.addAll(List.of(attributes));
    try (LDAPConnection admin = connectAdmin()) {
      admin.add(lines.toArray(String[]::new));
    }
    setAttribute(userName, "pwdPolicySubentry", policyDn);
  }

  void setAttribute(String userName, String attribute, String value) throws LDAPException {
    try (LDAPConnection admin = connectAdmin()) {
      admin.modify(
          formatUserDn(userName), new Modification(ModificationType.REPLACE, attribute, value));
    }
  }

  void changeGroup(String group, ModificationType change, String userName) throws LDAPException {
    try (LDAPConnection admin = connectAdmin()) {
      admin.modify(
          formatGroupDn(group), new Modification(change, "member", formatUserDn(userName)));
    }
  }

  void removeUser(String name) throws LDAPException {
    try (LDAPConnection admin = connectAdmin()) {
      admin.delete(formatUserDn(name));
    }
  }

  void restartServer() throws IOException {
    close();
    process = startProcess();
  }

  @Override
  public void close() {
    process.destroy();
    var _ = process.onExit().join();
  }

  private Process startProcess() throws IOException {
    String urls = "ldap://127.0.0.1:%d ldaps://127.0.0.1:%d".formatted(startTlsPort, tlsPort);
    Process started =
        new ProcessBuilder(
                SLAPD.toString(), "-d", "none", "-f", directory + "/slapd.conf", "-h", urls)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("slapd.log").toFile())
            .start();
    TestPostgres.waitUntil(() -> {
      try (var _ = connectAdmin()) {
        return true;
      } catch (LDAPException _) {
        return false;
      }
    });
    return started;
  }

  private LDAPConnection connectAdmin() throws LDAPException {
    return new LDAPConnection("127.0.0.1", startTlsPort, ADMIN_DN, ADMIN_PASSWORD);
  }

  private static String formatUserDn(String name) {
    return new RDN("uid", name) + ",ou=people,dc=example,dc=com";
  }

  private static String formatGroupDn(String name) {
    return "cn=%s,ou=groups,dc=example,dc=com".formatted(name);
  }
}
