package io.crosswind.server.postgres;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The address of a PostgreSQL server. */
public sealed interface Endpoint {
  /** The values of libpq's {@code sslmode}, except {@code allow}. */
  enum TlsMode {
    DISABLE,
    PREFER,
    REQUIRE,
    VERIFY_CA,
    VERIFY_FULL
  }

  /** PEM files: a certificate with its chain, and its unencrypted key. */
  record ClientCertificate(Path certificateFile, Path keyFile) {}

  /**
   * A TCP address.
   *
   * @param rootCertificateFile PEM certificates to trust, or null for the JDK's trust store
   */
  record Tcp(
      String host,
      int port,
      TlsMode tlsMode,
      @Nullable Path rootCertificateFile,
      @Nullable ClientCertificate clientCertificate)
      implements Endpoint {
    public Tcp(String host, int port, TlsMode tlsMode, @Nullable Path rootCertificateFile) {
      this(host, port, tlsMode, rootCertificateFile, null);
    }

    @Override
    public String toString() {
      return host + ":" + port;
    }
  }

  /** A Unix-domain socket, such as {@code DIRECTORY/.s.PGSQL.5432}. */
  record UnixSocket(Path socketFile) implements Endpoint {
    @Override
    public String toString() {
      return socketFile.toString();
    }
  }
}
