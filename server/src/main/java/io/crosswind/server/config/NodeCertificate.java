package io.crosswind.server.config;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** The PEM files that identify one node. Methods throw {@link ConfigException}. */
public record NodeCertificate(Path authorityFile, Path certificateFile, Path keyFile) {
  public static NodeCertificate locateFiles(Path directory, String nodeId) {
    return new NodeCertificate(
        directory.resolve("ca.crt"),
        directory.resolve(nodeId + ".crt"),
        directory.resolve(nodeId + ".key"));
  }

  /** Returns the node's files; empty if the cluster has no TLS. */
  public static Optional<NodeCertificate> findFiles(SecurityConfig security, String nodeId) {
    return Optional.ofNullable(security.certificateDirectory())
        .map(directory -> locateFiles(directory, nodeId));
  }

  /** Returns a context for the SQL and HTTP listeners, which ask for no client certificate. */
  public SSLContext createListenerContext() {
    return ((JdkSslContext) createPeerContext(false)).context();
  }

  /** Returns a context for mutual TLS that trusts only the cluster's authority. */
  public SslContext createPeerContext(boolean isClient) {
    try {
      SslContextBuilder builder =
          isClient
              ? SslContextBuilder.forClient().keyManager(certificateFile.toFile(), keyFile.toFile())
              : SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile());
      return builder
          .sslProvider(SslProvider.JDK)
          .protocols("TLSv1.3")
          .trustManager(authorityFile.toFile())
          .clientAuth(ClientAuth.REQUIRE)
          // Peers are identified by the node ID in the certificate's subject, not by address.
          .endpointIdentificationAlgorithm(null)
          .build();
    } catch (SSLException | IllegalArgumentException failure) {
      throw new ConfigException(
          "cannot load the TLS files in security.certificate_dir (%s); \"crosswind create-certificates\" writes them"
              .formatted(failure.getMessage()),
          failure);
    }
  }
}
