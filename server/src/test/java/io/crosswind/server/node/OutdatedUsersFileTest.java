package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.security.Account;
import io.crosswind.server.security.Grant;
import io.crosswind.server.security.ScramVerifier;
import io.crosswind.server.security.User;
import io.crosswind.server.security.UsersFile;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two nodes, each with its own copy of the users file. */
class OutdatedUsersFileTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startUnshared(2);
    for (String name : new String[] {"root", "removed", "revoked", "rekeyed"}) {
      writeUser(getUsersFile(0), name, TestCluster.PASSWORD, "public.*");
    }
    Files.copy(getUsersFile(0), getUsersFile(1));
    restartNode(0);
    restartNode(1);
    cluster.waitUntilReady(1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void appliesRevocationsOfAnotherNodeAcrossRestartsUntilTheyAreUndone() throws IOException {
    Path file = getUsersFile(0);
    String originalText = Files.readString(file);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));
    writeUser(file, "rekeyed", "another password", "public.*");
    UsersFile.updateAccounts(
        file,
        accounts ->
            accounts
                .users()
                .computeIfPresent(
                    "revoked",
                    (name, account) ->
                        new Account(createUser(name, "customers"), account.verifier())));
    waitForRevocations();

    restartNode(0);
    restartNode(1);
    assertThat(readTable("removed", "customers")).isEqualTo("28P01");
    waitForRevocations();

    Files.writeString(file, originalText);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readTable("removed", "salaries")).isEqualTo("1"));
  }

  @Test
  void authorizesNoQueryBetweenAStartAndTheFirstQuorum() throws Exception {
    Path file = getUsersFile(0);
    String originalText = Files.readString(file);
    cluster.stopNode(0);
    cluster.stopNode(1);
    Files.writeString(file, originalText.replace("public.*", "public.customers"));
    try {
      cluster.startNode(1, text -> text + formatSecuritySection(1));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatCode(() -> cluster.connect(1, "revoked").close())
                  .doesNotThrowAnyException());

      try (var connection = cluster.connect(1, "revoked")) {
        assertThatThrownBy(() -> TestCluster.queryRows(connection, "TABLE salaries"))
            .hasMessageContaining("its users file may be outdated");
      } finally {
        cluster.startNode(0, text -> text + formatSecuritySection(0));
      }

      assertThat(
              await()
                  .atMost(TIMEOUT)
                  .until(() -> readTable("revoked", "salaries"), each -> !each.equals("57P03")))
          .isEqualTo("42501");
    } finally {
      Files.writeString(file, originalText);
      await().atMost(TIMEOUT).until(() -> readTable("revoked", "salaries").equals("1"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a node that has reached no other cannot know that its users file is old",
      withExceptions = AssertionError.class)
  void refusesTheLoginOfAUserThatAStoppedNodeHasRemoved() throws IOException {
    Path file = getUsersFile(0);
    String originalText = Files.readString(file);
    cluster.stopNode(1);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));
    cluster.stopNode(0);
    try {
      cluster.startNode(1, text -> text + formatSecuritySection(1));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatCode(() -> cluster.connect(1, "root").close()).doesNotThrowAnyException());

      assertThatThrownBy(() -> cluster.connect(1, "removed").close())
          .isInstanceOf(SQLException.class);
    } finally {
      Files.writeString(file, originalText);
      cluster.startNode(0, text -> text + formatSecuritySection(0));
      await().atMost(TIMEOUT).until(() -> readTable("removed", "salaries").equals("1"));
    }
  }

  @Test
  void discardsTheRevocationsOfANodeThatIsRemoved() throws IOException {
    Path file = getUsersFile(0);
    String originalText = Files.readString(file);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));
    await().atMost(TIMEOUT).until(() -> readTable("removed", "salaries").equals("28P01"));
    cluster.stopNode(0);
    try {
      cluster.updateConfig(
          1, text -> text.replaceFirst(".*id: n0,.*\n", "") + formatSecuritySection(1));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatCode(() -> cluster.connect(1, "removed").close())
                  .doesNotThrowAnyException());
    } finally {
      Files.writeString(file, originalText);
      cluster.startNode(0);
      restartNode(0);
      restartNode(1);
      cluster.waitUntilReady(1);
    }
  }

  @Test
  void refusesLoginsAndOpenSessionsWhileTheFileIsEmpty() throws IOException, SQLException {
    Path file = getUsersFile(1);
    String originalText = Files.readString(file);
    try (var connection = cluster.connect(1, "root")) {
      try {
        Files.writeString(file, "");

        assertThat(readTable("root", "salaries")).isEqualTo("57P03");
        assertThatCode(() -> TestCluster.queryRows(connection, "TABLE salaries"))
            .hasMessageContaining("users file has no readable entry");
      } finally {
        Files.writeString(file, originalText);
      }
      assertThat(TestCluster.queryRows(connection, "TABLE salaries")).hasSize(1);
    }
  }

  @Test
  void sendsTheSameSaltForAnUnknownUserFromEachNodeAndAfterARestart() throws IOException {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(readSalt(0, "unknown")).isEqualTo(readSalt(1, "unknown")));
    String salt = readSalt(0, "unknown");

    restartNode(0);

    assertThat(readSalt(0, "unknown")).isEqualTo(salt).isNotEqualTo(readSalt(0, "unknown2"));
  }

  static void writeUser(Path file, String name, String password, String... grants)
      throws IOException {
    var account = new Account(createUser(name, grants), ScramVerifier.fromPassword(password));
    UsersFile.updateAccounts(file, accounts -> accounts.users().put(name, account));
  }

  private static User createUser(String name, String... grants) {
    return new User(name, false, Stream.of(grants).map(Grant::parse).toList());
  }

  private static void waitForRevocations() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          assertThat(readTable("removed", "customers")).isEqualTo("28P01");
          assertThat(readTable("rekeyed", "customers")).isEqualTo("28P01");
          assertThat(readTable("revoked", "salaries")).isEqualTo("42501");
          assertThat(readTable("revoked", "customers")).isEqualTo("20");
        });
  }

  /** Returns the row count that node 1 gives {@code user}, or the SQLSTATE of its error. */
  private static String readTable(String user, String table) {
    try (var connection = cluster.connect(1, user)) {
      return TestCluster.queryRows(connection, "SELECT count(*) FROM " + table).getFirst();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String readSalt(int nodeIndex, String user) throws IOException {
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(nodeIndex).sqlPort())) {
      var output = new DataOutputStream(socket.getOutputStream());
      var input = new DataInputStream(socket.getInputStream());
      String startupMessage = "\0\3\0\0user\0" + user + "\0database\0crosswind\0\0";
      output.writeInt(startupMessage.length() + 4);
      output.writeBytes(startupMessage);
      assertThat(readAuthenticationMessage(input)).contains("SCRAM-SHA-256");
      String initialResponse = "SCRAM-SHA-256\0\0\0\0\15n,,n=,r=nonce";
      output.writeByte('p');
      output.writeInt(initialResponse.length() + 4);
      output.writeBytes(initialResponse);
      String challenge = readAuthenticationMessage(input);
      return challenge.substring(challenge.lastIndexOf(",s="));
    }
  }

  private static String readAuthenticationMessage(DataInputStream input) throws IOException {
    assertThat((char) input.readByte()).isEqualTo('R');
    return new String(input.readNBytes(input.readInt() - 4), StandardCharsets.UTF_8);
  }

  private static Path getUsersFile(int nodeIndex) {
    return cluster.getDirectory().resolve("users%d.yaml".formatted(nodeIndex));
  }

  private static void restartNode(int nodeIndex) throws IOException {
    cluster.restartNode(nodeIndex, text -> text + formatSecuritySection(nodeIndex));
  }

  private static String formatSecuritySection(int nodeIndex) {
    return "security: {users_file: %s}\n".formatted(getUsersFile(nodeIndex));
  }
}
