package io.crosswind.server.local.executor;

import static java.util.stream.Collectors.joining;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.BinaryType;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Runs one stage on one connection. A small input is a set of array parameters. A large input is an
 * unlogged table that is never committed: parallel workers can read it and other sessions cannot.
 */
public final class StageStatement {
  private static final String IO_ERROR = "58030";

  /** Above this, join order needs statistics. See journal/local-stage-execution.md. */
  private static final long MAX_JOINED_ARRAY_ROW_COUNT = 10_000;

  private static final long MAX_ARRAY_BYTE_COUNT = 4 << 20;

  /** The most comparisons that a correlated subquery may spend on scanning an array. */
  private static final long MAX_LOOKUP_COMPARISON_COUNT = 100_000;

  private static final Pattern OBJECT_REFERENCE_TYPE =
      Pattern.compile("(reg[a-z]+|aclitem)(\\[\\])?");

  /** These functions would see the type of {@link #toLocalType}. */
  private static final Pattern TYPE_INSPECTION = Pattern.compile("pg_(typeof|column_\\w+)\"?\\(");

  private static final QueryError OBJECT_REFERENCE_ERROR =
      QueryError.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a node can only return a source's reg* or aclitem column, or cast it to text");

  private final PostgresConnection connection;
  private final CancellationToken cancellation;
  private final ByteBudget tableBudget;
  private final List<byte[]> parameters = new ArrayList<>();
  private long reservedByteCount;

  private record InputRows(List<Spool> spools, UnaryOperator<Batch> conversion) {
    long getRowCount() {
      return spools.stream().mapToLong(Spool::getRowCount).sum();
    }

    long getByteCount() {
      return spools.stream().mapToLong(Spool::getByteCount).sum();
    }

    void forEachBatch(CancellationToken cancellation, Consumer<Batch> action) {
      spools.forEach(spool ->
          spool
              .openReader(cancellation)
              .forEachBatch(batch -> action.accept(conversion.apply(batch))));
    }
  }

  public StageStatement(
      PostgresConnection connection, CancellationToken cancellation, ByteBudget tableBudget) {
    this.connection = connection;
    this.cancellation = cancellation;
    this.tableBudget = tableBudget;
  }

  /** Leaves a transaction open if an input is a table; the pool's rollback drops the table. */
  public void execute(
      Operation.LocalSql operation,
      List<Input> definitions,
      List<List<Spool>> inputSpools,
      List<ValueType> columnTypes,
      SessionSettings settings,
      Consumer<Batch> output) {
    Map<String, String> settingValues = LocalSettings.toParameters(settings);
    List<InputRows> inputs =
        inputSpools.stream()
            .map(spools -> new InputRows(spools, UnaryOperator.identity()))
            .toList();
    long maxRowCount = inputs.stream().mapToLong(InputRows::getRowCount).max().orElse(0);
    String sql = operation.sql();
    boolean hasObjectReferences = false;
    try {
      for (int index = 0; index < inputs.size(); index++) {
        String placeholder = Operation.LocalSql.formatInputPlaceholder(index);
        if (!sql.contains(placeholder)) {
          continue;
        }
        Input definition = definitions.get(index);
        List<ValueType> types =
            definition.types().stream().map(StageStatement::toLocalType).toList();
        hasObjectReferences |= !types.equals(definition.types());
        InputRows input = inputs.get(index);
        boolean isJoined = inputs.size() > 1;
        String fromItem;
        if (definition.types().isEmpty()) {
          fromItem = "(SELECT FROM generate_series(1, %d))".formatted(input.getRowCount());
        } else if (input.getByteCount() > MAX_ARRAY_BYTE_COUNT
            || (isJoined && input.getRowCount() > MAX_JOINED_ARRAY_ROW_COUNT)
            || (!definition.lookupColumns().isEmpty()
                && input.getRowCount() * maxRowCount > MAX_LOOKUP_COMPARISON_COUNT)) {
          fromItem =
              "%s.input_%d_%d".formatted(LocalServer.WORK_SCHEMA, connection.getProcessId(), index);
          // A parallel scan would lose the order of a lone producer's rows.
          boolean isOrdered =
              (!isJoined || operation.hasOrderedInput()) && definition.producerIds().size() == 1;
          var layout = new InputTableLayout(types, definition.lookupColumns());
          loadTable(
              fromItem,
              layout.listStoredTypes(),
              new InputRows(input.spools(), layout::packColumns),
              isOrdered,
              settings);
          createIndexes(
              fromItem, definition.lookupColumns().stream().map(layout::toStoredColumns).toList());
          fromItem = layout.formatFromItem(fromItem);
        } else {
          fromItem = bindArrays(types, input);
        }
        sql = sql.replace(placeholder, fromItem);
      }
      if (hasObjectReferences && TYPE_INSPECTION.matcher(operation.sql()).find()) {
        throw new QueryException(OBJECT_REFERENCE_ERROR);
      }
      Command query =
          Command.of(sql)
              .withBinaryColumns(RowReader.selectBinaryColumns(columnTypes, settings))
              .withOutput(output);
      parameters.forEach(query::withParameter);
      connection.executePipeline(
          LocalSettings.createReadOnlyPipeline(settingValues, query), cancellation);
    } catch (QueryException failure) {
      if (isFileError(failure.getError())) {
        throw new QueryException(
            QueryError.of(IO_ERROR, failure.getError().message())
                .withKind(QueryError.Kind.TRANSIENT),
            failure);
      }
      if (hasObjectReferences && failure.getError().sqlState().startsWith("42")) {
        throw new QueryException(OBJECT_REFERENCE_ERROR, failure);
      }
      throw failure;
    } finally {
      tableBudget.release(reservedByteCount);
    }
  }

  /** PostgreSQL reports EROFS, EACCES and EPERM as a missing privilege. */
  private static boolean isFileError(QueryError error) {
    return error.sqlState().equals(IO_ERROR)
        || (error.sqlState().equals(SqlState.INSUFFICIENT_PRIVILEGE)
            && error.message().startsWith("could not "));
  }

  /**
   * A reference names an object of its source, which this server does not have. {@code refcursor}
   * keeps its text, and has no operator or cast that could give a wrong result.
   */
  private static ValueType toLocalType(ValueType type) {
    return OBJECT_REFERENCE_TYPE.matcher(type.name()).matches()
        ? ValueType.of(Types.isArray(type) ? "refcursor[]" : "refcursor")
        : type;
  }

  private String bindArrays(List<ValueType> types, InputRows input) {
    List<Batch> batches = new ArrayList<>();
    input.forEachBatch(cancellation, batches::add);
    var columns = new StringJoiner(", ", "(SELECT ", ")");
    for (int column = 0; column < types.size(); column++) {
      ValueType type = types.get(column);
      String name = type.name();
      // Arrays do not nest, a user type may hide an array, and box has another delimiter.
      String pattern =
          name.endsWith("]") || name.endsWith("vector") || name.contains(".") || name.equals("box")
              ? "unnest($%d::text[])::%s%s AS c%d"
              : "unnest($%d::%s[])%s AS c%d";
      columns.add(
          pattern.formatted(parameters.size() + column + 1, name, formatCollation(type), column));
    }
    parameters.addAll(ArrayLiterals.encodeColumns(batches, types.size()));
    return columns.toString();
  }

  private void loadTable(
      String table,
      List<ValueType> types,
      InputRows input,
      boolean isOrdered,
      SessionSettings settings) {
    reserveSpace(input);
    var columns = new StringJoiner(", ");
    for (int column = 0; column < types.size(); column++) {
      ValueType type = types.get(column);
      columns.add("c" + column + " " + type.name() + formatCollation(type));
    }
    connection.executePipeline(
        List.of(
            Command.of("BEGIN"),
            LocalSettings.createCommand(settings.toStageParameters()),
            Command.of(
                "CREATE UNLOGGED TABLE %s (%s)%s"
                    .formatted(table, columns, isOrdered ? " WITH (parallel_workers = 0)" : "")),
            createCopyCommand(table, types, input, settings),
            Command.of("ANALYZE " + table)),
        cancellation);
  }

  private Command createCopyCommand(
      String table, List<ValueType> types, InputRows input, SessionSettings settings) {
    List<BinaryType> binaryTypes =
        types.stream().flatMap(type -> BinaryType.findEncodable(type, settings).stream()).toList();
    if (binaryTypes.size() < types.size() || !settings.equals(settings.toPortable())) {
      return Command.of("COPY " + table + " FROM STDIN (FREEZE)")
          .withCopyInput(
              writer -> input.forEachBatch(cancellation, new CopyEncoder(writer)::writeBatch));
    }
    return Command.of("COPY " + table + " FROM STDIN (FREEZE, FORMAT binary)")
        .withCopyInput(writer -> {
          var encoder = new BinaryCopyEncoder(writer, binaryTypes);
          input.forEachBatch(cancellation, encoder::writeBatch);
          encoder.finish();
        });
  }

  private void createIndexes(String table, List<List<Integer>> lookupColumns) {
    for (List<Integer> columns : lookupColumns) {
      String columnList = columns.stream().map(column -> "c" + column).collect(joining(", "));
      try {
        connection.executePipeline(
            List.of(
                Command.of("SAVEPOINT before_index"),
                Command.of("CREATE INDEX ON %s (%s)".formatted(table, columnList))),
            cancellation);
      } catch (QueryException failure) {
        if (!connection.isOpen()) {
          throw failure;
        }
        // The index is optional: a type may have no B-tree operators, or a value may be too long.
        connection.execute("ROLLBACK TO before_index");
      }
    }
  }

  private void reserveSpace(InputRows input) {
    int rowHeaderByteCount = 28;
    long byteCount = input.getByteCount() + rowHeaderByteCount * input.getRowCount();
    if (!tableBudget.tryReserve(byteCount)) {
      throw new QueryException(
          SqlState.DISK_FULL,
          "a stage input of %d MB exceeds what is left of the node's temporary space of %d MB"
              .formatted(byteCount >> 20, tableBudget.getMaxByteCount() >> 20));
    }
    reservedByteCount += byteCount;
  }

  static String formatCollation(ValueType type) {
    return type.collation() == null ? "" : " COLLATE " + type.collation();
  }
}
