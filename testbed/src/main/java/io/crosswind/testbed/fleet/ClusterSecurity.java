package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** The certificates and the one user of a cluster that runs with TLS and passwords. */
record ClusterSecurity(Path authorityFile) {
  static final Map<String, String> CONFIGURATION =
      Map.of("certificate_dir", "certificates", "users_file", "users.yaml");

  private static final String PASSWORD = "analyst";

  static ClusterSecurity createFiles(Path launcher, Path configurationFile) {
    String command = launcher.toAbsolutePath().toString();
    String option = "--config=" + configurationFile;
    Commands.runCommand(command, "create-certificates", option);
    Commands.runCommand(List.of(command, "add-user", "analyst", "--grant=*", option), PASSWORD);
    return new ClusterSecurity(configurationFile.resolveSibling("certificates/ca.crt"));
  }

  String formatJdbcOptions() {
    return "password=%s&sslmode=verify-full&sslrootcert=%s".formatted(PASSWORD, authorityFile);
  }

  SSLSocketFactory createSocketFactory() throws IOException {
    try (InputStream input = Files.newInputStream(authorityFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      trustStore.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
      var trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new TestbedException("cannot trust " + authorityFile, e);
    }
  }
}
