package io.crosswind.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.server.node.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Calls the HTTP API of one node as one user. */
public final class ApiClient implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient client;
  private final String baseUrl;
  private final String authorization;

  /** A response; {@code body} is parsed on demand. */
  public record Response(int status, HttpHeaders headers, String body) {
    public JsonNode parseJson() throws IOException {
      return MAPPER.readTree(body);
    }
  }

  public ApiClient(TestCluster cluster, int nodeIndex, String user, String password)
      throws IOException, GeneralSecurityException {
    HttpClient.Builder builder = HttpClient.newBuilder();
    if (cluster.isSecured()) {
      builder.sslContext(createTlsContext(cluster.getAuthorityFile()));
    }
    client = builder.build();
    baseUrl =
        "%s://127.0.0.1:%d"
            .formatted(
                cluster.isSecured() ? "https" : "http", cluster.getNode(nodeIndex).httpPort());
    authorization =
        "Basic "
            + Base64.getEncoder()
                .encodeToString((user + ":" + password).getBytes(StandardCharsets.UTF_8));
  }

  /** {@code headers} alternate between name and value. */
  public Response sendRequest(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", authorization);
    for (int index = 0; index < headers.length; index += 2) {
      request.setHeader(headers[index], headers[index + 1]);
    }
    HttpResponse<String> response =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    return new Response(response.statusCode(), response.headers(), response.body());
  }

  public Response getPath(String path) {
    return sendRequest("GET", path, "");
  }

  public Response postSql(String sql, String... headers) {
    return sendRequest(
        "POST", "/v1/queries", MAPPER.createObjectNode().put("sql", sql).toString(), headers);
  }

  /** Waits for the query that {@code submission} acknowledges, and returns its path. */
  public String waitForQuery(Response submission) throws IOException {
    String path =
        submission
            .headers()
            .firstValue("Location")
            .orElseThrow(() -> new AssertionError(submission.body()));
    getPath(path + "?wait_ms=90000");
    return path;
  }

  @Override
  public void close() {
    client.close();
  }

  private static SSLContext createTlsContext(Path authorityFile)
      throws IOException, GeneralSecurityException {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    try (InputStream input = Files.newInputStream(authorityFile)) {
      trustStore.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    return context;
  }
}
