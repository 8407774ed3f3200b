package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A lower bound on a query's network time: one uncongested round trip from the home region to the
 * farthest source that it needs.
 *
 * <p>A table reference with an equality on its partition column needs the partitions whose values
 * occur in the SQL as literals. A partition that is selected only at run time is not counted.
 */
record IdealLatency(Workload workload, Topology topology) {

  double computeRoundTripSeconds(String sql) {
    var sourceNames = new HashSet<String>();
    workload.tables().forEach(table -> addRequiredSources(sql, table, sourceNames));
    return workload.sources().stream()
        .filter(source -> sourceNames.contains(source.name()))
        .map(source -> topology.getConditions(new Link(topology.getHomeRegion(), source.region())))
        .mapToDouble(conditions -> conditions.rttMillis() / 1e3)
        .max()
        .orElse(0);
  }

  private static void addRequiredSources(String sql, Table table, Set<String> sourceNames) {
    Matcher reference =
        Pattern.compile("(?:FROM|JOIN|,)\\s+%s\\b\\s*(\\w*)".formatted(table.getName()))
            .matcher(sql);
    while (reference.find()) {
      boolean isPruned =
          table.partitionColumn() != null
              && sql.contains("%s.%s = ".formatted(reference.group(1), table.partitionColumn()));
      for (Table.Partition partition : table.partitions()) {
        if (!isPruned
            || partition.values().stream().anyMatch(value -> sql.contains("'" + value + "'"))) {
          sourceNames.add(partition.sourceName());
        }
      }
    }
  }
}
