package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceSchema;
import java.util.List;
import java.util.Optional;

/** The configuration's claim that every row of a source's table has one of {@code values}. */
public record PartitionDeclaration(
    String source, String table, String column, List<String> values) {

  static Optional<PartitionDeclaration> findDeclaration(
      TableConfig table, TableConfig.Partition partition) {
    return Optional.ofNullable(table.partitionColumn())
        .filter(_ -> !partition.values().isEmpty())
        .map(column ->
            new PartitionDeclaration(partition.source(), table.name(), column, partition.values()));
  }

  static List<PartitionDeclaration> listDeclarations(ClusterConfig config, String source) {
    return config.tables().stream()
        .flatMap(table ->
            table.partitions().stream()
                .filter(partition -> partition.source().equals(source))
                .flatMap(partition -> findDeclaration(table, partition).stream()))
        .toList();
  }

  /** Returns the table at the source, if it exists and has the partition column. */
  Optional<SourceTable> findTable(SourceSchema schema) {
    return Optional.ofNullable(TableAliases.mapAliases(schema).get(table))
        .filter(found -> found.columns().stream().map(Column::name).anyMatch(column::equals));
  }

  /** Scans {@code sourceTable}. A declared value that is invalid for the column is a violation. */
  PartitionCheck checkValues(SchemaReader reader, SourceTable sourceTable, String timeZone) {
    Optional<String> problem;
    try {
      problem =
          reader
              .findUndeclaredValue(sourceTable.name(), column, values, timeZone)
              .map(value ->
                  "has a row with %s = %s, which is not among its declared values %s"
                      .formatted(column, value, values));
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().matches("22.*|42883")) {
        throw failure;
      }
      problem =
          Optional.of(
              "cannot be compared with its declared values %s of %s: %s"
                  .formatted(values, column, failure.getMessage()));
    }
    return new PartitionCheck(
        this,
        problem
            .map(text ->
                QueryError.of(
                    SqlState.CHECK_VIOLATION,
                    "source \"%s\": table \"%s\" %s".formatted(source, table, text)))
            .orElse(null));
  }
}
