package io.crosswind.server.cli;

import io.crosswind.server.config.CertificateAuthority;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeCertificate;
import io.crosswind.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "create-certificates",
    description =
        "Creates the cluster's certificate authority and each node's certificate in security.certificate_dir. Existing files are kept.")
final class CreateCertificatesCommand implements Callable<Integer> {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--name",
      paramLabel = "HOST",
      description =
          "A further host name or address that clients connect to, such as a load balancer's. Default: those of the last run with this option.")
  private List<String> extraNames = List.of();

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.loadConfig();
    Path directory = config.security().certificateDirectory();
    if (directory == null) {
      throw configOption.createMissingKeyError("security.certificate_dir");
    }
    CertificateAuthority authority = CertificateAuthority.openDirectory(directory);
    List<String> names = updateExtraNames(directory.resolve("extra-names.txt"));
    for (NodeConfig node : config.nodes()) {
      boolean isCreated = authority.issueCertificate(node, names);
      System.out.printf(
          "%s: %s%n",
          NodeCertificate.locateFiles(directory, node.id()).certificateFile(),
          isCreated
              ? "created for "
                  + Stream.concat(Stream.of(node.host()), names.stream())
                      .collect(Collectors.joining(", "))
              : "kept");
      if (!isCreated && !extraNames.isEmpty()) {
        System.out.printf(
            "warning: %s was not added to that certificate; to add it, delete the node's .crt and .key files and repeat this command%n",
            String.join(", ", extraNames));
      }
    }
    System.out.println(
        "Give each node ca.crt and its own .crt and .key files, and clients ca.crt. No node needs ca.key: keep it private.");
    return 0;
  }

  /**
   * Stores the values of {@code --name} in {@code file}, if any, and returns those that it holds. A
   * renewed or added node's certificate thus has the names that clients verify.
   */
  private List<String> updateExtraNames(Path file) throws IOException {
    if (!extraNames.isEmpty()) {
      Files.write(file, extraNames);
    }
    return Files.exists(file)
        ? Files.readAllLines(file).stream()
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .toList()
        : List.of();
  }
}
