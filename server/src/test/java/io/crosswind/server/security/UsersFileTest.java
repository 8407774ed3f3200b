package io.crosswind.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Futures;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.ConfigFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsersFileTest {
  private static final ScramVerifier VERIFIER = ScramVerifier.fromPassword("secret");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"null | *", "010 | a.*", "a\"b' #é | no", "[x] | a.b.c"})
  void preservesNamesThatYamlWouldConvert(String name, String grant) throws IOException {
    var user = new User(name, false, List.of(Grant.parse(grant)));
    Path file = writeUser(user);
    assertThat(new UserDirectory(file, Set::of).getUser(name)).isEqualTo(user);
    assertThat(Files.readString(file)).doesNotContain("secret");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void keepsPreviousUsersIfFileBecomesInvalid() throws IOException {
    Path file = writeUser(new User("a", true, List.of()));
    var users = new UserDirectory(file, Set::of);
    Files.writeString(file, "users:\n  - {name: a, password: plaintext}\n");
    assertThat(users.getVerifier("a").matchesPassword("secret")).isTrue();
    assertThatThrownBy(() -> new UserDirectory(file, Set::of))
        .hasMessageContaining("users.yaml:2: users[0].password")
        .hasMessageNotContaining("plaintext");
  }

  @Test
  void removesAUserAlthoughTheSameEditHasAnError() throws IOException {
    Path file = writeUser(new User("removed", true, List.of()));
    var users = new UserDirectory(file, Set::of);
    Files.writeString(file, "users:\n  - {name: added, password: plaintext}\n");
    assertThat(users.findAccount("removed")).isEmpty();
  }

  @Test
  void loadsAFileAgainThatBecameReadableWithoutANewTimestamp() throws IOException {
    Path file = writeUser(new User("removed", true, List.of()));
    var users = new UserDirectory(file, Set::of);
    String text = Files.readString(file).replace("removed", "added");
    FileTime time = Files.getLastModifiedTime(Files.writeString(file, "?".repeat(text.length())));
    assertThat(users.findProblem()).isPresent();

    Files.setLastModifiedTime(Files.writeString(file, text), time);

    await().until(() -> users.findProblem().isEmpty());
    assertThat(users.findAccount("removed")).isEmpty();
    assertThat(users.findAccount("added")).isPresent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "crm.eu.orders | true",
        "crm.eu.* | true",
        "\"crm.eu\".orders | true",
        "crm.\"eu.orders\" | false",
        "crm.* | false"
      })
  void resolvesGrantsOnASourceWithADotInItsName(String grant, boolean isForDottedSource)
      throws IOException {
    Path file = writeUser(new User("a", false, List.of(Grant.parse(grant))));
    User user = new UserDirectory(file, () -> Set.of("crm", "crm.eu")).getUser("a");

    assertThat(user.canReadTable(new TableName("crm.eu", "orders"))).isEqualTo(isForDottedSource);
    assertThat(user.canReadTable(new TableName("crm", "eu.orders"))).isEqualTo(!isForDottedSource);
  }

  @Test
  void givesAnAccountTheSameIdentityInEachFileUntilItsNameIsRemoved() throws IOException {
    var user = new User("a", false, List.of());
    Path file = writeUser(user);
    assertThat(new UserDirectory(file, Set::of).getUser("a").getOwnerKey()).isEqualTo("a");

    UsersFile.updateAccounts(file, accounts -> accounts.users().clear());
    assertThat(new UserDirectory(writeUser(user), Set::of).getUser("a").getOwnerKey())
        .isEqualTo("a:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown_key: 1\n", "- name: \"unclosed\n\tadmin: false\n"})
  void appliesOnlyTheRevocationsOfAnInvalidFile(String error) throws IOException {
    Path file = writeUser(new User("admin", true, List.of()));
    writeUser(new User("reader", false, List.of(Grant.parse("kept"), Grant.parse("revoked"))));
    String editedText =
        Files.readString(file).replace("revoked", "added").replace("admin: true", "admin: false");
    var users = new UserDirectory(writeUser(new User("removed", false, List.of())), Set::of);

    for (String text : List.of(editedText + error, editedText.replace("# END crosswind", ""))) {
      Files.writeString(file, text);

      assertThat(users.findAccount("removed")).isEmpty();
      assertThat(users.getUser("admin").isAdmin()).isFalse();
      assertThat(users.getUser("reader").grants()).containsExactly(Grant.parse("kept"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "- name: \"unclosed\n  admin: false\n",
        "- name \"colon\"\n  admin: false\n",
        "   - name: indented\n     admin: false\n",
        "\tadmin: false\n",
        "stray text\n"
      })
  void appliesARemovalThatArrivesWithNewEntriesAndASyntaxError(String error) throws IOException {
    writeUser(new User("kept", true, List.of()));
    Path file = writeUser(new User("removed", false, List.of()));
    var users = new UserDirectory(file, Set::of);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));
    writeUser(new User("added", true, List.of()));

    Files.writeString(file, Files.readString(file) + error);

    assertThat(users.findAccount("removed")).isEmpty();
    assertThat(users.findAccount("added")).isEmpty();
    assertThat(users.getUser("kept").isAdmin()).isTrue();
  }

  @Test
  void appliesARemovalInAFileWithAMisspelledUsersKey() throws IOException {
    writeUser(new User("kept", true, List.of()));
    Path file = writeUser(new User("removed", false, List.of()));
    var users = new UserDirectory(file, Set::of);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));

    Files.writeString(file, Files.readString(file).replace("users:", "user:"));

    assertThat(users.findAccount("kept")).isPresent();
    assertThat(users.findAccount("removed")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {" %s", "\t%s", "\"%s", "%s\""})
  void appliesRevocationsWhicheverLineHasASyntaxError(String format) throws IOException {
    Path file = writeUser(new User("removed", false, List.of()));
    writeUser(new User("first", false, List.of(Grant.parse("orders"))));
    writeUser(new User("second", false, List.of(Grant.parse("orders"))));
    String validText = Files.readString(file);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));
    List<String> lines = Files.readAllLines(file);

    for (int index = 0; index < lines.size(); index++) {
      var users = new UserDirectory(Files.writeString(file, validText), Set::of);
      List<String> editedLines = new ArrayList<>(lines);
      editedLines.set(index, format.formatted(lines.get(index)));
      Files.write(file, editedLines);

      assertThat(users.findAccount("removed")).as(editedLines.get(index)).isEmpty();
      assertThat(List.of("first", "second")).anyMatch(name -> users.findAccount(name).isPresent());
    }
  }

  @Test
  void refusesAReplacedPasswordWhoseEntryHasASyntaxError() throws IOException {
    var user = new User("a", false, List.of());
    Path file = writeUser(user);
    var users = new UserDirectory(file, Set::of);
    var account = new Account(user, ScramVerifier.fromPassword("replaced"));
    UsersFile.updateAccounts(file, accounts -> accounts.users().put("a", account));

    Files.writeString(file, Files.readString(file) + "  groups: [\"unclosed\n");

    assertThat(users.getVerifier("a").matchesPassword("secret")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"users: [\n", ""})
  void refusesEveryUserWhileNoEntryIsReadable(String text) throws IOException {
    Path file = writeUser(new User("a", false, List.of()));
    String validText = Files.readString(file);
    var users = new UserDirectory(file, Set::of);

    Files.writeString(file, text);

    assertThatThrownBy(() -> users.getUser("a"))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure -> assertThat(failure.getError().sqlState()).isEqualTo("57P03"));
    Files.writeString(file, validText);
    assertThat(users.findAccount("a")).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"# BEGIN", "- name: \"kept\"", "  grants:"})
  void waitsForACopyInProgress(String firstMissingText) throws IOException {
    writeUser(new User("removed", false, List.of()));
    Path file = writeUser(new User("kept", false, List.of(Grant.parse("orders"))));
    var users = new UserDirectory(file, Set::of);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));
    String text = Files.readString(file);
    Files.writeString(file, text.substring(0, text.indexOf(firstMissingText)));

    var lookup = new FutureTask<>(() -> users.getUser("kept"));
    Thread thread = Thread.ofPlatform().start(lookup);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    Files.writeString(file, text);

    assertThat(Futures.getUnchecked(lookup).grants()).containsExactly(Grant.parse("orders"));
    assertThat(users.findAccount("removed")).isEmpty();
  }

  @Test
  void grantsNothingFromAPrefixOfAFile() throws IOException {
    Path file = writeUser(new User("kept", false, List.of()));
    var users = new UserDirectory(file, Set::of);
    String unmarkedText =
        """
        users:
        - &first {name: kept, password: '%s', admin: true}
        - <<: *first
          name: added
          admin: false
          grants:
          - invoices_open
        """
            .formatted(VERIFIER.formatText());
    String markedText = ConfigFile.addMarkers(unmarkedText).strip();

    for (String text : List.of(unmarkedText, markedText)) {
      for (int length = 0; length < text.length(); length++) {
        Files.writeString(file, text.substring(0, length));

        if (users.findProblem().isEmpty()) {
          assertThat(users.findAccount("added")).as(text.substring(0, length)).isEmpty();
        }
      }
    }
    Files.writeString(file, "\uFEFF" + markedText.replace("\n", "\r\n"));
    assertThat(users.getUser("added").grants()).containsExactly(Grant.parse("invoices_open"));
  }

  @Test
  void opensNoPrefixOfAFileThatACommandWrote() throws IOException {
    Path file = writeUser(new User("a", false, List.of(Grant.parse("invoices_open"))));
    String text = Files.readString(file).strip();

    for (int length = 1; length < text.length(); length++) {
      Files.writeString(file, text.substring(0, length));

      assertThatThrownBy(() -> new UserDirectory(file, Set::of))
          .isInstanceOf(ConfigException.class);
      assertThatThrownBy(() -> writeUser(new User("b", false, List.of())))
          .isInstanceOf(ConfigException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void opensAFileOfAnEarlierReleaseOnceItHasMarkers(int version) throws IOException {
    String text =
        "\uFEFFversion: %d\r\nusers:\r\n- name: a\r\n  password: '%s'\r\n  grants:\r\n  - invoices"
            .formatted(version, VERIFIER.formatText());
    Path file = Files.writeString(directory.resolve("users.yaml"), text);
    assertThatThrownBy(() -> new UserDirectory(file, Set::of))
        .hasMessageContainingAll("users.yaml:6", "may be incomplete", "# END crosswind");

    Files.writeString(file, text + "_open\r\n");
    assertThatThrownBy(() -> new UserDirectory(file, Set::of))
        .hasMessageContainingAll("starts only if", "# BEGIN crosswind", "# END crosswind");

    UsersFile.updateAccounts(file, _ -> {});
    Set<String> sourceNames = new HashSet<>();
    var users = new UserDirectory(file, () -> sourceNames);
    sourceNames.add("crm");

    assertThat(users.getUser("a").grants()).containsExactly(Grant.parse("invoices_open"));
    writeUser(new User("added", false, List.of()));
    assertThat(users.findAccount("added")).isPresent();
  }

  @Test
  void intersectionWithAWildcardKeepsTheTableButNotTheView() {
    var name = new TableName("public", "orders");
    User user =
        new User("a", false, List.of(Grant.parse("orders")))
            .intersectRights(new User("a", false, List.of(Grant.parse("public.*"))));

    assertThat(user.canReadTable(name)).isTrue();
    assertThat(user.canReadTable(new TableName("public", "salaries"))).isFalse();
    assertThat(user.hasGrantOnView(name)).isFalse();
  }

  @Test
  void givesANewIdentityToANameWhoseEntryWasDeletedByHand() throws IOException {
    writeUser(new User("other", false, List.of()));
    var user = new User("a", false, List.of());
    Path file = writeUser(user);
    Files.writeString(
        file, Files.readString(file).replaceFirst("(?s)- name: \"a\".*(?=# END)", ""));

    assertThat(new UserDirectory(writeUser(user), Set::of).getUser("a").getOwnerKey())
        .isEqualTo("a:1");
  }

  @Test
  void keepsEachCommentWithItsEntry() throws IOException {
    writeUser(new User("first", false, List.of()));
    writeUser(new User("removed", false, List.of()));
    Path file = writeUser(new User("a #b", false, List.of()));
    Files.writeString(
        file,
        Files.readString(file)
            .replace("version: 3", "# Owner: operations\nversion: 3")
            .replace("- name: \"removed\"", "- name: \"removed\" # Until März")
            .replace("- name: \"a #b\"", "\n  # Ticket 4711\n- name: \"a #b\" # Review")
            .replace("\n", "\r\n"));

    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));
    writeUser(new User("added", false, List.of()));

    assertThat(Files.readString(file))
        .startsWith("# BEGIN crosswind\n# Until März\n# Owner: operations\nversion: 3")
        .contains("# Ticket 4711\n# Review\n- name: \"a #b\"")
        .containsOnlyOnce("# Replaces:")
        .containsOnlyOnce("# END crosswind");
  }

  @Test
  void grantsNothingFromAMixtureThatAnAbortedCopyLeaves() throws IOException {
    Path file = writeUser(new User("ana", false, List.of()));
    String oldText = Files.readString(file).replace("# END", "#".repeat(16_384) + "\n# END");
    var users = new UserDirectory(Files.writeString(file, oldText), Set::of);
    String newText = oldText.replace("admin: false", "admin: true");

    Files.writeString(file, newText.substring(0, 16_384), StandardOpenOption.WRITE);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertThat(users.getUser("ana").isAdmin()).isFalse();

    Files.writeString(file, newText);
    assertThat(users.getUser("ana").isAdmin()).isTrue();
  }

  @Test
  void restartsWithNoMixtureThatAnAbortedCopyLeaves(@TempDir Path dataDirectory)
      throws IOException {
    Path file = writeUser(new User("ana", false, List.of()));
    String padding =
        IntStream.range(0, 2_000).mapToObj("# note %d\n"::formatted).collect(Collectors.joining());
    String oldText = Files.readString(file).replace("# END", padding + "# END");
    String newText = oldText.replace("admin: false", "admin: true");
    Supplier<UserDirectory> start = () -> new UserDirectory(file, Set::of, dataDirectory, false);
    Files.writeString(file, oldText);
    assertThat(start.get().getUser("ana").isAdmin()).isFalse();

    Files.writeString(file, newText.substring(0, 16_384), StandardOpenOption.WRITE);
    assertThatThrownBy(start::get).hasMessageContaining("half copied");

    Files.writeString(file, newText);
    assertThat(start.get().getUser("ana").isAdmin()).isTrue();
  }

  @Test
  void appliesTheRevocationsOfAFileInAnotherEncoding() throws IOException {
    writeUser(new User("kept", true, List.of()));
    Path file = writeUser(new User("removed", false, List.of()));
    var users = new UserDirectory(file, Set::of);
    UsersFile.updateAccounts(file, accounts -> accounts.users().remove("removed"));

    Files.writeString(
        file,
        Files.readString(file).replace("version:", "# Müller\nversion:"),
        StandardCharsets.ISO_8859_1);

    assertThat(users.findAccount("kept")).isPresent();
    assertThat(users.findAccount("removed")).isEmpty();
    assertThatThrownBy(() -> UsersFile.readAccounts(file))
        .hasMessageContaining("users.yaml:2: the text is not valid UTF-8");
  }

  @Test
  void grantsNothingFromAFileThatIsStillBeingOverwritten() throws IOException {
    Path file = writeUser(new User("a", false, List.of(Grant.parse("orders"))));
    var users = new UserDirectory(file, Set::of);

    try (var output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
      output.write(
          Files.readString(file)
              .replace("admin: false", "admin: true  ")
              .getBytes(StandardCharsets.UTF_8));
      assertThat(users.getUser("a").isAdmin()).isFalse();
    }

    await().until(() -> users.getUser("a").isAdmin());
  }

  @Test
  void neverWritesAFileThatItCannotRead() throws IOException {
    Path file = writeUser(new User("a", false, List.of()));

    assertThatThrownBy(() -> writeUser(new User(" ", false, List.of())))
        .hasMessageContaining("name");
    assertThat(UsersFile.readAccounts(file).users()).containsOnlyKeys("a");
  }

  @Test
  void givesANewIdentityToEachNameAddedToAFileOfAnEarlierRelease() throws IOException {
    Files.writeString(
        directory.resolve("users.yaml"),
        "version: 2\nusers: [{name: kept, password: '%s'}]".formatted(VERIFIER.formatText()));
    writeUser(new User("kept", true, List.of()));
    var users = new UserDirectory(writeUser(new User("added", false, List.of())), Set::of);

    assertThat(users.getUser("kept").getOwnerKey()).isEqualTo("kept");
    assertThat(users.getUser("added").getOwnerKey()).isEqualTo("added:1");
  }

  @Test
  void changesTheTargetOfASymbolicLink() throws IOException {
    Path file = writeUser(new User("removed", false, List.of()));

    UsersFile.updateAccounts(
        Files.createSymbolicLink(directory.resolve("link.yaml"), file),
        accounts -> accounts.users().clear());

    assertThat(UsersFile.readAccounts(file).users()).isEmpty();
  }

  @Test
  void rejectsPasswordsThatSaslPrepMapsToNothing() {
    assertThat(List.of("", "\u00AD", "\u200B")).noneMatch(VERIFIER::matchesPassword);
  }

  @Test
  void refusesChannelBindingDowngrade() {
    assertThatThrownBy(() ->
            new ScramExchange(VERIFIER, new byte[32])
                .processFirstMessage("SCRAM-SHA-256", "y,,n=,r=nonce"))
        .hasMessageContaining("channel binding");
  }

  private Path writeUser(User user) throws IOException {
    Path file = directory.resolve("users.yaml");
    UsersFile.updateAccounts(
        file, accounts -> accounts.users().put(user.name(), new Account(user, VERIFIER)));
    return file;
  }
}
