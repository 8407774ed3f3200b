package io.crosswind.planner.simulation;

import com.google.common.base.Splitter;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.search.PlanSpace;
import io.crosswind.planner.search.QueryPlanner;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A schema with statistics, and analyzed queries for the real optimizer. */
final class SqlWorkload {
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

  /**
   * A join of tables whose columns are named {@code table.column}.
   *
   * @param equalities the joins, as {@code column=column}
   * @param filter the column that is compared with a random integer, after {@code !} for {@code <>}
   * @param outputs columns; a last one in {@code sum()} or {@code count()} groups by the others
   */
  private record Template(int weight, String equalities, String filter, String outputs) {}

  private static final String ORDER_SHIPMENTS = "orders.id=shipments.order_id";
  private static final String CUSTOMER_ORDERS = "customers.id=orders.customer_id";
  private static final String CUSTOMER_INVOICES = "customers.id=invoices.customer_id";
  private static final List<Template> TEMPLATES =
      List.of(
          new Template(
              6, ORDER_SHIPMENTS, "orders.customer_id", "orders.id orders.amount shipments.delay"),
          new Template(4, CUSTOMER_INVOICES, "customers.team", "customers.id sum(invoices.total)"),
          new Template(
              4,
              CUSTOMER_ORDERS + " orders.product_id=products.id",
              "customers.team",
              "products.category sum(orders.amount)"),
          new Template(
              2,
              "products.id=orders.product_id " + ORDER_SHIPMENTS,
              "products.category",
              "shipments.carrier count()"),
          new Template(2, CUSTOMER_ORDERS, "orders.week", "customers.segment sum(orders.amount)"),
          new Template(
              1, CUSTOMER_INVOICES, "!invoices.week", "customers.segment sum(invoices.total)"),
          new Template(
              1, ORDER_SHIPMENTS, "shipments.delay", "orders.id orders.amount shipments.carrier"));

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

  /** Builds the algebra of one query. */
  private static final class QueryBuilder {
    final VariableAllocator allocator = new VariableAllocator(0);
    private final Map<String, Variable> columns = new HashMap<>();
    private Relation product = Values.SINGLE_ROW;

    Relation createQuery(Template template, int value) {
      List<Scalar> conditions = new ArrayList<>();
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(template.equalities())
          .forEach((left, right) ->
              conditions.add(new Comparison(Comparator.EQUAL, getColumn(left), getColumn(right))));
      conditions.add(
          new Comparison(
              template.filter().startsWith("!") ? Comparator.NOT_EQUAL : Comparator.EQUAL,
              getColumn(template.filter().replace("!", "")),
              new Constant(Integer.toString(value), Types.INTEGER)));
      Relation rows = Relations.filter(product, conditions);
      List<String> outputs = Splitter.on(' ').splitToList(template.outputs());
      List<Variable> keys =
          outputs.stream().filter(each -> !each.endsWith(")")).map(this::getColumn).toList();
      if (keys.size() == outputs.size()) {
        return Relations.project(rows, keys);
      }
      String call = outputs.getLast();
      Variable result = allocator.createVariable(Types.BIGINT);
      return new Aggregate(
          rows,
          keys,
          List.of(),
          List.of(
              call.equals("count()")
                  ? AggregateCall.of(result, Routine.ofFunction("count"))
                  : AggregateCall.of(
                      result,
                      Routine.ofFunction("sum", "integer"),
                      getColumn(call.substring("sum(".length(), call.length() - 1)))));
    }

    /** Adds the column's table to the product if it is new. */
    private Variable getColumn(String name) {
      if (!columns.containsKey(name)) {
        var table = new TableName("public", name.substring(0, name.indexOf('.')));
        List<String> names =
            CATALOG.tables().get(table).columns().stream().map(Column::name).toList();
        List<Variable> variables =
            names.stream().map(_ -> allocator.createVariable(Types.INTEGER)).toList();
        for (int index = 0; index < names.size(); index++) {
          columns.put(table.name() + "." + names.get(index), variables.get(index));
        }
        var scan = new Scan(table, names, variables, List.of(), false, null, false);
        product = new Join(JoinKind.INNER, product, scan, Constant.TRUE);
      }
      return columns.get(name);
    }
  }

  private SqlWorkload() {}

  static PlanSpace drawQuery(RandomGenerator random) {
    Template template = WEIGHTED_TEMPLATES.get(random.nextInt(WEIGHTED_TEMPLATES.size()));
    var builder = new QueryBuilder();
    Relation query = builder.createQuery(template, random.nextInt(PARAMETER_COUNT));
    return QueryPlanner.createPlanSpace(
        new PlanningRequest(
            query,
            builder.allocator.getNextId(),
            List.of(),
            query.columns().stream().map(Variable::type).toList(),
            SessionSettings.createDefault("UTC"),
            QueryClock.of(Instant.EPOCH),
            PlannerOptions.DEFAULT,
            CATALOG,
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
