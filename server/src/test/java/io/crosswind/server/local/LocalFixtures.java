package io.crosswind.server.local;

import com.google.common.base.Splitter;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.postgres.Command;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds catalogs and stage inputs for tests of the private PostgreSQL. */
public final class LocalFixtures {
  public static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");

  private LocalFixtures() {}

  public static LocalDatabase startDatabase(Path directory) {
    return LocalDatabase.start(new LocalOptions(directory, null, 2, 1L << 30, "UTC"));
  }

  /** Each column is "name type"; the first one is the primary key. */
  public static LogicalTable createTable(String schema, String name, String... columnDefinitions) {
    List<Column> columns = new ArrayList<>();
    for (String definition : columnDefinitions) {
      List<String> parts = Splitter.on(' ').limit(2).splitToList(definition);
      columns.add(new Column(parts.get(0), parseType(parts.get(1)), false));
    }
    return new LogicalTable(
        new TableName(schema, name), columns, List.of(columns.getFirst().name()), null, List.of());
  }

  static ValueType parseType(String text) {
    List<String> parts = Splitter.on(" COLLATE ").splitToList(text);
    return new ValueType(parts.getFirst(), parts.size() > 1 ? parts.get(1) : null);
  }

  public static Catalog createCatalog(List<UserType> types, LogicalTable... tables) {
    return new Catalog(
        Objects.hash(types, List.of(tables)),
        new DatabaseLocale("C", "C", "en-US"),
        Stream.of(tables).collect(Collectors.toMap(LogicalTable::name, table -> table)),
        Map.of(),
        types,
        List.of(
            "CREATE COLLATION \"crm\".\"ci\" (provider = icu, locale = 'und-u-ks-level2',"
                + " deterministic = false)"),
        Map.of(
            new TableName("public", "invoices"),
            QueryError.of("08006", "source billing is unreachable")));
  }

  public static Input createInput(List<List<Integer>> lookupColumns, String... types) {
    return new Input(
        List.of(1L),
        Projection.ofAllColumns(types.length),
        Stream.of(types).map(LocalFixtures::parseType).toList(),
        false,
        lookupColumns);
  }

  /** Runs {@code sql}, in which {@code @0} and {@code @1} stand for the inputs. */
  public static List<List<String>> executeStage(
      LocalDatabase database,
      String sql,
      List<Input> definitions,
      List<Spool> inputs,
      CancellationToken cancellation) {
    List<Batch> output = new ArrayList<>();
    database.executeStage(
        new Operation.LocalSql(sql.replaceAll("@(\\d)", "\0$1\0")),
        definitions,
        inputs.stream().map(List::of).toList(),
        List.of(),
        SETTINGS,
        () -> {},
        output::add,
        cancellation);
    return TestBatches.listRows(output);
  }

  public static Spool createSpool(Path directory, int columnCount, List<List<String>> rows) {
    Spool spool = new SpoolFactory(directory, 1L << 32, 0).createSpool();
    BatchBuilder.createBatches(columnCount, rows).forEach(spool::append);
    spool.finish();
    return spool;
  }

  public static List<List<String>> executeDirect(LocalDatabase database, String sql, String user) {
    return TestBatches.listRows(
        database.executeDirect(Command.of(sql), Map.of(), user, new CancellationToken()).batches());
  }
}
