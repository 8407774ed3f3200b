package io.crosswind.testbed.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CountingOutputStream;
import io.crosswind.testbed.client.Answer;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.fleet.DiskSpec;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a query's {@link Roofline} from the data placement and the reference's execution. It
 * knows no engine's plan.
 *
 * <p>A table reference with an equality on its partition column needs the partitions whose values
 * occur in the SQL as literals. If there is none, the partition is selected at run time, and it is
 * the one of the template parameter that has the column's name.
 */
record RooflineModel(
    Workload workload,
    Topology topology,
    int nodeCoreCount,
    double diskPagesPerSecond,
    Map<String, Long> uncachedPageCountsByTable) {
  /** The rate at which one core copies values into protocol messages. */
  private static final double NODE_BYTES_PER_SECOND = 150e6;

  private static final int PAGE_BYTE_COUNT = 8192;

  static RooflineModel create(Deployment deployment) {
    FleetSpec spec = deployment.fleet().getSpec();
    DiskSpec disk =
        deployment.fleet().getServers().stream()
            .flatMap(server -> server.findDiskSpec().stream())
            .findFirst()
            .orElse(null);
    var pageCounts = new HashMap<String, Long>();
    if (disk != null) {
      for (Table table : deployment.workload().tables()) {
        long byteCount =
            deployment
                .fleet()
                .getReference()
                .queryLong("SELECT pg_relation_size('%s')".formatted(table.getName()));
        pageCounts.put(
            table.getName(), byteCount / PAGE_BYTE_COUNT * (100 - disk.memoryPercent()) / 100);
      }
    }
    return new RooflineModel(
        deployment.workload(),
        spec.topology(),
        spec.nodeCores().isEmpty()
            ? Runtime.getRuntime().availableProcessors()
            : spec.nodeCores().size(),
        disk == null ? Double.POSITIVE_INFINITY : disk.megabytesPerSecond() * 1e6 / PAGE_BYTE_COUNT,
        pageCounts);
  }

  Roofline computeRoofline(
      Query query, Answer answer, double referenceSeconds, ReferencePlan plan) {
    var scanSharesBySource = new HashMap<String, Double>();
    var pageCountsBySource = new HashMap<String, Double>();
    for (Table table : workload.tables()) {
      Set<String> tableSources = listRequiredSources(query, table);
      double scanShare = plan.timeSharesByTable().getOrDefault(table.getName(), 0.0);
      double pageCount =
          (double)
              Math.min(
                  plan.pageCountsByTable().getOrDefault(table.getName(), 0L),
                  uncachedPageCountsByTable.getOrDefault(table.getName(), 0L));
      for (String sourceName : tableSources) {
        scanSharesBySource.merge(sourceName, scanShare / tableSources.size(), Double::sum);
        pageCountsBySource.merge(sourceName, pageCount / tableSources.size(), Double::sum);
      }
    }
    Set<String> sourceNames = scanSharesBySource.keySet();
    double operatorShare =
        1 - scanSharesBySource.values().stream().mapToDouble(share -> share).sum();
    LinkConditions farthest =
        workload.sources().stream()
            .filter(source -> sourceNames.contains(source.name()))
            .map(source ->
                topology.getConditions(new Link(topology.getHomeRegion(), source.region())))
            .max(Comparator.comparingDouble(LinkConditions::rttMillis))
            .orElse(null);
    AnswerSize size = measureAnswer(answer);
    return new Roofline(
        farthest == null ? 0 : farthest.rttMillis() / 1e3,
        farthest == null ? 0 : size.compressedByteCount() * 8e-6 / farthest.megabitsPerSecond(),
        findMaximum(pageCountsBySource) / diskPagesPerSecond,
        findMaximum(scanSharesBySource) * referenceSeconds,
        Math.max(
            size.textByteCount() / NODE_BYTES_PER_SECOND,
            operatorShare * referenceSeconds / (nodeCoreCount + sourceNames.size())));
  }

  private static double findMaximum(Map<String, Double> values) {
    return values.values().stream().reduce(0.0, Math::max);
  }

  private record AnswerSize(double textByteCount, double compressedByteCount) {}

  /** Compresses column by column, which puts similar values together. */
  private static AnswerSize measureAnswer(Answer answer) {
    var compressed = new CountingOutputStream(OutputStream.nullOutputStream());
    var text = new CountingOutputStream(new DeflaterOutputStream(compressed));
    try (text) {
      for (int column = 0; column < answer.columnNames().size(); column++) {
        var values = new StringBuilder();
        for (List<@Nullable String> row : answer.rows()) {
          values.append(row.get(column)).append('\n');
        }
        text.write(values.toString().getBytes(UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new AnswerSize((double) text.getCount(), (double) compressed.getCount());
  }

  private static Set<String> listRequiredSources(Query query, Table table) {
    var sourceNames = new HashSet<String>();
    Matcher reference =
        Pattern.compile("(?:FROM|JOIN|,)[\\s(]+%s\\b\\s*(\\w*)".formatted(table.getName()))
            .matcher(query.sql());
    while (reference.find()) {
      boolean isPruned =
          table.partitionColumn() != null
              && query
                  .sql()
                  .contains("%s.%s = ".formatted(reference.group(1), table.partitionColumn()));
      (isPruned ? selectPartitions(query, table) : table.partitions())
          .forEach(partition -> sourceNames.add(partition.sourceName()));
    }
    return sourceNames;
  }

  private static List<Table.Partition> selectPartitions(Query query, Table table) {
    List<Table.Partition> named =
        table.partitions().stream()
            .filter(partition ->
                partition.values().stream()
                    .anyMatch(value -> query.sql().contains("'" + value + "'")))
            .toList();
    String runTimeValue = String.valueOf(query.parameters().get(table.partitionColumn()));
    return named.isEmpty()
        ? table.partitions().stream()
            .filter(partition -> partition.values().contains(runTimeValue))
            .toList()
        : named;
  }
}
