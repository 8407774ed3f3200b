package io.crosswind.server.cli;

import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.security.Grant;
import java.util.List;
import picocli.CommandLine.Option;

/** The grants of a user or a group. */
final class GrantOptions {
  @Option(
      names = "--grant",
      split = ",",
      paramLabel = "TABLE",
      description = "What may be read: TABLE, VIEW, SOURCE.TABLE, SOURCE.*, public.* or *.")
  private List<String> grants = List.of();

  List<Grant> parseGrants() {
    try {
      return grants.stream().map(String::strip).map(Grant::parse).toList();
    } catch (IllegalArgumentException failure) {
      throw new ConfigException(String.valueOf(failure.getMessage()), failure);
    }
  }

  void warnOfUnknownNames(ClusterConfig config) {
    parseGrants().stream()
        .filter(grant -> !grant.matchesConfig(config))
        .forEach(grant ->
            System.err.printf(
                "warning: grant %s names no configured table, view or source. Names are case-sensitive.%n",
                grant));
  }
}
