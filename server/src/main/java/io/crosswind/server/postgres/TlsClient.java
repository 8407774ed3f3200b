package io.crosswind.server.postgres;

import io.crosswind.server.postgres.Endpoint.TlsMode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Starts TLS on a connected socket, with the checks that libpq makes for each {@link TlsMode}. */
final class TlsClient {
  private TlsClient() {}

  static SSLSocket startHandshake(Socket socket, Endpoint.Tcp endpoint) throws IOException {
    SSLSocket tlsSocket =
        (SSLSocket)
            createSocketFactory(endpoint)
                .createSocket(socket, endpoint.host(), endpoint.port(), true);
    if (endpoint.tlsMode() == TlsMode.VERIFY_FULL) {
      SSLParameters parameters = tlsSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
    }
    try {
      tlsSocket.startHandshake();
    } catch (SSLException failure) {
      throw new SSLException(
          "TLS handshake failed (check sslrootcert and the host name): " + failure.getMessage(),
          failure);
    }
    return tlsSocket;
  }

  private static SSLSocketFactory createSocketFactory(Endpoint.Tcp endpoint) throws IOException {
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    Path rootCertificateFile = endpoint.rootCertificateFile();
    if (rootCertificateFile != null) {
      try {
        builder.trustManager(rootCertificateFile.toFile());
      } catch (IllegalArgumentException failure) {
        throw new SSLException(
            "sslrootcert " + rootCertificateFile + " is not a readable PEM certificate", failure);
      }
    } else if (endpoint.tlsMode() == TlsMode.PREFER || endpoint.tlsMode() == TlsMode.REQUIRE) {
      builder.trustManager(InsecureTrustManagerFactory.INSTANCE);
    }
    Endpoint.ClientCertificate client = endpoint.clientCertificate();
    if (client != null) {
      try {
        builder.keyManager(client.certificateFile().toFile(), client.keyFile().toFile());
      } catch (IllegalArgumentException failure) {
        // An SSLException would make sslmode=prefer continue without TLS, and hide the cause.
        throw new IOException(
            "sslcert and sslkey must be readable PEM files, the key without a passphrase: "
                + failure.getMessage(),
            failure);
      }
    }
    return ((JdkSslContext) builder.build()).context().getSocketFactory();
  }
}
