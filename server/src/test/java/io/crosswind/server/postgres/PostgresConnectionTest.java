package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Splitter;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.AuthenticationPolicy.ChannelBinding;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresConnectionTest {
  private static TestPostgres server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new TestPostgres(directory);
    server.executeScript(
        "postgres",
        """
        CREATE ROLE scram LOGIN PASSWORD 'sécret'; CREATE ROLE clear LOGIN PASSWORD 'sécret';
        SET password_encryption = md5; CREATE ROLE digest LOGIN PASSWORD 'sécret'\
        """);
    // The check command must log in without this privilege, to report that gateways need it.
    server.executeScript("postgres", "REVOKE ALL ON FUNCTION pg_postmaster_start_time FROM public");
    Path data = server.getDataDirectory();
    Files.writeString(
        data.resolve("pg_hba.conf"),
        """
        local all all trust
        host all scram 127.0.0.1/32 scram-sha-256
        host all digest 127.0.0.1/32 md5
        host all clear 127.0.0.1/32 password
        hostnossl all postgres 127.0.0.1/32 trust
        host all reader 127.0.0.1/32 trust
        """);
    createCertificate(data);
    Files.setPosixFilePermissions(
        data.resolve("server.key"), PosixFilePermissions.fromString("rw-------"));
    Files.setOwner(data.resolve("server.key"), Files.getOwner(data));
    server.executeScript("postgres", "ALTER SYSTEM SET ssl = on");
    server.executeScript("postgres", "SELECT pg_reload_conf()");
    TestPostgres.waitUntil(
        () -> server.queryLong("SELECT current_setting('ssl')::boolean::int") == 1);
  }

  private static void createCertificate(Path directory) throws Exception {
    createCertificate(directory, "rsa:2048");
  }

  private static void createCertificate(Path directory, String keyType) throws Exception {
    String command =
        "openssl req -x509 -newkey %s -nodes -subj /CN=localhost -keyout server.key -out server.crt"
            .formatted(keyType);
    assertThat(
            new ProcessBuilder(Splitter.on(' ').splitToList(command))
                .directory(directory.toFile())
                .start()
                .waitFor())
        .isZero();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void authenticatesWithEachMethodAndRejectsBadPasswords() {
    var endpoint = new Endpoint.Tcp("127.0.0.1", server.getPort(), Endpoint.TlsMode.DISABLE, null);
    for (String user : List.of("scram", "digest", "clear")) {
      try (var connection = openConnection(endpoint, user, "sécret")) {
        assertThat(connection.execute("SELECT user").getFirstRow().getString(0)).isEqualTo(user);
      }
      assertThatThrownBy(() -> openConnection(endpoint, user, "hunter2"))
          .hasMessageContaining("password authentication failed")
          .hasMessageNotContaining("hunter2");
      assertThatThrownBy(() -> openConnection(endpoint, user, null))
          .hasMessageContaining("none is configured");
    }
  }

  @Test
  void onlyPreferConnectsWithoutTlsAfterARejectionOrAFailedHandshake() {
    Path missingRoot = server.getDataDirectory().resolve("missing.crt");
    for (Path root : Arrays.asList(null, missingRoot)) {
      var prefer = new Endpoint.Tcp("127.0.0.1", server.getPort(), Endpoint.TlsMode.PREFER, root);
      try (var connection = openConnection(prefer, "postgres", null)) {
        assertThat(connection.execute("SELECT user").getFirstRow().getString(0))
            .isEqualTo("postgres");
      }
      var require = new Endpoint.Tcp("127.0.0.1", server.getPort(), Endpoint.TlsMode.REQUIRE, root);
      assertThatThrownBy(() -> openConnection(require, "postgres", null))
          .isInstanceOf(QueryException.class);
    }
  }

  @Test
  void verifiesCertificateAndHostNameAsTheModeRequires() {
    Path root = server.getDataDirectory().resolve("server.crt");
    int port = server.getPort();
    for (var endpoint :
        List.of(
            new Endpoint.Tcp("localhost", port, Endpoint.TlsMode.VERIFY_FULL, root),
            new Endpoint.Tcp("127.0.0.1", port, Endpoint.TlsMode.VERIFY_CA, root),
            new Endpoint.Tcp("127.0.0.1", port, Endpoint.TlsMode.REQUIRE, null))) {
      try (var connection = openConnection(endpoint, "scram", "sécret")) {
        assertThat(
                connection
                    .execute("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()")
                    .getFirstRow()
                    .getBoolean(0))
            .isTrue();
      }
    }
    for (var endpoint :
        List.of(
            new Endpoint.Tcp("127.0.0.1", port, Endpoint.TlsMode.VERIFY_FULL, root),
            new Endpoint.Tcp("localhost", port, Endpoint.TlsMode.VERIFY_FULL, null))) {
      assertThatThrownBy(() -> openConnection(endpoint, "reader", null))
          .hasMessageContaining("TLS handshake failed");
    }
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          scram,  sslmode=require&channel_binding=require,
          scram,  sslmode=require&channel_binding=disable,
          scram,  sslmode=disable&channel_binding=require, channel_binding=require needs
          clear,  sslmode=prefer&channel_binding=require,  uses "password" without channel binding
          digest, sslmode=require&channel_binding=require, uses "md5" without channel binding
          reader, sslmode=require&channel_binding=require, uses "none" without channel binding
          scram,  require_auth=scram-sha-256,
          clear,  require_auth=scram-sha-256,              method is "password"
          digest, 'require_auth=md5,none',
          reader, 'require_auth=md5,none',
          scram,  'require_auth=md5,none',                 method is "scram-sha-256"
          reader, 'require_auth=!password,!md5',
          digest, 'require_auth=!password,!md5',           method is "md5"
          reader, require_auth=!none,                      method is "none"
          scram,  sslmode=verify-ca,                       verify-ca requires sslrootcert=FILE
          scram,  'require_auth=md5,!none',                must negate all of its methods or none
          scram,  require_auth=scram,                      each method of require_auth must be
          scram,  channel_binding=on,                      channel_binding must be one of
          """)
  void urlRestrictsAuthentication(
      String user, String parameters, String expectedError, @TempDir Path directory) {
    String sources =
        "sources: [{name: s, region: r0, url: 'postgresql://%s@127.0.0.1:%d/postgres?%s', password_env: P}]\n"
            .formatted(user, server.getPort(), parameters);
    ThrowingCallable login =
        () -> {
          ClusterConfig config = TestConfigs.createConfig(directory, 1, sources);
          new PostgresDriver(_ -> "sécret")
              .inspectServer(
                  config.sources().getFirst().servers().getFirst(), config.security(), _ -> true);
        };
    if (expectedError == null) {
      assertThatCode(login).doesNotThrowAnyException();
    } else {
      assertThatThrownBy(login).hasMessageContaining(expectedError);
    }
  }

  /** The client is given another certificate than the server's, as behind a TLS proxy. */
  @ParameterizedTest
  @CsvSource({"rsa:2048, SCRAM channel binding check failed", "ed25519, has no channel binding"})
  void bindsTheChannelUnlessThatIsDisabled(
      String keyType, String expectedMessage, @TempDir Path directory) throws Exception {
    createCertificate(directory, keyType);
    X509Certificate otherCertificate;
    try (InputStream input = Files.newInputStream(directory.resolve("server.crt"))) {
      otherCertificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
    assertThatThrownBy(() -> authenticateWith(otherCertificate, ChannelBinding.PREFER))
        .hasMessageContaining(expectedMessage);
    authenticateWith(otherCertificate, ChannelBinding.DISABLE);
  }

  private static void authenticateWith(X509Certificate certificate, ChannelBinding channelBinding)
      throws IOException {
    var endpoint = new Endpoint.Tcp("127.0.0.1", server.getPort(), Endpoint.TlsMode.REQUIRE, null);
    var options =
        new ConnectionOptions(
            endpoint,
            "postgres",
            "scram",
            "sécret",
            Map.of(),
            new AuthenticationPolicy(channelBinding, null));
    Transport transport = Transport.open(endpoint);
    try (var _ = transport.socket()) {
      var writer = new MessageWriter(transport.output());
      writer.startUntypedMessage().writeInt(3 << 16).writeString("user").writeString("scram");
      writer.writeString("database").writeString("postgres").writeByte(0).finishMessage();
      writer.flush();
      new Authenticator(options, certificate, new MessageReader(transport.input()), writer)
          .authenticateUser();
    }
  }

  @Test
  void staysUsableAfterAnErrorSkipsACachedStatement() {
    try (var connection = server.openConnection("postgres")) {
      Command cached = Command.of("SELECT $1::int + 1", "1").withCaching();
      var failure =
          catchThrowableOfType(
              QueryException.class,
              () -> connection.executePipeline(List.of(Command.of("SELECT 1 / 0"), cached)));
      assertThat(failure.getError().sqlState()).isEqualTo("22012");
      for (int run = 0; run < 2; run++) {
        assertThat(connection.executePipeline(List.of(cached, cached)))
            .extracting(result -> result.getFirstRow().getLong(0))
            .containsExactly(2L, 2L);
      }
    }
  }

  @Test
  void skipsTheAnswersToTrailingSyncs() {
    try (var connection = server.openConnection("postgres")) {
      connection.enableTrailingSync();
      List<Command> first = List.of(Command.of("SELECT 1"));
      List<Command> failing = List.of(Command.of("SELECT 1 / 0"));
      connection.sendPipeline(first);
      connection.sendPipeline(List.of());
      connection.sendPipeline(failing);
      assertThat(connection.receivePipeline(first).getFirst().getFirstRow().getLong(0)).isOne();
      assertThat(connection.receivePipeline(List.of())).isEmpty();
      assertThatThrownBy(() -> connection.receivePipeline(failing))
          .hasMessageContaining("division by zero");
      connection.executeScript("BEGIN");
      assertThat(connection.isInTransaction()).isTrue();
      assertThat(connection.execute("SELECT 2").getFirstRow().getLong(0)).isEqualTo(2);
    }
  }

  @Test
  void preparesAgainAfterAQueuedParseFails() {
    try (var connection = server.openConnection("postgres")) {
      Command cached = Command.of("SELECT 7").withCaching();
      List<List<Command>> pipelines =
          List.of(
              List.of(cached, Command.of("BEGIN"), Command.of("SELECT 1 / 0")), List.of(cached));
      pipelines.forEach(connection::sendPipeline);
      pipelines.forEach(pipeline ->
          assertThatThrownBy(() -> connection.receivePipeline(pipeline))
              .isInstanceOf(QueryException.class));
      connection.execute("ROLLBACK");
      assertThat(connection.executePipeline(List.of(cached)).getFirst().getFirstRow().getLong(0))
          .isEqualTo(7);
    }
  }

  @Test
  void copiesDescribesAndStreamsInOnePipeline() {
    try (var connection = server.openConnection("postgres")) {
      byte[] line = "7\n".getBytes(UTF_8);
      List<Batch> batches = new ArrayList<>();
      List<CommandResult> results =
          connection.executePipeline(
              List.of(
                  Command.of("CREATE TEMP TABLE copied (n int)"),
                  Command.of("COPY copied FROM STDIN")
                      .withCopyInput(writer ->
                          IntStream.range(0, 50_000).forEach(_ -> writer.writeBytes(line, 0, 2))),
                  Command.describeStatement("SELECT n AS name FROM copied WHERE n = $1"),
                  Command.of("SELECT n, NULL FROM copied").withOutput(batches::add),
                  Command.of("SELECT repeat('x', 1000000)")));
      assertThat(results.get(1).tag()).isEqualTo("COPY 50000");
      assertThat(results.get(2).parameterTypeOids()).containsExactly(23);
      assertThat(results.get(2).fields().getFirst().name()).isEqualTo("name");
      assertThat(TestBatches.listRows(batches))
          .hasSize(50_000)
          .containsOnly(Arrays.asList("7", null));
      assertThat(results.get(4).getFirstRow().getString(0)).hasSize(1_000_000);
    }
  }

  @Test
  void arrayLiteralsKeepEveryValue() {
    List<String> fragments =
        List.of(
            "", "NULL", "null", "\"", "\\", "{", "}", ",", " ", "\n", "'", "é", "\u00a0", "😀", "a",
            "1", ";");
    var random = new Random(1);
    try (var connection = server.openConnection("postgres")) {
      for (int run = 0; run < 200; run++) {
        List<List<String>> rows = new ArrayList<>();
        for (int count = random.nextInt(20); count > 0; count--) {
          String value =
              random
                  .ints(random.nextInt(4), 0, fragments.size())
                  .mapToObj(fragments::get)
                  .collect(Collectors.joining());
          rows.add(Collections.singletonList(random.nextInt(8) == 0 ? null : value));
        }
        byte[] literal =
            ArrayLiterals.encodeColumns(BatchBuilder.createBatches(1, rows), 1).getFirst();
        CommandResult result =
            connection
                .executePipeline(
                    List.of(Command.of("SELECT unnest($1::text[])").withParameter(literal)))
                .getFirst();
        assertThat(TestBatches.listRows(result.batches())).isEqualTo(rows);
      }
    }
  }

  private static PostgresConnection openConnection(
      Endpoint endpoint, String user, String password) {
    return PostgresConnection.open(
        new ConnectionOptions(endpoint, "postgres", user, password, Map.of()));
  }
}
