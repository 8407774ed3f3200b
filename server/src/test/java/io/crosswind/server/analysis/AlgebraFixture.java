package io.crosswind.server.analysis;

import com.google.common.base.Splitter;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.dialect.PostgresDialect;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.AnalyzedQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One PostgreSQL with data, and a private PostgreSQL whose logical tables are all at that source.
 */
final class AlgebraFixture implements AutoCloseable {
  static final String SOURCE = "only";

  /** The rules see these tables at a second source. */
  private static final Pattern FAR_TABLE = Pattern.compile("far|t\\d*[13579]");

  private static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");
  private static final String COLUMNS_SQL =
      """
      SELECT relname, attname, format_type(atttypid, atttypmod), attnotnull,
        (SELECT format('%s.%I', collnamespace::regnamespace, collname) FROM pg_collation
         WHERE oid = attcollation AND oid <> 100),
        EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND attnum = ANY (indkey))
      FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
      WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND attnum > 0 ORDER BY 1, attnum\
      """;
  private static final String TYPES_SQL =
      """
      SELECT oid::regtype, CASE typtype
        WHEN 'd' THEN format('CREATE DOMAIN %s AS %s', oid::regtype, format_type(typbasetype, typtypmod))
        WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', oid::regtype,
          (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum
           WHERE enumtypid = t.oid)) ELSE '' END
      FROM pg_type t WHERE typnamespace = 'public'::regnamespace AND typtype IN ('c', 'd', 'e')\
      """;
  private static final String CASELESS_COLLATION =
      "CREATE COLLATION public.caseless (PROVIDER = icu, LOCALE = 'und-u-ks-level2', DETERMINISTIC = false)";

  private final TestPostgres server;
  private final PostgresConnection connection;
  private final LocalDatabase database;
  private final Catalog catalog;
  private final Catalog plannedCatalog;

  /** The rows of a statement, or the SQLSTATE and message of its error. */
  record Outcome(List<List<String>> rows, String sqlState, String message) {}

  /**
   * The table {@code parts} has the partitions {@code parts_0} and {@code parts_1}, by column g.
   */
  AlgebraFixture(Path directory, String schemaScript) {
    server = new TestPostgres(directory.resolve("source"));
    server.executeScript("postgres", schemaScript);
    connection = server.openConnection("postgres");
    connection.executeScript("SET search_path = pg_catalog; SET TimeZone = 'UTC'; SET jit = off");
    Map<TableName, LogicalTable> tables = readTables(false);
    List<UserType> types =
        connection.execute(TYPES_SQL).getRows().stream()
            .map(row ->
                new UserType(row.getString(0), row.getString(1), Map.of(SOURCE, row.getString(0))))
            .toList();
    catalog = createCatalog(tables, types);
    plannedCatalog = createCatalog(readTables(true), types);
    database =
        LocalDatabase.start(new LocalOptions(directory.resolve("local"), null, 2, 1L << 30, "UTC"));
    database.installCatalog(
        createCatalog(tables, types.stream().filter(type -> !type.definition().isEmpty()).toList()),
        Map.of());
  }

  static List<String> splitStatements(String script) {
    return Splitter.on(";\n")
        .trimResults()
        .omitEmptyStrings()
        .splitToList(script.replaceAll("(?m)^--.*", ""));
  }

  static String readResource(String name) throws IOException {
    return com.google.common.io.Resources.toString(
        AlgebraFixture.class.getResource(name), java.nio.charset.StandardCharsets.UTF_8);
  }

  PlanningRequest createRequest(String sql, Set<String> disabledRewrites) {
    AnalyzedQuery query = database.analyzeQuery(sql, List.of(), SETTINGS, "postgres");
    return new PlanningRequest(
        query.relation(),
        query.nextVariableId(),
        List.of(),
        query.columns().stream().map(column -> column.type()).toList(),
        SETTINGS,
        QueryClock.of(Instant.now()),
        new PlannerOptions(disabledRewrites, 0, false),
        plannedCatalog,
        TimeZoneAgreement.ALWAYS);
  }

  String printSql(Relation relation) {
    return new PostgresDialect(catalog, SETTINGS, TimeZoneAgreement.ALWAYS)
        .printSourceSql(relation, SOURCE, List.of());
  }

  int getMajorVersion() {
    return (int) server.queryLong("SELECT current_setting('server_version_num')::int / 10000");
  }

  Outcome executeQuery(String sql, String searchPath) {
    Command settings =
        Command.of(
            "SELECT set_config('search_path', $1, true), set_config('statement_timeout', '20s', true)",
            searchPath);
    try {
      CommandResult result =
          connection.executePipeline(List.of(settings, Command.of(sql))).getLast();
      return new Outcome(TestBatches.listRows(result.batches()), "", "");
    } catch (QueryException failure) {
      return new Outcome(List.of(), failure.getError().sqlState(), failure.getError().message());
    }
  }

  @Override
  public void close() {
    connection.close();
    database.close();
    server.close();
  }

  private Map<TableName, LogicalTable> readTables(boolean hasFarSource) {
    Map<TableName, LogicalTable> tables = new HashMap<>();
    connection.execute(COLUMNS_SQL).getRows().stream()
        .collect(Collectors.groupingBy(row -> new TableName("public", row.getString(0))))
        .forEach((name, rows) ->
            tables.put(
                name,
                createTable(
                    name,
                    rows,
                    hasFarSource && FAR_TABLE.matcher(name.name()).matches() ? "far" : SOURCE)));
    return tables;
  }

  private static LogicalTable createTable(
      TableName name, List<CommandResult.Row> rows, String source) {
    List<Column> columns =
        rows.stream()
            .map(row ->
                new Column(
                    row.getString(1),
                    new ValueType(row.getString(2), row.getNullableString(4)),
                    row.getBoolean(3)))
            .toList();
    List<String> key =
        rows.stream().filter(row -> row.getBoolean(5)).map(row -> row.getString(1)).toList();
    Function<String, SourceTable> createPartition =
        suffix ->
            new SourceTable(
                source,
                new TableName(name.schema(), name.name() + suffix),
                columns,
                key,
                List.of(),
                true,
                100,
                1,
                Map.of());
    if (!name.name().equals("parts")) {
      return new LogicalTable(
          name,
          columns,
          key,
          null,
          List.of(new LogicalTable.Partition(createPartition.apply(""), List.of())));
    }
    return new LogicalTable(
        name,
        columns,
        List.of(),
        "g",
        List.of(
            new LogicalTable.Partition(createPartition.apply("_0"), List.of("1", "2")),
            new LogicalTable.Partition(createPartition.apply("_1"), List.of("3"))));
  }

  private static Catalog createCatalog(Map<TableName, LogicalTable> tables, List<UserType> types) {
    return new Catalog(
        1,
        new DatabaseLocale("C", "C", null),
        tables,
        Map.of(SOURCE, new SourceProfile(SOURCE, 15, true, "UTF8")),
        types,
        List.of(CASELESS_COLLATION),
        Map.of());
  }
}
