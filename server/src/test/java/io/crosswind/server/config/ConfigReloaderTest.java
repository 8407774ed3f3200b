package io.crosswind.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConfigReloaderTest {
  private static final String TEXT =
      """
      nodes:
      - {id: a, region: r, host: 127.0.0.1, sql_port: 1, http_port: 2, cluster_port: 3}
      sources:
      - {name: eu, region: r, url: 'postgresql://reader@eu/orders?sslrootcert=source-ca.pem'}
      - {name: us, region: r, url: 'postgresql://reader@us/orders'}
      tables:
      - name: orders
        partitions:
        - {source: eu}
        - source: us
          table: order_header
      limits:
        result_retention_s: 86400
      views:
      - name: eu_orders
        sql: |-
          SELECT id FROM orders
          WHERE region = 'eu'
      """;
  private static final String MARKED_TEXT = "# BEGIN crosswind\n%s# END crosswind\n";

  private Path file;

  @BeforeEach
  void writeFile(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("crosswind.yaml"), TEXT);
  }

  @Test
  void appliesNoPrefixOfTheAppliedFile() throws IOException {
    var reloader = new ConfigReloader(file, "a");
    for (int length = 0; length <= TEXT.length(); length++) {
      assertThat(reloadText(reloader, TEXT.substring(0, length)))
          .as(TEXT.substring(0, length))
          .isEmpty();
    }
  }

  @Test
  void appliesNoPrefixOfAFileWithAnAppendedEntry() throws IOException {
    String entry = "- name: us_orders\n  sql: |\n    SELECT id FROM orders\n    WHERE id < 100\n";
    var reloader = new ConfigReloader(file, "a");

    for (String text : List.of(TEXT + entry, MARKED_TEXT.formatted(TEXT + entry).strip())) {
      for (int length = 0; length < text.length(); length++) {
        String prefix = text.substring(0, length);
        assertThat(reloadText(reloader, prefix)).as(prefix).isEmpty();
      }
    }
    assertThat(reloadText(reloader, MARKED_TEXT.formatted(TEXT + entry))).isPresent();
  }

  @Test
  void refusesAFileThatEndsInsideAnUnquotedValueAtStartup() throws IOException {
    for (String ending : List.of("table: order", "result_retention_s: 864", "WHERE region ")) {
      Files.writeString(file, TEXT.substring(0, TEXT.indexOf(ending)) + ending);

      assertThatThrownBy(() -> new ConfigReloader(file, "a"))
          .hasMessageContainingAll("may be incomplete", "# BEGIN crosswind", "# END crosswind");
    }
    for (String ending :
        List.of(
            "- {name: v, sql: SELECT 1}",
            "- name: v\n  sql: 'SELECT 1'",
            "- name: 😀\n  sql: SELECT 1 # end")) {
      Files.writeString(file, TEXT + ending);

      assertThat(new ConfigReloader(file, "a").getConfig().views()).hasSize(2);
    }
  }

  @Test
  void loadsNoPrefixOfAFileWithMarkers() throws IOException {
    String text = MARKED_TEXT.formatted(TEXT).strip();
    for (int length = 0; length < text.length(); length++) {
      Files.writeString(file, text.substring(0, length));
      assertThatThrownBy(() -> new ConfigReloader(file, "a")).isInstanceOf(ConfigException.class);
    }
    Files.writeString(file, "\uFEFF" + text.replace("\n", "\r\n"));
    assertThat(new ConfigReloader(file, "a").getConfig().views()).hasSize(1);
  }

  @Test
  void appliesNoFileThatIsStillBeingOverwritten() throws IOException {
    var reloader = new ConfigReloader(Files.writeString(file, MARKED_TEXT.formatted(TEXT)), "a");
    String text = MARKED_TEXT.formatted(TEXT.replace("86400", "3600").replace("'eu'", "'emea'"));
    int splitIndex = text.indexOf("3600") + 2;

    try (var output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
      output.write(text.substring(0, splitIndex).getBytes(StandardCharsets.UTF_8));
      // Each write must change the stamp, also within one tick of the file system's clock.
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      assertThat(reloader.pollChange().or(reloader::pollChange)).isEmpty();
      output.write(text.substring(splitIndex).getBytes(StandardCharsets.UTF_8));
    }

    await().until(() -> reloader.pollChange().isPresent());
    assertThat(reloader.getConfig().views().getFirst().sql()).contains("emea");
  }

  @Test
  void appliesNoMixtureThatAnAbortedCopyLeaves() throws IOException {
    String padding = "#".repeat(16_384) + "\n";
    String oldText = MARKED_TEXT.formatted(TEXT.replace("views:", padding + "views:"));
    String newText = oldText.replace("86400", "60").replace("'eu'", "'emea'");
    var reloader = new ConfigReloader(Files.writeString(file, oldText), "a");

    Files.writeString(file, newText.substring(0, 16_384), StandardOpenOption.WRITE);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assertThat(reloader.pollChange().or(reloader::pollChange).or(reloader::pollChange)).isEmpty();

    assertThat(reloadText(reloader, newText)).isPresent();
    Path copy = Files.writeString(file.resolveSibling("copy"), newText.replace(" 60", " 70"));
    Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
    assertThat(reloader.pollChange().or(reloader::pollChange)).isPresent();
  }

  @Test
  void appliesAFileThatWasDeletedAndCreatedWithTheSameSize() throws IOException {
    String oldText = MARKED_TEXT.formatted(TEXT.replace("views:", "#".repeat(16_384) + "\nviews:"));
    var reloader = new ConfigReloader(Files.writeString(file, oldText), "a");
    // The file system's clock advances in ticks of up to 10 ms.
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));

    // As after git checkout, ext4 gives the new file the same inode number.
    Files.delete(file);

    assertThat(reloadText(reloader, oldText.replace("86400", "86401"))).isPresent();
  }

  @Test
  void restartsWithNoMixtureThatAnAbortedCopyLeaves(@TempDir Path dataDirectory)
      throws IOException {
    String padding =
        IntStream.range(0, 2_000).mapToObj("# note %d\n"::formatted).collect(Collectors.joining());
    String oldText = MARKED_TEXT.formatted(TEXT.replace("views:", padding + "views:"));
    String newText = oldText.replace("86400", "60").replace("'eu'", "'emea'");
    Runnable start = () -> new ConfigReloader(file, "a").checkForAbortedCopy(dataDirectory);
    var reloader = new ConfigReloader(Files.writeString(file, TEXT.replace("86400", "90")), "a");
    reloader.checkForAbortedCopy(dataDirectory);
    assertThat(reloadText(reloader, oldText)).isPresent();
    start.run();

    Files.writeString(file, newText.substring(0, 16_384), StandardOpenOption.WRITE);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(start::run).hasMessageContainingAll("half copied", "rename it");
    }

    Files.writeString(file, newText);
    start.run();
    for (String editedText :
        List.of(newText.replace(": 60", ": 61"), newText.replace("emea", "apac"))) {
      Files.writeString(file, editedText);
      start.run();
    }
    Path copy = Files.writeString(file.resolveSibling("copy"), newText.replace(" 60", " 70"));
    Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
    start.run();
  }

  @Test
  @ExpectedToFail(
      value = "without an earlier reading, a mixture equals a file that was edited by hand",
      withExceptions = AssertionError.class)
  void startsWithNoMixtureThatAnAbortedCopyLeaves() throws IOException {
    String oldText = MARKED_TEXT.formatted(TEXT.replace("views:", "#".repeat(16_384) + "\nviews:"));
    String newText = oldText.replace("86400", "60").replace("'eu'", "'emea'");
    Files.writeString(file, oldText);
    Files.writeString(file, newText.substring(0, 16_384), StandardOpenOption.WRITE);

    assertThatThrownBy(() -> new ConfigReloader(file, "a")).isInstanceOf(ConfigException.class);
  }

  @Test
  void startsWithAUsersFileOnlyBetweenBothMarkers() throws IOException {
    String text = TEXT + "security: {users_file: users.yaml}\n";
    Files.writeString(file, text);
    assertThatThrownBy(() -> new ConfigReloader(file, "a"))
        .hasMessageContainingAll("starts only if", "# BEGIN crosswind", "# END crosswind");

    Files.writeString(file, MARKED_TEXT.formatted(text));
    assertThat(new ConfigReloader(file, "a").getConfig().security().usersFile()).isNotNull();
  }

  @Test
  void appliesEditsOnlyBetweenBothMarkers() throws IOException {
    for (String text :
        List.of(
            TEXT + "- {name: v, sql: SELECT 1}\n",
            TEXT.replace("  - {source: eu}\n", ""),
            TEXT.replace("'eu'", "'emea'"),
            TEXT.replace("86400", "864"),
            TEXT.substring(0, TEXT.indexOf("views:")))) {
      var reloader = new ConfigReloader(Files.writeString(file, TEXT), "a");
      for (String format :
          List.of("%s", "%s# END crosswind\n", MARKED_TEXT + "planner: {live_costs: false}\n")) {
        assertThat(reloadText(reloader, format.formatted(text))).as(format).isEmpty();
      }
      String savedText = "\uFEFF# Header\n---\n" + MARKED_TEXT.formatted(text).strip();
      assertThat(reloadText(reloader, savedText.replace("\n", "\r\n"))).as(text).isPresent();
    }
  }

  /** Like chown, the second write changes neither the size, the modification time nor the inode. */
  @Test
  void readsAnUnreadableFileAgainAlthoughItsStampIsUnchanged() throws IOException {
    var reloader = new ConfigReloader(file, "a");
    byte[] bytes =
        MARKED_TEXT.formatted(TEXT.replace("86400", "60")).getBytes(StandardCharsets.UTF_8);
    byte[] undecodable = bytes.clone();
    undecodable[1] = (byte) 0xFF;
    var modificationTime = Files.getLastModifiedTime(Files.write(file, undecodable));
    assertThat(reloader.pollChange().or(reloader::pollChange)).isEmpty();
    Files.setLastModifiedTime(Files.write(file, bytes), modificationTime);
    assertThat(reloader.pollChange().orElseThrow().limits().resultRetentionSeconds()).isEqualTo(60);
  }

  @Test
  void rootCertificateIsRelativeToTheFile() {
    assertThat(ConfigLoader.loadConfig(file).listServers().getFirst().url().sslRootCert())
        .isEqualTo(file.resolveSibling("source-ca.pem").toString());
  }

  private Optional<ClusterConfig> reloadText(ConfigReloader reloader, String text)
      throws IOException {
    Files.writeString(file, text);
    return reloader.pollChange().or(reloader::pollChange);
  }

  @Test
  void replicaMustNameItsSourcesDatabase() throws IOException {
    Files.writeString(
        file,
        TEXT.replace(
            "us/orders'",
            "us/orders', replicas: [{name: r1, region: r, url: 'postgresql://reader@r1/old'}]"));
    assertThatThrownBy(() -> ConfigLoader.loadConfig(file))
        .hasMessageContaining("must name its source's database \"orders\"");
  }
}
