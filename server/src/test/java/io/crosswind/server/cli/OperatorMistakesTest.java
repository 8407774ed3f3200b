package io.crosswind.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.security.UsersFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorMistakesTest {
  @TempDir private Path directory;

  @Test
  void nodeThatHadAUsersFileRefusesAFileThatIsCutBeforeItsSecuritySection() throws IOException {
    TestConfigs.createConfig(directory, 1, "sources: []\n");
    Files.createFile(directory.resolve("users-history.json"));
    // Without the check, the start would end at this file with another error.
    Files.writeString(directory.resolve("node-id"), "other\n");
    var errors = new StringWriter();

    int exitCode =
        Main.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(
                "server",
                "--config=" + directory.resolve("crosswind.yaml"),
                "--node=n0",
                "--data-dir=" + directory);

    assertThat(exitCode).isOne();
    assertThat(errors.toString()).contains("# BEGIN crosswind", "# END crosswind");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "security: {users_file: users.yaml} | # BEGIN crosswind",
        "security: {certificate_dir: missing} | cannot load the TLS files"
      })
  void startThatFailsOnItsConfigurationLeavesTheDirectoryToTheEarlierRelease(
      String section, String expectedError) throws IOException {
    TestConfigs.createConfig(directory, 1, "sources: []\n" + section + "\n");
    Path configFile = directory.resolve("crosswind.yaml");
    Files.writeString(
        configFile, "# BEGIN crosswind\n" + Files.readString(configFile) + "# END crosswind\n");
    Path usersFile = directory.resolve("users.yaml");
    UsersFile.updateAccounts(usersFile, accounts -> accounts.groups().put("sales", List.of()));
    Files.write(
        usersFile,
        Files.readAllLines(usersFile).stream().filter(line -> !line.startsWith("#")).toList());
    // Under root, PostgreSQL runs as another user.
    directory.toFile().setExecutable(true, false);
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    Path idFile = Files.writeString(dataDirectory.resolve("node-id"), "n0\n");

    String output =
        TestCluster.runProcess(
            createCommand("server", "--node=n0", "--data-dir=" + dataDirectory), "");

    assertThat(output).contains(expectedError).endsWith("exit code 1");
    assertThat(Files.readString(idFile)).isEqualTo("n0\n");
    assertThat(dataDirectory.resolve("history")).doesNotExist();
  }

  @Test
  void checkNamesAGroupThatTheUsersFileLacks() throws IOException {
    UsersFile.updateAccounts(
        directory.resolve("users.yaml"), accounts -> accounts.groups().put("sales", List.of()));
    String sections =
        """
        sources: []
        security: {users_file: users.yaml}
        limits: {groups: [{group: sales, query_timeout_ms: 1000}, {group: slaes, query_timeout_ms: 1000}]}
        """;

    assertThat(
            ClusterChecker.checkCluster(TestConfigs.createConfig(directory, 1, sections))
                .formatReport())
        .contains("has no group \"slaes\"")
        .doesNotContain("has no group \"sales\"");
  }

  @Test
  void createCertificatesReportsANameThatItDoesNotAdd() throws IOException {
    TestConfigs.createConfig(
        directory, 1, "sources: []\nsecurity: {certificate_dir: certificates}\n");
    ProcessBuilder command = createCommand("create-certificates", "--name=sql.example");

    assertThat(TestCluster.runProcess(command, "")).contains("created").doesNotContain("warning");
    assertThat(TestCluster.runProcess(command, "")).contains("sql.example was not added");
  }

  @Test
  void renewedCertificateKeepsTheLoadBalancersName() throws IOException, CertificateException {
    TestConfigs.createConfig(
        directory, 1, "sources: []\nsecurity: {certificate_dir: certificates}\n");
    TestCluster.runProcess(createCommand("create-certificates", "--name=sql.example"), "");
    Path certificateFile = directory.resolve("certificates/n0.crt");
    Files.delete(certificateFile);
    Files.delete(directory.resolve("certificates/n0.key"));

    String output = TestCluster.runProcess(createCommand("create-certificates"), "");

    try (InputStream input = Files.newInputStream(certificateFile)) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      assertThat(certificate.getSubjectAlternativeNames()).contains(List.of(2, "sql.example"));
    }
    assertThat(output).contains("created for 127.0.0.1, sql.example");
  }

  private ProcessBuilder createCommand(String... arguments) {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    builder.command().addAll(List.of(arguments));
    builder.command().add("--config=" + directory.resolve("crosswind.yaml"));
    return builder;
  }
}
