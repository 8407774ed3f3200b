package io.crosswind.planner.simulation;

import com.google.common.base.Splitter;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.optimizer.PlanSpace;
import io.crosswind.planner.optimizer.QueryPlanner;
import io.crosswind.planner.optimizer.context.PlannerOptions;
import io.crosswind.planner.optimizer.context.PlanningRequest;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SemanticResolver;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.planner.schema.ValueType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A schema with statistics, and queries in PostgreSQL's canonical text for the real optimizer. */
final class SqlWorkload {
  private static final ValueType BIGINT = ValueType.of("bigint");
  private static final int PARAMETER_COUNT = 1000;

  private static final List<LogicalTable> TABLES =
      List.of(
          createTable("customers", 1, 200_000, "id 200000, team 2000, segment 8"),
          createTable("products", 1, 20_000, "id 20000, category 1000"),
          createTable("invoices", 1, 20_000_000, "customer_id 200000, total 9000, week 1000"),
          createTable(
              "orders",
              5,
              1_000_000,
              "id 1000000, customer_id 200000, product_id 20000, amount 9000, week 1000"),
          createTable("shipments", 5, 1_000_000, "order_id 1000000, carrier 1000, delay 30"));

  /** In order of table, so that consecutive partitions can be placed in different regions. */
  static final List<String> SOURCES =
      TABLES.stream()
          .flatMap(table -> table.partitions().stream())
          .map(partition -> partition.table().source())
          .toList();

  /** {@code sql} has one integer placeholder, and only bigint output columns. */
  private record Template(int weight, int columnCount, String sql) {}

  private static final List<Template> TEMPLATES =
      List.of(
          new Template(
              6,
              3,
              "SELECT o.id, o.amount, s.delay FROM (public.orders o JOIN public.shipments s ON ((s.order_id = o.id))) WHERE (o.customer_id = %d)"),
          new Template(
              4,
              2,
              "SELECT c.id, sum(i.total) AS sum FROM (public.customers c JOIN public.invoices i ON ((i.customer_id = c.id))) WHERE (c.team = %d) GROUP BY c.id"),
          new Template(
              4,
              2,
              "SELECT p.category, sum(o.amount) AS sum FROM ((public.customers c JOIN public.orders o ON ((o.customer_id = c.id))) JOIN public.products p ON ((p.id = o.product_id))) WHERE (c.team = %d) GROUP BY p.category"),
          new Template(
              2,
              2,
              "SELECT s.carrier, count(*) AS count FROM ((public.products p JOIN public.orders o ON ((o.product_id = p.id))) JOIN public.shipments s ON ((s.order_id = o.id))) WHERE (p.category = %d) GROUP BY s.carrier"),
          new Template(
              2,
              2,
              "SELECT c.segment, sum(o.amount) AS sum FROM (public.customers c JOIN public.orders o ON ((o.customer_id = c.id))) WHERE (o.week = %d) GROUP BY c.segment"),
          new Template(
              1,
              2,
              "SELECT c.segment, sum(i.total) AS sum FROM (public.customers c JOIN public.invoices i ON ((i.customer_id = c.id))) WHERE (i.week <> %d) GROUP BY c.segment"),
          new Template(
              1,
              3,
              "SELECT o.id, o.amount, s.carrier FROM (public.orders o JOIN public.shipments s ON ((s.order_id = o.id))) WHERE (s.delay = %d)"));

  private static final List<Template> WEIGHTED_TEMPLATES =
      TEMPLATES.stream()
          .flatMap(template -> Collections.nCopies(template.weight(), template).stream())
          .toList();

  private static final Catalog CATALOG =
      new Catalog(
          1,
          new DatabaseLocale("C", "C", null),
          TABLES.stream().collect(Collectors.toMap(LogicalTable::name, Function.identity())),
          SOURCES.stream()
              .collect(
                  Collectors.toMap(
                      Function.identity(), name -> new SourceProfile(name, 15, true, "UTF8"))),
          List.of(),
          List.of(),
          Map.of());

  /** Stands in for the private PostgreSQL. The templates have only sums, counts and comparisons. */
  private static final class Resolver implements SemanticResolver {
    @Override
    public List<ValueType> describeColumns(String selectSql) {
      return List.of(selectSql.contains("sum(") ? BIGINT : ValueType.of("boolean"));
    }

    @Override
    public Optional<FunctionProperties> findFunction(String name) {
      return Optional.of(
          new FunctionProperties(
              Volatility.IMMUTABLE, name.equals("sum") || name.equals("count"), false, false));
    }

    @Override
    public boolean isDeterministicCollation(String collation) {
      return true;
    }
  }

  private SqlWorkload() {}

  static PlanSpace drawQuery(RandomGenerator random) {
    Template template = WEIGHTED_TEMPLATES.get(random.nextInt(WEIGHTED_TEMPLATES.size()));
    return QueryPlanner.createPlanSpace(
        new PlanningRequest(
            template.sql().formatted(random.nextInt(PARAMETER_COUNT)),
            Relation.Values.SINGLE_ROW,
            0,
            List.of(),
            Collections.nCopies(template.columnCount(), BIGINT),
            SessionSettings.createDefault("UTC"),
            Instant.EPOCH,
            PlannerOptions.DEFAULT,
            CATALOG,
            new Resolver(),
            TimeZoneAgreement.ALWAYS));
  }

  /** Each column is "name distinct_count". Columns whose name ends in "id" are indexed. */
  private static LogicalTable createTable(
      String name, int partitionCount, int rowCount, String definitions) {
    List<Column> columns = new ArrayList<>();
    List<SourceTable.Index> indexes = new ArrayList<>();
    Map<String, ColumnStatistics> statistics = new HashMap<>();
    Splitter.on(", ")
        .withKeyValueSeparator(' ')
        .split(definitions)
        .forEach((column, distinctCount) -> {
          columns.add(new Column(column, ValueType.of("integer"), true));
          statistics.put(
              column,
              new ColumnStatistics(
                  0, Double.parseDouble(distinctCount), 4, List.of(), List.of(), List.of(), 0));
          if (column.endsWith("id")) {
            indexes.add(new SourceTable.Index(List.of(column), false));
          }
        });
    var tableName = new TableName("public", name);
    Stream<SourceTable> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index ->
                new SourceTable(
                    name + index,
                    tableName,
                    columns,
                    List.of(),
                    indexes,
                    true,
                    rowCount,
                    rowCount / 100,
                    statistics));
    return new LogicalTable(
        tableName,
        columns,
        List.of(),
        null,
        partitions.map(table -> new LogicalTable.Partition(table, List.of())).toList());
  }
}
