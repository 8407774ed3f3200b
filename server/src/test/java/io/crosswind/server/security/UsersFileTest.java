package io.crosswind.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(new UserDirectory(file).getUser(name)).isEqualTo(user);
    assertThat(Files.readString(file)).doesNotContain("secret");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void keepsPreviousUsersIfFileBecomesInvalid() throws IOException {
    Path file = writeUser(new User("a", true, List.of()));
    var users = new UserDirectory(file);
    Files.writeString(file, "users:\n  - {name: a, password: plaintext}\n");
    assertThat(users.getVerifier("a").matchesPassword("secret")).isTrue();
    assertThatThrownBy(() -> new UserDirectory(file))
        .hasMessageContaining("users.yaml:2: users[0].password")
        .hasMessageNotContaining("plaintext");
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
