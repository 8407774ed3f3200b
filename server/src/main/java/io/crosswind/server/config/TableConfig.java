package io.crosswind.server.config;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A logical table in schema public.
 *
 * @param trustsValues whether partitions are skipped without a constraint that proves their values
 * @param keepsLastProof whether a partition whose source is down is skipped on its last proof
 * @param optionalColumns the columns that are NULL in a partition that lacks them
 * @param isCopied whether each of {@code partitions} holds all rows; otherwise the table is their
 *     UNION ALL
 * @param group the source group whose members are among {@code partitions}, or null
 */
public record TableConfig(
    String name,
    @Nullable String partitionColumn,
    boolean trustsValues,
    List<String> optionalColumns,
    boolean isCopied,
    List<Partition> partitions,
    @Nullable String group,
    boolean keepsLastProof) {
  /** What init writes for the key copies if only the operator can tell. No node accepts it. */
  public static final String UNDECIDED_COPIES = "undecided";

  /** Creates a table that keeps no last proof. */
  public TableConfig(
      String name,
      @Nullable String partitionColumn,
      boolean trustsValues,
      List<String> optionalColumns,
      boolean isCopied,
      List<Partition> partitions,
      @Nullable String group) {
    this(name, partitionColumn, trustsValues, optionalColumns, isCopied, partitions, group, false);
  }

  /** Returns whether the values of {@code partition} are those of its source's CHECK constraint. */
  public boolean derivesValues(Partition partition) {
    return group != null && partitionColumn != null && partition.values().isEmpty();
  }

  /**
   * Returns whether the entry of this name in {@code config} lets rows move out of this entry's
   * tables. A group's members change without an edit, and each copy has all rows, so those count
   * only if none of their tables remains.
   */
  public boolean isMovedIn(ClusterConfig config) {
    return config.tables().stream()
        .filter(current -> current.name.equals(name))
        .anyMatch(current ->
            Collections.disjoint(listTables(), current.listTables())
                || (group == null
                    && !isCopied
                    && !current.isCopied
                    && partitions.size() + current.partitions.size() > 2
                    && !mapValues().equals(current.mapValues())));
  }

  /**
   * Returns the sources at which this entry's tables may lose rows under {@code config}: all if it
   * {@link #isMovedIn}, and otherwise those of its removed copies or members.
   */
  public Set<String> listMovedSources(ClusterConfig config) {
    Set<List<String>> movedTables = new HashSet<>(listTables());
    if (!isMovedIn(config)) {
      movedTables.removeAll(
          config.tables().stream()
              .filter(current -> current.name.equals(name))
              .findFirst()
              .orElse(this)
              .listTables());
    }
    return movedTables.stream().map(List::getFirst).collect(Collectors.toSet());
  }

  public QueryException createMoveFailure() {
    return createEditFailure("its rows may have moved between its partitions or to another table");
  }

  public QueryException createEditFailure(String cause) {
    return new QueryException(
        QueryError.of(
                SqlState.SERIALIZATION_FAILURE,
                "table \"%s\" was reconfigured after the query's submission, and %s; submit the query again"
                    .formatted(name, cause))
            .withKind(QueryError.Kind.PERMANENT));
  }

  private Set<List<String>> listTables() {
    return mapValues().keySet();
  }

  /** Each key has a source, a schema and a table. */
  private Map<List<String>, Set<String>> mapValues() {
    Map<List<String>, Set<String>> values = new HashMap<>();
    for (Partition each : partitions) {
      values.put(
          List.of(each.source(), Objects.requireNonNullElse(each.schema(), "public"), each.table()),
          Set.copyOf(each.values()));
    }
    return values;
  }

  /**
   * One source's part or copy of the table.
   *
   * @param schema null for the schema in which {@code table} was first found
   * @param columns by logical column, SQL over the stored columns, or {@link #NULL_EXPRESSION}
   * @param values the declared values of the partition column as text; empty if undeclared
   * @param candidateColumns by logical column that is not in {@code columns}, the SQL names of
   *     stored columns, of which the first that exists is read. The last may be {@link
   *     #NULL_EXPRESSION}.
   */
  public record Partition(
      String source,
      @Nullable String schema,
      String table,
      Map<String, String> columns,
      List<String> values,
      Map<String, List<String>> candidateColumns) {
    /** Stands for NULL of the type that the column has in other partitions. */
    public static final String NULL_EXPRESSION = "NULL";

    /** A partition that an earlier release stored has no {@code candidateColumns}. */
    public Partition {
      candidateColumns = Objects.requireNonNullElse(candidateColumns, Map.of());
    }

    public Partition(
        String source,
        @Nullable String schema,
        String table,
        Map<String, String> columns,
        List<String> values) {
      this(source, schema, table, columns, values, Map.of());
    }

    public Partition withColumns(Map<String, String> newColumns) {
      return new Partition(source, schema, table, newColumns, values, candidateColumns);
    }
  }
}
