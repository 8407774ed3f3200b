package io.crosswind.server.admission;

import static java.util.Objects.requireNonNull;

import io.crosswind.server.config.LimitsConfig;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Limits the unfinished queries of each group of users in the cluster. The other nodes' counts are
 * as old as their last {@link QueueReport}. Thread-safe.
 */
public final class GroupQuotas {
  private static final double RETRY_SECONDS = 1;

  private final Supplier<LimitsConfig> limits;
  private final Collection<QueueReport> remoteReports;
  private final Map<String, Integer> countsByGroup = new HashMap<>();

  /** One query's entry in the counts of its groups. Only the first release has an effect. */
  public final class Permit {
    private List<String> groups;

    private Permit(List<String> groups) {
      this.groups = groups;
    }

    public void release() {
      synchronized (GroupQuotas.this) {
        groups.forEach(group ->
            countsByGroup.computeIfPresent(group, (_, count) -> count == 1 ? null : count - 1));
        groups = List.of();
      }
    }
  }

  /** {@code remoteReports} is a live view. */
  GroupQuotas(Supplier<LimitsConfig> limits, Collection<QueueReport> remoteReports) {
    this.limits = limits;
    this.remoteReports = remoteReports;
  }

  /** Counts a query against each of {@code groups}, or throws a refusal with SQLSTATE 53000. */
  public synchronized Permit acquirePermit(List<String> groups) {
    Map<String, Integer> maxCounts = limits.get().groups().maxQueryCountsByGroup();
    List<String> limitedGroups = groups.stream().distinct().filter(maxCounts::containsKey).toList();
    for (String group : limitedGroups) {
      int maxCount = requireNonNull(maxCounts.get(group));
      int count =
          countsByGroup.getOrDefault(group, 0)
              + remoteReports.stream()
                  .mapToInt(report -> report.queryCountsByGroup().getOrDefault(group, 0))
                  .sum();
      if (count >= maxCount) {
        throw AdmissionController.createRefusal(
            "group \"%s\" has %d unfinished queries, and its max_concurrent_queries is %d"
                .formatted(group, count, maxCount),
            RETRY_SECONDS);
      }
    }
    limitedGroups.forEach(group -> countsByGroup.merge(group, 1, Integer::sum));
    return new Permit(limitedGroups);
  }

  synchronized Map<String, Integer> getLocalCounts() {
    return Map.copyOf(countsByGroup);
  }
}
