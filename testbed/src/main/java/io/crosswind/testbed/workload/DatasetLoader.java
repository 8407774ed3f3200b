package io.crosswind.testbed.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Creates a workload's tables in its sources and in the reference database, with parallel COPY. */
public final class DatasetLoader {
  /** Name of the database that holds every table unpartitioned. */
  public static final String REFERENCE = "reference";

  private static final int MAX_THREAD_COUNT = 16;

  /** Opens a connection that may create tables, given a source name or {@link #REFERENCE}. */
  @FunctionalInterface
  public interface ConnectionFactory {
    Connection openConnection(String databaseName) throws SQLException;
  }

  private final ConnectionFactory connectionFactory;

  private final Set<String> databaseNames;

  private DatasetLoader(Set<String> databaseNames, ConnectionFactory connectionFactory) {
    this.databaseNames = databaseNames;
    this.connectionFactory = connectionFactory;
  }

  /**
   * Creates, fills, indexes and analyzes {@code tables}, and grants SELECT on them to PUBLIC, in
   * those of their databases that are in {@code databaseNames}.
   */
  public static void loadTables(
      List<Table> tables, Set<String> databaseNames, ConnectionFactory connectionFactory)
      throws SQLException, InterruptedException {
    var loader = new DatasetLoader(databaseNames, connectionFactory);
    var createTasks = new ArrayList<Callable<Boolean>>();
    var copyTasks = new ArrayList<Callable<Boolean>>();
    var indexTasks = new ArrayList<Callable<Boolean>>();
    for (Table table : tables) {
      var createStatements =
          List.of(
              table.definition().formatCreateTable(),
              "GRANT SELECT ON %s TO PUBLIC".formatted(table.getName()));
      var indexStatements = new ArrayList<>(table.definition().formatCreateIndexes());
      indexStatements.add("VACUUM (FREEZE, ANALYZE) " + table.getName());
      List<String> targetNames = loader.listTargetNames(table);
      if (targetNames.isEmpty()) {
        continue;
      }
      if (targetNames.size() == 1 && !targetNames.contains(REFERENCE)) {
        copyTasks.add(() -> loader.copyFrozen(table, targetNames.getFirst(), createStatements));
        indexTasks.add(
            () -> loader.finishPartition(table, targetNames.getFirst(), indexStatements));
        continue;
      }
      createTasks.add(() -> loader.executeStatements(REFERENCE, createStatements));
      // The reference holds the largest copy, so its indexes start first.
      indexTasks.addFirst(() -> loader.executeStatements(REFERENCE, indexStatements));
      for (Table.Partition partition : table.partitions()) {
        createTasks.add(() -> loader.executeStatements(partition.sourceName(), createStatements));
        indexTasks.add(
            () -> loader.finishPartition(table, partition.sourceName(), indexStatements));
      }
      for (int index = 0; index < table.rows().chunkCount(); index++) {
        int chunkIndex = index;
        copyTasks.add(() -> loader.copyChunk(table, chunkIndex));
      }
    }
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_THREAD_COUNT);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (List<Callable<Boolean>> tasks : List.of(createTasks, copyTasks, indexTasks)) {
        for (Future<Boolean> future : executor.invokeAll(tasks)) {
          future.get();
        }
      }
    } catch (ExecutionException e) {
      throw new SQLException("cannot load the data set: " + e.getCause(), e.getCause());
    }
  }

  private boolean finishPartition(Table table, String sourceName, List<String> indexStatements)
      throws SQLException {
    return executeStatements(
        sourceName,
        Stream.concat(
                table.formatPartitionConstraint(sourceName).stream(), indexStatements.stream())
            .toList());
  }

  private List<String> listTargetNames(Table table) {
    return Stream.concat(
            Stream.of(REFERENCE), table.partitions().stream().map(Table.Partition::sourceName))
        .filter(databaseNames::contains)
        .toList();
  }

  /**
   * Creates and fills one source's partition in one transaction, which writes each page once: it
   * needs no WAL, and VACUUM finds nothing to freeze.
   */
  private boolean copyFrozen(Table table, String sourceName, List<String> createStatements)
      throws SQLException, IOException {
    try (Connection connection = connectionFactory.openConnection(sourceName);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute(String.join(";", createStatements));
      try (var stream =
          new PGCopyOutputStream(
              connection.unwrap(PGConnection.class),
              "COPY %s FROM STDIN (FORMAT csv, FREEZE)".formatted(table.getName()))) {
        var text = new StringBuilder();
        Table.RowSink sink =
            (partitionIndex, values) -> {
              if (table.partitions().get(partitionIndex).sourceName().equals(sourceName)) {
                appendCsvRow(text, values);
              }
            };
        for (int index = 0; index < table.rows().chunkCount(); index++) {
          table.rows().generator().generateChunk(index, sink);
          stream.write(text.toString().getBytes(UTF_8));
          text.setLength(0);
        }
      }
      connection.commit();
    }
    return true;
  }

  private boolean executeStatements(String databaseName, List<String> statements)
      throws SQLException {
    if (!databaseNames.contains(databaseName)) {
      return true;
    }
    try (Connection connection = connectionFactory.openConnection(databaseName);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
    return true;
  }

  private boolean copyChunk(Table table, int chunkIndex) throws SQLException, IOException {
    var referenceText = new StringBuilder();
    List<StringBuilder> partitionTexts =
        Stream.generate(StringBuilder::new).limit(table.partitions().size()).toList();
    table
        .rows()
        .generator()
        .generateChunk(
            chunkIndex,
            (partitionIndex, values) -> {
              int rowStart = referenceText.length();
              appendCsvRow(referenceText, values);
              partitionTexts
                  .get(partitionIndex)
                  .append(referenceText, rowStart, referenceText.length());
            });
    copyCsv(REFERENCE, table, referenceText);
    for (int index = 0; index < partitionTexts.size(); index++) {
      copyCsv(table.partitions().get(index).sourceName(), table, partitionTexts.get(index));
    }
    return true;
  }

  private static void appendCsvRow(StringBuilder text, @Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      if (index > 0) {
        text.append(',');
      }
      switch (values[index]) {
        case null -> {}
        case String value -> text.append('"').append(value.replace("\"", "\"\"")).append('"');
        case Object value -> text.append(value);
      }
    }
    text.append('\n');
  }

  private void copyCsv(String databaseName, Table table, StringBuilder text)
      throws SQLException, IOException {
    if (text.isEmpty() || !databaseNames.contains(databaseName)) {
      return;
    }
    try (Connection connection = connectionFactory.openConnection(databaseName)) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY %s FROM STDIN (FORMAT csv)".formatted(table.getName()),
              new ByteArrayInputStream(text.toString().getBytes(UTF_8)));
    }
  }
}
