package io.crosswind.testbed.workload;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A logical table: its definition, its placement and its rows.
 *
 * @param partitionColumn the declared partition column, or null if the table has none
 * @param partitions one entry for a single-source table; each source occurs at most once
 */
public record Table(
    Definition definition,
    @Nullable String partitionColumn,
    List<Partition> partitions,
    Rows rows) {

  /**
   * The DDL of a table, which is identical on every source and on the reference.
   *
   * @param columns the column list of CREATE TABLE
   * @param primaryKey comma-separated columns, or the empty string for no primary key
   * @param indexes comma-separated columns of each secondary index
   */
  public record Definition(String name, String columns, String primaryKey, List<String> indexes) {
    public String formatCreateTable() {
      return "CREATE TABLE %s (%s)".formatted(name, columns);
    }

    /** Returns the statements that create the primary key and the secondary indexes. */
    public List<String> formatCreateIndexes() {
      return Stream.concat(
              Stream.of(primaryKey)
                  .filter(key -> !key.isEmpty())
                  .map(key -> "ALTER TABLE %s ADD PRIMARY KEY (%s)".formatted(name, key)),
              indexes.stream().map(key -> "CREATE INDEX ON %s (%s)".formatted(name, key)))
          .toList();
    }
  }

  /** The part of a table in one source; {@code values} is empty without a partition column. */
  public record Partition(String sourceName, List<String> values) {}

  /** The rows of a table, as {@code chunkCount} chunks that are generated independently. */
  public record Rows(int chunkCount, ChunkGenerator generator) {
    private static final int IDS_PER_CHUNK = 50_000;

    /** Returns the rows that {@code rowGenerator} emits for the IDs 1 to {@code idCount}. */
    public static Rows generateForIds(int idCount, RowGenerator rowGenerator) {
      return new Rows(
          Math.ceilDiv(idCount, IDS_PER_CHUNK),
          (chunkIndex, sink) -> {
            int lastId = Math.min(idCount, (chunkIndex + 1) * IDS_PER_CHUNK);
            for (int id = chunkIndex * IDS_PER_CHUNK + 1; id <= lastId; id++) {
              rowGenerator.generateRows(id, sink);
            }
          });
    }
  }

  /** Emits the rows of one chunk. */
  @FunctionalInterface
  public interface ChunkGenerator {
    void generateChunk(int chunkIndex, RowSink sink);
  }

  /** Emits zero or more rows for one ID. */
  @FunctionalInterface
  public interface RowGenerator {
    void generateRows(int id, RowSink sink);
  }

  /** Receives rows. The {@code toString()} of each value is its PostgreSQL input text. */
  @FunctionalInterface
  public interface RowSink {
    void addRow(int partitionIndex, @Nullable Object... values);
  }

  /** Returns a table that resides in one source; its rows use partition index 0. */
  public static Table createInSource(Definition definition, String sourceName, Rows rows) {
    return new Table(definition, null, List.of(new Partition(sourceName, List.of())), rows);
  }

  /** Returns a table that is partitioned over sources without a declared partition column. */
  public static Table createInSources(Definition definition, List<String> sourceNames, Rows rows) {
    return new Table(
        definition,
        null,
        sourceNames.stream().map(sourceName -> new Partition(sourceName, List.of())).toList(),
        rows);
  }

  /** Returns the statement that enforces the values that are declared for {@code sourceName}. */
  Optional<String> formatPartitionConstraint(String sourceName) {
    return partitions.stream()
        .filter(
            partition -> partition.sourceName().equals(sourceName) && !partition.values().isEmpty())
        .findFirst()
        .map(partition ->
            "ALTER TABLE %1$s ALTER %2$s SET NOT NULL, ADD CHECK (%2$s IN ('%3$s'))"
                .formatted(getName(), partitionColumn, String.join("', '", partition.values())));
  }

  public String getName() {
    return definition.name();
  }
}
