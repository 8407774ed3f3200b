package io.crosswind.testbed.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CountingOutputStream;
import io.crosswind.testbed.client.Answer;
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
import java.util.HashSet;
import java.util.List;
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
record RooflineModel(Workload workload, Topology topology) {
  /** The rate at which one core copies values into protocol messages. */
  private static final double NODE_BYTES_PER_SECOND = 150e6;

  Roofline computeRoofline(Query query, Answer answer, double referenceSeconds) {
    var sourceNames = new HashSet<String>();
    workload.tables().forEach(table -> addRequiredSources(query, table, sourceNames));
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
        referenceSeconds / Math.max(1, sourceNames.size()),
        size.textByteCount() / NODE_BYTES_PER_SECOND);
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

  private static void addRequiredSources(Query query, Table table, Set<String> sourceNames) {
    Matcher reference =
        Pattern.compile("(?:FROM|JOIN|,)\\s+%s\\b\\s*(\\w*)".formatted(table.getName()))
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
