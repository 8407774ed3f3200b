package io.crosswind.server.planning;

import com.google.common.hash.Hashing;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadForecast;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.StorageState;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of 30 order and 30 shipment sources in five regions, at any size and without data.
 * Both tables are stored in the order of their dates and order IDs. The source {@code orders_0}
 * also has the customers.
 *
 * @param sourceRowCount 45 million for sources of 20 GB
 */
record LargeFleet(long sourceRowCount) {
  static final LargeFleet OF_20_GB = new LargeFleet(45_000_000);
  static final LargeFleet OF_200_GB = new LargeFleet(450_000_000);
  static final int REGION_COUNT = 5;

  private static final int PARTITION_COUNT = 30;
  private static final int HISTOGRAM_BOUND_COUNT = 101;
  private static final List<String> PARTITIONED_TABLES = List.of("orders", "shipments");

  private record ColumnDefinition(
      String name, String type, boolean isIndexed, ColumnStatistics statistics) {}

  Catalog createCatalog() {
    long customerCount = sourceRowCount / 25;
    List<LogicalTable> tables =
        List.of(
            createTable(
                "orders",
                "branch",
                sourceRowCount,
                19,
                List.of(
                    defineOrderId("id"),
                    defineDate("order_date"),
                    defineInteger("customer_id", customerCount, true),
                    defineInteger("amount", 1_000_000, false),
                    defineInteger("channel", 4, false),
                    defineTrackingCode(),
                    defineNote())),
            createTable(
                "shipments",
                "depot",
                sourceRowCount,
                19,
                List.of(
                    defineOrderId("order_id"),
                    defineDate("ship_date"),
                    defineInteger("carrier", 12, false),
                    defineInteger("weight", 2_000, false),
                    defineTrackingCode(),
                    defineNote())),
            createTable(
                "customers",
                null,
                customerCount,
                65,
                List.of(
                    defineInteger("id", customerCount, true), defineInteger("segment", 8, false))));
    Map<String, SourceProfile> profiles = new HashMap<>();
    listServers()
        .forEach(server ->
            profiles.put(server.source(), new SourceProfile(server.source(), 15, true, "UTF8")));
    return new Catalog(
        1,
        new DatabaseLocale("C", "C", null),
        tables.stream().collect(Collectors.toMap(LogicalTable::name, table -> table)),
        profiles,
        List.of(),
        List.of(),
        Map.of());
  }

  /** Returns nodes {@code n0} to {@code n4} with 4 cores, and sources with nothing cached. */
  static ClusterState.Builder createCluster() {
    ClusterState.Builder builder = ClusterState.builder();
    for (int index = 0; index < REGION_COUNT; index++) {
      builder.addNode("n" + index, "n" + index, LoadState.of(4, 4, 1));
      for (int other = 0; other < index; other++) {
        builder.addSymmetricLink("n" + index, "n" + other, LinkState.of(0.1, 12e6));
      }
    }
    var disk =
        new DiskState(31e-6, 167e-6, Map.of(), new DiskState.TableCache(0), DiskState.Scans.NONE);
    LoadState load =
        LoadState.of(2, 4, 1)
            .withStorageAndForecast(new StorageState(0, 1, 0, disk), LoadForecast.CONSTANT);
    listServers()
        .forEach(
            server -> builder.addServer(server, server.node(), load, LinkState.of(0.002, 1e8)));
    return builder;
  }

  private static List<Site.Server> listServers() {
    List<Site.Server> servers = new ArrayList<>();
    for (String table : PARTITIONED_TABLES) {
      for (int index = 0; index < PARTITION_COUNT; index++) {
        String source = table + "_" + index;
        servers.add(
            new Site.Server(source, source, "n" + index * REGION_COUNT / PARTITION_COUNT, 0));
      }
    }
    return servers;
  }

  private static LogicalTable createTable(
      String name,
      @Nullable String partitionColumn,
      long rowCount,
      int rowsPerPage,
      List<ColumnDefinition> commonColumns) {
    var tableName = new TableName("public", name);
    List<LogicalTable.Partition> partitions = new ArrayList<>();
    for (int index = 0; index < (partitionColumn == null ? 1 : PARTITION_COUNT); index++) {
      List<String> values = partitionColumn == null ? List.of() : List.of(String.valueOf(index));
      List<ColumnDefinition> columns = new ArrayList<>(commonColumns);
      if (partitionColumn != null) {
        columns.add(
            new ColumnDefinition(
                partitionColumn,
                "integer",
                false,
                new ColumnStatistics(0, 1, 4, values, List.of(1.0), List.of(), 1)));
      }
      var table =
          new SourceTable(
              (partitionColumn == null ? "orders" : name) + "_" + index,
              tableName,
              columns.stream()
                  .map(each -> new Column(each.name(), ValueType.of(each.type()), false))
                  .toList(),
              List.of(columns.getFirst().name()),
              columns.stream()
                  .filter(ColumnDefinition::isIndexed)
                  .map(each -> new SourceTable.Index(List.of(each.name()), false))
                  .toList(),
              true,
              (double) rowCount,
              rowCount / rowsPerPage,
              columns.stream()
                  .collect(Collectors.toMap(ColumnDefinition::name, ColumnDefinition::statistics)));
      partitions.add(new LogicalTable.Partition(table, values));
    }
    return new LogicalTable(
        tableName, partitions.getFirst().table().columns(), List.of(), partitionColumn, partitions);
  }

  private ColumnDefinition defineOrderId(String name) {
    return new ColumnDefinition(
        name,
        "bigint",
        true,
        createStatistics(
            sourceRowCount, 8, 1, index -> String.valueOf(sourceRowCount * 32 * index / 100)));
  }

  /** The dates are the 1,000 days from 2020-01-01 on. */
  private static ColumnDefinition defineDate(String name) {
    return new ColumnDefinition(
        name,
        "date",
        true,
        createStatistics(
            1_000, 4, 1, index -> LocalDate.of(2020, 1, 1).plusDays(10L * index).toString()));
  }

  private static ColumnDefinition defineInteger(
      String name, long distinctCount, boolean isIndexed) {
    return new ColumnDefinition(
        name,
        "integer",
        isIndexed,
        createStatistics(
            distinctCount, 4, 0, index -> String.valueOf(distinctCount * index / 100)));
  }

  private ColumnDefinition defineTrackingCode() {
    return new ColumnDefinition(
        "tracking_code",
        "text",
        false,
        createStatistics(
            sourceRowCount, 33, 0, index -> Hashing.murmur3_128().hashInt(index).toString()));
  }

  /** Notes are wide, and compress to a few bytes. */
  private ColumnDefinition defineNote() {
    return new ColumnDefinition(
        "note",
        "text",
        false,
        createStatistics(1_000, 300, 0, index -> index + " handle with care;".repeat(16)));
  }

  private static ColumnStatistics createStatistics(
      long distinctCount, int widthBytes, double correlation, IntFunction<String> boundFactory) {
    return new ColumnStatistics(
        0,
        (double) distinctCount,
        widthBytes,
        List.of(),
        List.of(),
        IntStream.range(0, HISTOGRAM_BOUND_COUNT).mapToObj(boundFactory).toList(),
        correlation);
  }
}
