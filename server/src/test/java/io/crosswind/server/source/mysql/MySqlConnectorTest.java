package io.crosswind.server.source.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node sends to a mock server, which no real server would ask for. */
@Timeout(60)
class MySqlConnectorTest {
  private static final String PASSWORD = "source-password";
  private static final String OK_PACKET = "\0\0\0\2\0\0\0";

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  MySqlConnectorTest() throws IOException {}

  @AfterEach
  void closeListener() throws IOException {
    listener.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql_clear_password", "mysql_native_password"})
  void sendsNoLoginToAServerWithAnUntrustedCertificate(String plugin, @TempDir Path directory)
      throws Exception {
    assertNoLogin(plugin, directory, "");
  }

  /** The certificate's common name is the URL's host, and its only DNS name is another. */
  @Test
  void sendsNoLoginToAServerWithTheCertificateOfAnotherHost(@TempDir Path directory)
      throws Exception {
    assertNoLogin(
        "mysql_native_password", directory, "&sslrootcert=" + directory.resolve("root.crt"));
  }

  /** A server counts a handshake without a login request toward {@code max_connect_errors}. */
  @Test
  @ExpectedToFail(
      value = "the driver abandons the handshake after it has rejected the certificate",
      withExceptions = AssertionError.class)
  void completesTheHandshakeWithoutItsPasswordAfterAnUntrustedCertificate(@TempDir Path directory)
      throws Exception {
    assertThat(readLoginRequest("mysql_native_password", directory, "")).contains("crosswind-ping");
  }

  private void assertNoLogin(String plugin, Path directory, String urlSuffix) throws Exception {
    assertThat(readLoginRequest(plugin, directory, urlSuffix)).isEmpty();
  }

  private String readLoginRequest(String plugin, Path directory, String urlSuffix)
      throws Exception {
    SSLContext context = createSelfSignedContext(directory.resolve("keys.p12"));
    Future<String> loginRequest =
        startServer(() -> {
          try (Socket socket = listener.accept()) {
            writeGreeting(socket, plugin);
            readPacket(socket);
            try (Socket secured = context.getSocketFactory().createSocket(socket, null, true)) {
              return readPacket(secured);
            } catch (IOException _) {
              return "";
            }
          }
        });
    assertThatThrownBy(() -> openConnection("verify-full" + urlSuffix))
        .isInstanceOf(QueryException.class);
    return loginRequest.get();
  }

  @Test
  void uploadsNoFileThatAStatementNames(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("secret"), "content");
    Future<String> upload =
        startServer(() -> {
          try (Socket socket = acceptLogin()) {
            while (!readPacket(socket).contains("SHOW CREATE TABLE")) {
              writePacket(socket, 1, OK_PACKET);
            }
            writePacket(socket, 1, "\373" + file);
            return readPacket(socket);
          }
        });
    try (MySqlConnection connection = openConnection("disable")) {
      assertThatThrownBy(() ->
              connection.executeQuery(
                  "SHOW CREATE TABLE `LOAD DATA LOCAL INFILE '%s'`".formatted(file)))
          .isInstanceOf(QueryException.class);
    }
    assertThat(upload.get()).isEmpty();
  }

  @Test
  void readsAConnectionIdAsUnsigned() throws Exception {
    Future<String> server =
        startServer(() -> {
          try (Socket socket = acceptLogin()) {
            while (!readPacket(socket).isEmpty()) {
              writePacket(socket, 1, OK_PACKET);
            }
            return "";
          }
        });
    try (MySqlConnection connection = openConnection("disable")) {
      assertThat(connection.getId()).isEqualTo(0x8000_0001L);
    }
    server.get();
  }

  private MySqlConnection openConnection(String sslMode) {
    SourceUrl url =
        SourceUrl.parseUrl(
            "mysql://reader@localhost:%d/shop?sslmode=%s"
                .formatted(listener.getLocalPort(), sslMode));
    return new MySqlConnector(
            new ServerConfig("my", "my", "near", false, url, "PASSWORD", null, null),
            new SecurityConfig(false, null, null),
            _ -> PASSWORD)
        .openConnection();
  }

  private Socket acceptLogin() throws IOException {
    Socket socket = listener.accept();
    writeGreeting(socket, "mysql_native_password");
    readPacket(socket);
    writePacket(socket, 2, OK_PACKET);
    return socket;
  }

  private static Future<String> startServer(Callable<String> server) {
    var task = new FutureTask<>(server);
    Thread.startVirtualThread(task);
    return task;
  }

  private static SSLContext createSelfSignedContext(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=localhost",
                "-ext",
                "san=dns:other.example",
                "-storepass",
                PASSWORD,
                "-keystore",
                file.toString())
            .start();
    assertThat(process.waitFor()).isZero();
    var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    KeyStore keys = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    Files.write(file.resolveSibling("root.crt"), keys.getCertificate("mykey").getEncoded());
    keyManagers.init(keys, PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), null, null);
    return context;
  }

  /** Protocol 10 with the connection ID 2^31 + 1, TLS and authentication plugins. */
  private static void writeGreeting(Socket socket, String plugin) throws IOException {
    writePacket(
        socket,
        0,
        "\n8.4.0\0"
            + "\1\0\0\200"
            + "abcdefgh\0"
            + "\11\252"
            + "\55\2\0"
            + "\13\0\25"
            + "\0".repeat(10)
            + "abcdefghijkl\0"
            + plugin
            + "\0");
  }

  private static void writePacket(Socket socket, int sequenceNumber, String payload)
      throws IOException {
    socket
        .getOutputStream()
        .write(
            ((char) payload.length() + "\0\0" + (char) sequenceNumber + payload)
                .getBytes(ISO_8859_1));
  }

  /** Returns the empty string at the end of the stream. */
  private static String readPacket(Socket socket) throws IOException {
    byte[] header = socket.getInputStream().readNBytes(4);
    int length =
        header.length < 4 ? 0 : Byte.toUnsignedInt(header[0]) | Byte.toUnsignedInt(header[1]) << 8;
    return new String(socket.getInputStream().readNBytes(length), ISO_8859_1);
  }
}
