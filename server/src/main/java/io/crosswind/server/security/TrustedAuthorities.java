package io.crosswind.server.security;

import io.crosswind.server.config.ConfigException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Creates the TLS sockets for an identity provider. */
final class TrustedAuthorities {
  private TrustedAuthorities() {}

  /** A null {@code authorityFile} selects the JDK's authorities. Throws ConfigException. */
  static SSLSocketFactory createSocketFactory(@Nullable Path authorityFile) {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      if (authorityFile != null) {
        builder.trustManager(authorityFile.toFile());
      }
      return ((JdkSslContext) builder.build()).context().getSocketFactory();
    } catch (SSLException | IllegalArgumentException failure) {
      throw new ConfigException(
          "%s: ca_file must be a readable file of PEM certificates".formatted(authorityFile),
          failure);
    }
  }
}
