package io.crosswind.planner.schema;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a scan of a source table evaluates, through any depth of views, partitions and row security
 * policies. A table's definition hash covers all of it.
 *
 * @param isView whether the scan evaluates a view or a row security policy, or its planning may
 *     inline a user-defined function of an index or constraint. A statement that reads such a table
 *     runs under the source role's own {@code search_path} and settings.
 * @param isDeterministic whether every scan in one snapshot yields the same rows: false for a
 *     foreign table, a volatile function, TABLESAMPLE, a user-defined set-returning function, and
 *     whatever depends on row order, such as LIMIT or a floating-point sum
 * @param readsClock whether a view or policy calls {@code now()} or one of its variants, and gets
 *     the start of the query's transaction at the source
 * @param callsUserFunctions whether they call a function that is neither built in nor written in C,
 *     which may read any table
 * @param readsForeignTable whether some rows come from outside the source's snapshot
 * @param isInheritanceParent whether {@code ONLY} would omit the rows of child tables
 * @param isPartitioned whether it is a partitioned table, of which {@code ONLY} reads no row
 * @param clockDefinition the source's SELECT that replaces a view which calls {@code now()}; null
 *     if there is none or {@code readsClock}. See {@link QueryClock}.
 * @param nativeColumns by the stored column's name in the catalog; empty at a PostgreSQL source
 */
public record TableTraits(
    boolean isView,
    boolean isDeterministic,
    boolean readsClock,
    boolean callsUserFunctions,
    boolean readsForeignTable,
    boolean isInheritanceParent,
    boolean isPartitioned,
    @Nullable String clockDefinition,
    Map<String, NativeColumn> nativeColumns) {
  /** A table or materialized view whose rows are stored in the source. */
  public static final TableTraits STORED =
      new TableTraits(false, true, false, false, false, false, false, null, Map.of());

  /** Stored traits may lack {@code nativeColumns}. */
  public TableTraits {
    nativeColumns = Objects.requireNonNullElse(nativeColumns, Map.of());
  }

  /** Returns the traits of a stored table at a source whose types are not PostgreSQL's. */
  public static TableTraits ofNativeTable(
      boolean isDeterministic, Map<String, NativeColumn> columns) {
    return new TableTraits(
        false, isDeterministic, false, false, false, false, false, null, columns);
  }

  /** Returns the traits of a table that is read under the source role's settings. */
  public TableTraits withRoleSettings() {
    return new TableTraits(
        true,
        isDeterministic,
        readsClock,
        callsUserFunctions,
        readsForeignTable,
        isInheritanceParent,
        isPartitioned,
        clockDefinition,
        nativeColumns);
  }

  /** A null {@code definition} leaves the view with the clock of its statement. */
  TableTraits withClockDefinition(@Nullable String definition) {
    return new TableTraits(
        isView,
        isDeterministic,
        definition == null,
        callsUserFunctions,
        readsForeignTable,
        isInheritanceParent,
        isPartitioned,
        definition,
        nativeColumns);
  }
}
