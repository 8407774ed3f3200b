package io.crosswind.server.catalog;

import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.source.SchemaReader.LimitedRole;
import io.crosswind.server.source.SchemaReader.ServerCapacity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reports the connection budget of each server instance that several sources or replicas share. */
final class BudgetChecker {
  private BudgetChecker() {}

  /** {@code capacityFinder} takes a server's name, and returns null if it is unreachable. */
  static void reportBudgets(
      List<ServerConfig> servers,
      Function<String, @Nullable ServerCapacity> capacityFinder,
      CheckReport report) {
    Map<ServerCapacity, List<ServerConfig>> groups = new LinkedHashMap<>();
    Map<String, LimitedRole> limitedRolesByServer = new HashMap<>();
    for (ServerConfig server : servers) {
      ServerCapacity capacity = capacityFinder.apply(server.name());
      if (capacity != null) {
        groups.computeIfAbsent(capacity.withoutRole(), _ -> new ArrayList<>()).add(server);
        if (capacity.limitedRole() != null) {
          limitedRolesByServer.put(server.name(), capacity.limitedRole());
        }
      }
    }
    groups.forEach((capacity, group) -> {
      if (group.size() > 1) {
        reportBudget(capacity, findCommonRole(group, limitedRolesByServer), group, report);
      }
    });
  }

  /** Gateways apply a role's connection limit only if all sessions of the server have that role. */
  private static @Nullable LimitedRole findCommonRole(
      List<ServerConfig> group, Map<String, LimitedRole> limitedRolesByServer) {
    LimitedRole role = limitedRolesByServer.get(group.getFirst().name());
    return group.stream()
            .allMatch(server -> Objects.equals(role, limitedRolesByServer.get(server.name())))
        ? role
        : null;
  }

  private static void reportBudget(
      ServerCapacity capacity,
      @Nullable LimitedRole commonRole,
      List<ServerConfig> group,
      CheckReport report) {
    ConnectionBudget.Settings settings =
        group.stream()
            .map(server -> new ConnectionBudget.Settings(1, server.maxConnections()))
            .reduce(ConnectionBudget.Settings::merge)
            .orElseThrow();
    // A gateway knows the sources with another spelling of the address only by their claims.
    String endpoint = group.getFirst().formatEndpoint();
    int endpointSessionCount =
        (int) group.stream().filter(server -> server.formatEndpoint().equals(endpoint)).count();
    var budget =
        new ConnectionBudget(
            commonRole == null
                ? capacity.maxConnections()
                : (int) Math.min(capacity.maxConnections(), 2L * commonRole.connectionLimit()),
            capacity.canShareSnapshots(),
            new ConnectionBudget.Settings(endpointSessionCount, settings.maxConnections()),
            0,
            Collections.nCopies(group.size() - 1, new ConnectionBudget.Claim(0, 0, null)));
    String subject =
        "server %s (%s): "
            .formatted(
                endpoint, group.stream().map(ServerConfig::name).collect(Collectors.joining(", ")));
    if (group.size() > budget.getMaxSessionCount()) {
      report.addError(subject + budget.formatShortage(group.size()));
    } else if (budget.findLimitWarning().isPresent()) {
      report.addWarning(subject + budget.findLimitWarning().get());
    } else if (budget.getGuaranteedCount() == ConnectionBudget.MIN_SESSION_CONNECTION_COUNT) {
      report.addWarning(
          subject
              + "a budget of %d connections guarantees each only one statement at a time%s; raise max_connections to at least %d"
                  .formatted(
                      budget.getTotalCount(),
                      capacity.canShareSnapshots()
                          ? ""
                          : ", and no query that needs several statements",
                      group.size() * (ConnectionBudget.MIN_SESSION_CONNECTION_COUNT + 1) + 1));
    } else {
      report.addSuccess(
          subject
              + "a budget of %d connections, of which each is guaranteed %d"
                  .formatted(budget.getTotalCount(), budget.getGuaranteedCount()));
    }
  }
}
