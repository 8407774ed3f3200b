package io.crosswind.server.security;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.unboundid.ldap.sdk.ModificationType;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.NodeCertificate;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.ResultDirectoryFault;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Logs in to two nodes through OpenLDAP and with OIDC tokens. */
class SignInTest {
  private static final String SECRET = "pässword (1)*";
  private static final String ORDER_COUNT = "SELECT count(*) FROM orders";

  private static TestLdap ldap;
  private static TestIssuer issuer;
  private static TestCluster cluster;
  private static Path authorityFile;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    assumeTrue(Files.exists(TestLdap.SLAPD), "run scripts/setup --tests to install OpenLDAP");
    NodeCertificate certificate = createCertificate(directory, "IP:127.0.0.1");
    authorityFile = certificate.certificateFile();
    ldap = new TestLdap(directory.resolve("ldap"), certificate);
    issuer = new TestIssuer(certificate);
    Path passwordFile =
        Files.writeString(directory.resolve("bind-password"), TestLdap.ADMIN_PASSWORD + "\r\n");
    String keys =
        """
        users_file: users.yaml, service_accounts: [analyst],
          oidc: {issuer: '%s', ca_file: %s, audience: crosswind},
          ldap: {url: 'ldaps://127.0.0.1:%d', ca_file: %2$s, recheck_interval_s: 1,
            user_dn_pattern: 'uid={user},ou=people,dc=example,dc=com',
            group_base_dn: 'ou=groups,dc=example,dc=com', bind_dn: '%s', bind_password_file: %s}\
        """
            .formatted(
                issuer.getUrl(), authorityFile, ldap.tlsPort, TestLdap.ADMIN_DN, passwordFile);
    cluster =
        TestCluster.startSecuredWithConfig(
            2,
            text ->
                text.replace("users_file: users.yaml", keys)
                    .replace(
                        "views:\n",
                        "views:\n  - {name: first_salary, sql: 'SELECT min(amount) FROM salaries'}\n"));
    cluster.runCommand("", "add-group", "sales", "--grant", "orders");
    cluster.runCommand("", "add-group", "payroll", "--grant", "salaries");
    cluster.runCommand("", "add-group", "europe", "--grant", "first_salary");
    cluster.runCommand(TestCluster.PASSWORD, "add-user", "viewer", "--group", "payroll");
  }

  @AfterAll
  static void stopServers() {
    if (cluster != null) {
      cluster.close();
      issuer.close();
      ldap.close();
    }
  }

  @Test
  void directoryGroupsGiveGrantsOverSqlAndHttp() throws Exception {
    ldap.addUser("ana", SECRET, "sales", "europe");
    assertThat(logInAndQuery("ana", SECRET, ORDER_COUNT)).isEqualTo("40000");
    assertThat(logInAndQuery("ana", SECRET, "SELECT count(*) FROM first_salary")).isEqualTo("1");
    assertThat(logInAndQuery("ana", SECRET, "TABLE salaries")).isEqualTo("42501");
    assertThat(
            logInAndQuery(
                "ana",
                SECRET,
                "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1"))
        .isEqualTo("first_salary; orders");
    assertThat(logInAndQuery("ANA", SECRET, "SELECT current_user")).isEqualTo("ana");
    try (var first = new ApiClient(cluster, 0, "ana", SECRET);
        var second = new ApiClient(cluster, 1, "ana", SECRET);
        var other = new ApiClient(cluster, 1, "viewer", TestCluster.PASSWORD)) {
      String path = first.waitForQuery(first.postSql(ORDER_COUNT));
      assertThat(second.getPath(path + "/results").body()).contains("40000");
      assertThat(other.getPath(path).status()).isEqualTo(404);
      assertThat(first.getPath("/").status()).isEqualTo(200);
    }
    assertThat(readAuditLog()).doesNotContain(SECRET);
  }

  @Test
  void readsMoreGroupsThanTheSizeLimitOfTheServer() throws Exception {
    ldap.addUser("joiner", SECRET);
    List<String> groups = IntStream.range(0, 12).mapToObj(index -> "team" + index).toList();
    for (String group : groups) {
      ldap.addGroup(group, "joiner");
    }
    LdapDirectory directory = createDirectory("ldaps://127.0.0.1:" + ldap.tlsPort, authorityFile);

    assertThat(directory.bindUser("joiner", SECRET).orElseThrow().groups())
        .containsExactlyInAnyOrderElementsOf(groups);
  }

  @Test
  void namesAndPasswordsAreOnlyText() throws Exception {
    String name = "o'neil, j+(x)*\\é";
    ldap.addUser(name, SECRET, "sales");
    ldap.addUser("ben", SECRET, "payroll");
    ldap.addUser("*", SECRET);
    assertThat(logInAndQuery(name, SECRET, "SELECT current_user, count(*) FROM orders"))
        .isEqualTo(name + "|40000");
    assertThat(logInAndQuery("*", SECRET, "TABLE salaries")).isEqualTo("42501");
    for (String wrongName : List.of("b*", "ben,ou=people", "missing", "a".repeat(64))) {
      assertThat(logInAndQuery(wrongName, SECRET, "SELECT 1")).as(wrongName).isEqualTo("28P01");
    }
    for (String wrongPassword : List.of("", "*", SECRET + " ")) {
      try (var client = new ApiClient(cluster, 0, "ben", wrongPassword)) {
        assertThat(client.getPath("/v1/cluster").status()).as(wrongPassword).isEqualTo(401);
      }
    }
  }

  @Test
  void providerCannotLogInAsALocalUser() throws Exception {
    ldap.addUser("root", SECRET);
    assertThat(logInAndQuery("root", SECRET, "SELECT 1")).isEqualTo("28P01");
    assertThat(logInAndQuery("ROOT", SECRET, "SELECT 1")).isEqualTo("28000");
    assertThat(sendToken(issuer.signToken(issuer.createClaims("root"))).status()).isEqualTo(401);
  }

  @Test
  void openSessionLosesARemovedGroupAndEndsWithItsUser() throws Exception {
    ldap.addUser("cem", SECRET, "sales", "payroll");
    try (Connection session = connect("cem", SECRET);
        var client = new ApiClient(cluster, 0, "cem", SECRET)) {
      assertThat(runQuery(session, "SELECT FROM salaries LIMIT 0")).isEmpty();
      assertThat(client.getPath("/v1/cluster").status()).isEqualTo(200);
      ldap.changeGroup("payroll", ModificationType.DELETE, "cem");
      TestPostgres.waitUntil(() -> runQuery(session, "TABLE salaries").equals("42501"));
      assertThat(runQuery(session, ORDER_COUNT)).isEqualTo("40000");
      ldap.removeUser("cem");
      TestPostgres.waitUntil(() -> runQuery(session, ORDER_COUNT).equals("28000"));
      TestPostgres.waitUntil(() -> client.getPath("/v1/cluster").status() == 401);
    }
  }

  @Test
  void outageAdmitsOnlyLocalUsersAndKeepsOpenSessions() throws Exception {
    ldap.addUser("dee", SECRET, "sales");
    try (Connection session = connect("dee", SECRET);
        var newClient = new ApiClient(cluster, 1, "dee", SECRET)) {
      ldap.close();
      assertThat(logInAndQuery("dee", SECRET, "SELECT 1")).isEqualTo("57P03");
      assertThat(newClient.getPath("/v1/cluster").status()).isEqualTo(503);
      assertThat(logInAndQuery("root", TestCluster.PASSWORD, ORDER_COUNT)).isEqualTo("40000");
      assertThat(cluster.runCommand("", "check")).contains("security.ldap: ldaps://127.0.0.1");
      assertThat(runQuery(session, ORDER_COUNT)).isEqualTo("40000");
    } finally {
      ldap.restartServer();
    }
    assertThat(logInAndQuery("dee", SECRET, ORDER_COUNT)).isEqualTo("40000");
  }

  @Test
  void directoryNeedsATrustedCertificateForItsHost() throws Exception {
    ldap.addUser("eli", SECRET, "sales");
    for (String url : List.of("ldaps://HOST:" + ldap.tlsPort, "ldap://HOST:" + ldap.startTlsPort)) {
      assertThat(
              createDirectory(url.replace("HOST", "127.0.0.1"), authorityFile)
                  .bindUser("eli", SECRET))
          .contains(new Identity.Fixed("eli", List.of("sales")));
      for (LdapDirectory untrusted :
          List.of(
              createDirectory(url.replace("HOST", "localhost"), authorityFile),
              createDirectory(url.replace("HOST", "127.0.0.1"), cluster.getAuthorityFile()))) {
        assertThatThrownBy(() -> untrusted.bindUser("eli", SECRET), "%s", url)
            .hasMessageContaining("the LDAP directory is unavailable");
      }
    }
  }

  @Test
  void repeatedFailuresAreRefusedWithoutLockingOutOtherUsers() throws Exception {
    ldap.addUser("fay", SECRET);
    cluster.runCommand(TestCluster.PASSWORD, "add-user", "guessed");
    for (String name : List.of("fay", "guessed")) {
      assertThat(logInAndQuery(name, "wrong", "SELECT 1")).isEqualTo("28P01");
      TestPostgres.waitUntil(() -> logInAndQuery(name, "wrong", "SELECT 1").equals("53000"));
    }
    assertThat(logInAndQuery("root", TestCluster.PASSWORD, "SELECT 1")).isEqualTo("1");
  }

  @Test
  void tokenIsABearerValueOrThePasswordOfItsUser() throws Exception {
    String[] groups =
        IntStream.range(0, 200)
            .mapToObj(index -> index == 0 ? "sales" : "%036d".formatted(index))
            .toArray(String[]::new);
    String token = issuer.signToken(issuer.createClaims("gus", groups));
    assertThat(logInAndQuery("gus", token, "SELECT current_user, count(*) FROM orders"))
        .isEqualTo("gus|40000");
    assertThat(logInAndQuery("gus", token, "TABLE salaries")).isEqualTo("42501");
    assertThat(logInAndQuery("hal", token, "SELECT 1")).isEqualTo("28P01");
    try (var client = new ApiClient(cluster, 1, "gus", token)) {
      String path = client.waitForQuery(sendToken(token));
      assertThat(client.getPath(path + "/results").body()).contains("40000");
    }
    issuer.rotateKey();
    String rotated = issuer.signToken(issuer.createClaims("gus").claim("groups", "sales"));
    TestPostgres.waitUntil(() -> logInAndQuery("gus", rotated, ORDER_COUNT).equals("40000"));
    assertThat(readAuditLog()).doesNotContain(token);
  }

  @Test
  void invalidTokensAreRefused() throws Exception {
    long nowSeconds = Instant.now().getEpochSecond();
    var keyAsSecret =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(issuer.getKey().getKeyID()).build(),
            issuer.createClaims("ida", "sales").build());
    keyAsSecret.sign(new MACSigner(issuer.getKey().toRSAPublicKey().getEncoded()));
    String valid = issuer.signToken(issuer.createClaims("ida", "sales"));
    TestPostgres.waitUntil(() -> sendToken(valid).status() == 202);
    for (String token :
        List.of(
            "",
            "a.b.c",
            keyAsSecret.serialize(),
            new PlainJWT(issuer.createClaims("ida", "sales").build()).serialize(),
            issuer.signToken(issuer.createClaims("ida", "sales"), TestIssuer.generateKey()),
            issuer.signToken(issuer.createClaims("ida", "sales").audience("other")),
            issuer.signToken(issuer.createClaims("ida", "sales").issuer(issuer.getUrl() + "2")),
            issuer.signToken(issuer.createClaims("ida", "sales").claim("exp", nowSeconds - 1)),
            issuer.signToken(issuer.createClaims("ida", "sales").claim("exp", null)),
            issuer.signToken(issuer.createClaims("ida", "sales").claim("nbf", nowSeconds + 900)),
            issuer.signToken(issuer.createClaims("ida", "sales").subject(null)),
            issuer.signToken(issuer.createClaims("ida:1", "sales")))) {
      assertThat(sendToken(token).status()).as(token).isEqualTo(401);
    }
  }

  @Test
  void anotherNodeTakesOverTheQueryOfATokenThatItHasNotSeen() throws Exception {
    String token = issuer.signToken(issuer.createClaims("jon", "sales"));
    Path results = cluster.getDataDirectory(0).resolve("results");
    Path movedResults = Files.move(results, results.resolveSibling("moved-results"));
    ResultDirectoryFault.replaceWithFile(results);
    try (var root = new ApiClient(cluster, 1, "root", TestCluster.PASSWORD)) {
      JsonNode report = root.getPath(root.waitForQuery(sendToken(token))).parseJson();
      assertThat(report.path("state").asText()).as(report.toString()).isEqualTo("succeeded");
      assertThat(report.path("node").asText()).isEqualTo("n1");
    } finally {
      ResultDirectoryFault.restoreDirectory(movedResults, results);
      cluster.waitUntilReady(0);
    }
  }

  @Test
  void serviceAccountActsAsAViewer() throws Exception {
    ldap.addUser("kim", SECRET, "sales");
    try (Connection service = connect("analyst", TestCluster.PASSWORD);
        var statement = service.createStatement();
        var customers = service.prepareStatement("SELECT count(*) FROM customers")) {
      assertThat(customers.execute()).isTrue();
      statement.execute("SET ROLE kim");
      assertThatThrownBy(customers::execute).hasMessageContaining("permission denied");
      statement.execute("RESET ALL");
      assertThat(runQuery(service, "SELECT current_user, count(*) FROM orders WHERE id <= 77"))
          .isEqualTo("kim|77");
      assertThat(
              logInAndQuery(
                  "kim", SECRET, "SELECT count(*) FROM crosswind.queries WHERE sql LIKE '%<= 77'"))
          .isEqualTo("1");
      assertThat(readAuditLog().lines())
          .anyMatch(
              line -> line.matches(".*\"user\":\"kim\".*\"service_account\":\"analyst\".*<= 77.*"));

      statement.execute("BEGIN; SET LOCAL ROLE viewer");
      assertThat(runQuery(service, "SELECT FROM salaries LIMIT 0")).isEmpty();
      statement.execute("COMMIT");
      assertThat(runQuery(service, "TABLE salaries")).isEqualTo("42501");
      assertThat(runQuery(service, "SET ROLE root")).isEqualTo("42501");
      assertThat(runQuery(service, "SET ROLE missing")).isEqualTo("22023");

      ldap.removeUser("kim");
      TestPostgres.waitUntil(() -> !runQuery(service, ORDER_COUNT).equals("40000"));
      statement.execute("RESET ROLE");
      assertThat(runQuery(service, "SELECT current_user")).isEqualTo("analyst");
    }
    assertThat(logInAndQuery("viewer", TestCluster.PASSWORD, "SET ROLE analyst"))
        .isEqualTo("42501");
  }

  @Test
  void passwordThatMustBeChangedGivesNoLogin() throws Exception {
    ldap.addUser("lea", SECRET, "sales");
    ldap.setPasswordPolicy("lea", "pwdMustChange: TRUE");
    assertThat(logInAndQuery("lea", SECRET, "SELECT 1")).isEqualTo("1");

    ldap.setAttribute("lea", "pwdReset", "TRUE");

    assertThat(logInAndQuery("lea", SECRET, "SELECT 1")).isEqualTo("28P01");
  }

  @Test
  void openSessionsDoNotLockTheAccountAfterAChangeOfPassword() throws Exception {
    ldap.addUser("max", SECRET, "sales");
    ldap.setPasswordPolicy("max", "pwdLockout: TRUE", "pwdMaxFailure: 2");
    try (Connection first = connect("max", SECRET);
        Connection second = connect("max", SECRET)) {
      ldap.setAttribute("max", "userPassword", "changed");
      for (Connection session : List.of(first, second)) {
        TestPostgres.waitUntil(() -> runQuery(session, "SELECT 1").equals("28000"));
      }
    }

    assertThat(logInAndQuery("max", "changed", "SELECT 1")).isEqualTo("1");
  }

  @Test
  void idleRoleOutlastsAnOutage() throws Exception {
    ldap.addUser("ned", SECRET, "sales");
    try (Connection service = connect("analyst", TestCluster.PASSWORD);
        var statement = service.createStatement()) {
      statement.execute("SET ROLE ned");
      ldap.close();
      Thread.sleep(1_100); // Exceeds recheck_interval_s.

      assertThat(runQuery(service, "SELECT current_user")).isEqualTo("ned");
    } finally {
      ldap.restartServer();
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void directoryThatNeverAnswersTheHandshakeIsUnavailable() throws Exception {
    try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      LdapDirectory directory =
          createDirectory("ldaps://127.0.0.1:" + silentServer.getLocalPort(), authorityFile);

      assertThatThrownBy(() -> directory.bindUser("eli", SECRET))
          .hasMessageContaining("the LDAP directory is unavailable");
    }
  }

  @Test
  void loopbackDirectoryNeedsACertificateForItsAddress(@TempDir Path directory) throws Exception {
    NodeCertificate certificate = createCertificate(directory, "DNS:other.example");
    try (var other = new TestLdap(directory.resolve("ldap"), certificate)) {
      other.addUser("eli", SECRET);
      for (String url :
          List.of("ldaps://127.0.0.1:" + other.tlsPort, "ldap://127.0.0.1:" + other.startTlsPort)) {
        LdapDirectory untrusted = createDirectory(url, certificate.certificateFile());
        assertThatThrownBy(() -> untrusted.bindUser("eli", SECRET), "%s", url)
            .hasMessageContaining("the LDAP directory is unavailable");
      }
    }
  }

  @Test
  void accessTokenMayHaveItsFullMediaType() throws Exception {
    String token = issuer.signToken(issuer.createClaims("oli", "sales"), "application/at+jwt");
    assertThat(logInAndQuery("oli", token, "SELECT 1")).isEqualTo("1");
  }

  @Test
  void tokenForALocalNameIsAFailedLogin() throws Exception {
    long failureCount =
        readAuditLog().lines().filter(line -> line.contains("login_failed")).count();

    assertThat(sendToken(issuer.signToken(issuer.createClaims("root"))).status()).isEqualTo(401);

    assertThat(readAuditLog().lines().filter(line -> line.contains("login_failed")).count())
        .isEqualTo(failureCount + 1);
  }

  @Test
  void changesKeepTheRoleThatMadeThem() throws Exception {
    try (Connection service = connect("analyst", TestCluster.PASSWORD);
        var statement = service.createStatement()) {
      statement.execute("SET ROLE viewer; CREATE VIEW audited AS SELECT 1; RESET ROLE");
      statement.execute("SET ROLE viewer; DROP VIEW audited; RESET ROLE");

      assertThat(readAuditLog().lines().filter(line -> line.contains("\"view\":\"audited\"")))
          .hasSize(2)
          .allMatch(line -> line.contains("\"user\":\"viewer\""));
      assertThat(runQuery(service, "CREATE TEMP TABLE t (author text DEFAULT current_user)"))
          .isEqualTo("0A000");
    }
  }

  @Test
  void idTokenOfAnotherClientGivesNoLogin() throws Exception {
    for (Map<String, String> claims :
        List.of(
            Map.of("azp", "other"), Map.of("azp", "tool", "nonce", "1"), Map.of("at_hash", "1"))) {
      assertThat(logInWithClaims(claims, "JWT")).as("%s", claims).isEqualTo("28P01");
    }
  }

  @Test
  void accessTokenOfAnotherClientAndOwnIdTokenLogIn() throws Exception {
    assertThat(logInWithClaims(Map.of("azp", "other"), "at+jwt")).isEqualTo("1");
    for (Map<String, String> claims :
        List.of(
            Map.of("azp", "tool"),
            Map.of("azp", "other", "nonce", "1", "typ", "Bearer"),
            Map.of("azp", "crosswind", "nonce", "1"))) {
      assertThat(logInWithClaims(claims, "JWT")).as("%s", claims).isEqualTo("1");
    }
  }

  @Test
  @ExpectedToFail(
      value = "as in PostgreSQL, a name is one user, whichever provider has confirmed it",
      withExceptions = AssertionError.class)
  void tokenOwnsNoViewOfItsLdapNamesake() throws Exception {
    ldap.addUser("uma", SECRET, "sales");
    try (Connection owner = connect("uma", SECRET);
        var statement = owner.createStatement()) {
      statement.execute("CREATE VIEW owned AS SELECT 1");
    }
    try (Connection namesake =
            connect("uma", issuer.signToken(issuer.createClaims("uma", "sales")));
        var statement = namesake.createStatement()) {
      assertThatThrownBy(() -> statement.execute("DROP VIEW owned"))
          .isInstanceOf(SQLException.class);
    }
  }

  /** The token's audiences are {@code other} and {@code crosswind}. */
  private static String logInWithClaims(Map<String, String> claims, String type) throws Exception {
    var builder = issuer.createClaims("pat", "sales");
    claims.forEach(builder::claim);
    return logInAndQuery("pat", issuer.signToken(builder, type), "SELECT 1");
  }

  private static NodeCertificate createCertificate(Path directory, String subjectName) {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=provider -addext subjectAltName=%s -keyout key.pem -out certificate.pem"
            .formatted(subjectName);
    TestCluster.runProcess(
        new ProcessBuilder("sh", "-c", command).directory(directory.toFile()), "");
    Path certificateFile = directory.resolve("certificate.pem");
    return new NodeCertificate(certificateFile, certificateFile, directory.resolve("key.pem"));
  }

  private static LdapDirectory createDirectory(String url, Path trustedFile) throws IOException {
    Path directory = cluster.getDirectory();
    String text =
        Files.readString(directory.resolve("crosswind.yaml"))
            .replace("ldaps://127.0.0.1:" + ldap.tlsPort, url)
            .replace(authorityFile.toString(), trustedFile.toString())
            .replaceFirst(", bind_dn: [^}]*", "");
    return new LdapDirectory(
        ConfigLoader.loadConfig(Files.writeString(directory.resolve("other.yaml"), text))
            .security()
            .ldap());
  }

  private static Connection connect(String userName, String password) throws SQLException {
    return cluster.connect(0, userName, "password=" + password);
  }

  /** Returns the rows, separated by semicolons, or the SQLSTATE. */
  private static String runQuery(Connection connection, String sql) {
    try {
      return String.join("; ", queryRows(connection, sql));
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String logInAndQuery(String userName, String password, String sql) {
    try (Connection connection = connect(userName, password)) {
      return runQuery(connection, sql);
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static ApiClient.Response sendToken(String token) {
    try (var client = new ApiClient(cluster, 0, "", "")) {
      return client.postSql(ORDER_COUNT, "Authorization", "Bearer " + token);
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static String readAuditLog() throws IOException {
    return Files.readString(cluster.getDataDirectory(0).resolve("audit.log"));
  }
}
