package io.crosswind.planner.dialect.mysql;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Leakproofness;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dataflow.ErrorFlags;
import io.crosswind.planner.dataflow.GuardFlags;
import io.crosswind.planner.dataflow.Orderings;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.locality.Locator;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a value that cannot be mapped from raising an error in a row that a barrier hides.
 *
 * <p>If a node evaluates a condition or join inside a barrier, hidden rows leave the source. The
 * gateway then replaces each such value of their table by a marker. A check raises the error for a
 * marker above the barrier, or before any operator other than a condition reads it. If the barrier
 * may yet hide the row, that operator reads a substitute, and the row gets an error flag. See
 * journal/mysql-unmappable-values.md.
 */
public final class DeferredErrors {
  /** A Unicode noncharacter. */
  private static final String TEXT_MARKER = "\ufdd0";

  private static final Routine LIKE = Routine.ofOperator("~~", "textlike", "text", "text");

  /** The error for a marker in a column. */
  private record Origin(QueryError error) {
    Origin merge(Origin other) {
      return equals(other)
          ? this
          : new Origin(error.withMessage(error.message() + ", or " + other.error.message()));
    }
  }

  /** A subtree, and those of its columns that no check has seen yet. */
  private record Rewritten(Relation relation, Map<Variable, Origin> uncheckedColumns) {}

  /** The sites of the operators that may remove a subtree's rows before they leave a barrier. */
  private enum Filtering {
    NONE,
    AT_SOURCE,
    AT_NODE
  }

  private final Catalog catalog;
  private final Predicate<TableName> isDeferring;
  private final Locator locator;

  /** Null if only {@link #exposedTables} is used. */
  private final @Nullable ErrorFlags flags;

  private final Set<TableName> exposedTables = new HashSet<>();

  private DeferredErrors(
      Catalog catalog,
      Predicate<TableName> isDeferring,
      Locator locator,
      @Nullable ErrorFlags flags) {
    this.flags = flags;
    this.catalog = catalog;
    this.isDeferring = isDeferring;
    this.locator = locator;
  }

  /**
   * Returns the logical tables of which a MySQL source would send hidden dates or texts.
   *
   * @param analyzed {@code query} before any rule
   */
  public static Set<TableName> listDeferringTables(
      Relation analyzed, Relation query, Catalog catalog, Locator locator) {
    if (Relations.listScans(query).stream()
        .allMatch(scan -> listNativeTables(catalog, scan).isEmpty())) {
      return Set.of();
    }
    var finder = new DeferredErrors(catalog, _ -> true, locator, null);
    var _ = finder.rewriteOperator(query, /* isInBarrier= */ false, Filtering.NONE);
    finder.exposedTables.retainAll(GuardFlags.listRestrictedTables(analyzed));
    return Set.copyOf(finder.exposedTables);
  }

  /** Adds a check for each date and text of each scan of {@code deferringTables}. */
  public static Relation addChecks(
      Relation query,
      Catalog catalog,
      Set<TableName> deferringTables,
      Locator locator,
      ErrorFlags flags) {
    return deferringTables.isEmpty()
        ? query
        : checkAllColumns(
            new DeferredErrors(catalog, deferringTables::contains, locator, flags)
                .rewriteOperator(query, /* isInBarrier= */ false, Filtering.NONE));
  }

  /** Keeps the other characters of {@code text}, because a row filter may read them. */
  public static String markText(String text) {
    return text.contains("\0") ? text.replace("\0", TEXT_MARKER) : text + TEXT_MARKER;
  }

  /**
   * Above a barrier, a check waits for a grouping or LIMIT, which a source may then evaluate in
   * part.
   */
  private Rewritten rewriteOperator(Relation operator, boolean isInBarrier, Filtering filtering) {
    boolean hasHiddenInput = isInBarrier || Relations.isBarrier(operator);
    boolean removesRows = operator instanceof Filter || operator instanceof Join;
    Filtering inputFiltering =
        isInBarrier
                && filtering != Filtering.AT_NODE
                && (removesRows || operator instanceof DistinctOn)
            ? locator.isLocal(operator) ? Filtering.AT_SOURCE : Filtering.AT_NODE
            : filtering;
    boolean acceptsMarkers =
        hasHiddenInput
            || operator instanceof Project
            || operator instanceof Aggregate
            || operator instanceof Limit;
    Map<Variable, Origin> unchecked = new LinkedHashMap<>();
    List<Relation> inputs = new ArrayList<>();
    List<Rewritten> subtrees =
        Relations.listInputs(operator).stream()
            .map(input -> rewriteOperator(input, hasHiddenInput, inputFiltering))
            .map(own -> acceptsMarkers ? own : new Rewritten(checkAllColumns(own), Map.of()))
            .toList();
    for (Rewritten own : subtrees) {
      if (own.uncheckedColumns().isEmpty()) {
        inputs.add(own.relation());
      } else if (operator instanceof Project project) {
        inputs.add(passThroughProject(project, own, unchecked, inputFiltering));
      } else if (operator instanceof SetOperation union
          && union.operator() == SetOperator.UNION_ALL) {
        inputs.add(passThroughUnion(union, own, unchecked));
      } else {
        Map<Variable, Origin> computed = new LinkedHashMap<>(own.uncheckedColumns());
        computed.keySet().retainAll(listCheckedInputs(operator, subtrees));
        inputs.add(checkOrFlagColumns(own.relation(), computed, inputFiltering));
        unchecked.putAll(own.uncheckedColumns());
        unchecked.keySet().removeAll(computed.keySet());
      }
    }
    boolean isAtNode = removesRows && !unchecked.isEmpty() && !locator.isLocal(operator);
    Relation rewritten =
        Relations.mapSubqueries(
            Relations.withInputs(operator, inputs),
            subquery -> checkAllColumns(rewriteOperator(subquery, hasHiddenInput, Filtering.NONE)));
    if (removesRows) {
      rewritten = decodeDates(rewritten, filterDates(unchecked.keySet()));
    }
    if (operator instanceof Scan scan && isDeferring.test(scan.table())) {
      addScanColumns(scan, unchecked);
      if (filtering == Filtering.AT_NODE && !unchecked.isEmpty()) {
        exposedTables.add(scan.table());
      }
    }
    unchecked.keySet().retainAll(Set.copyOf(operator.columns()));
    Map<Variable, Origin> due = new LinkedHashMap<>(unchecked);
    if (isInBarrier) {
      due.keySet().retainAll(isAtNode ? listComputedColumns(operator) : Set.of());
    } else if (!unchecked.isEmpty()
        && (operator instanceof Project || Relations.isBarrier(operator))
        && !Orderings.isOrdered(operator)) {
      due.clear();
    }
    unchecked.keySet().removeAll(due.keySet());
    Relation checked = checkOrFlagColumns(rewritten, due, filtering);
    return new Rewritten(
        !due.isEmpty() && operator instanceof Limit limit && !limit.order().isEmpty()
            ? new Sort(checked, limit.order())
            : checked,
        unchecked);
  }

  /** Returns the columns that must hold no marker when {@code operator} reads them. */
  private Set<Variable> listCheckedInputs(Relation operator, List<Rewritten> inputs) {
    Set<Variable> allColumns = new HashSet<>();
    inputs.forEach(input -> allColumns.addAll(input.uncheckedColumns().keySet()));
    return switch (operator) {
      case Filter _ -> Set.of();
      // The right input may return any function of the left one's columns.
      case Join join
          when join.kind() != JoinKind.SEMI
              && join.kind() != JoinKind.ANTI
              && Relations.isDependent(join) ->
          allColumns;
      // A source finds no row for a marker that the other input sends as a key.
      case Join join -> {
        Set<Variable> dates = filterDates(Scalars.listVariables(join.condition()));
        yield locator.isLocal(join)
                || inputs.stream()
                    .anyMatch(each -> Collections.disjoint(each.uncheckedColumns().keySet(), dates))
            ? Set.of()
            : dates;
      }
      // Markers are equal if their values are, so they may be keys.
      case Aggregate aggregate ->
          Relations.listUsedVariables(
              new Aggregate(aggregate.input(), List.of(), List.of(), aggregate.calls()));
      case Limit _, Sort _, Window _, DistinctOn _ -> Relations.listUsedVariables(operator);
      default -> allColumns;
    };
  }

  private static Set<Variable> filterDates(Set<Variable> columns) {
    return Set.copyOf(Sets.filter(columns, column -> ValueKind.of(column.type()).isTemporal()));
  }

  /** Makes the conditions that a node evaluates compare {@code dates} as the source would. */
  private Relation decodeDates(Relation operator, Set<Variable> dates) {
    if (dates.isEmpty() || locator.isLocal(operator)) {
      return operator;
    }
    var markers = new DateMarkers(dates);
    if (!(operator instanceof Filter(var input, var condition))) {
      return Relations.mapScalars(operator, markers::decodeMarkers);
    }
    List<Scalar> conjuncts = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      Scalar decoded = markers.decodeMarkers(conjunct);
      if (decoded.equals(conjunct) || locator.isLocal(new Filter(input, conjunct))) {
        conjuncts.add(conjunct);
      } else {
        conjuncts.addAll(locator.listImpliedConditions(input, conjunct));
        conjuncts.add(decoded);
      }
    }
    return new Filter(input, Scalars.conjoin(conjuncts));
  }

  /**
   * A row must not pass a condition by a function of a marker. No such condition enters a barrier.
   */
  private static Set<Variable> listComputedColumns(Relation operator) {
    return Relations.listScalars(operator).stream()
        .flatMap(DeferredErrors::listComparedValues)
        .filter(value -> !Scalars.hasSubquery(value) && !Leakproofness.isLeakproof(value))
        .flatMap(value -> Scalars.listVariables(value).stream())
        .collect(Collectors.toSet());
  }

  private static Stream<Scalar> listComparedValues(Scalar scalar) {
    return scalar instanceof Scalar.Predicate
        ? Scalars.listOperands(scalar).stream().flatMap(DeferredErrors::listComparedValues)
        : Stream.of(scalar);
  }

  /** Returns the input, in which the columns that {@code project} computes with are checked. */
  private Relation passThroughProject(
      Project project,
      Rewritten input,
      Map<Variable, Origin> uncheckedOutputs,
      Filtering filtering) {
    Map<Variable, Origin> arguments = new LinkedHashMap<>();
    for (Assignment assignment : project.assignments()) {
      for (Variable variable : Scalars.listVariables(assignment.value())) {
        Origin origin = input.uncheckedColumns().get(variable);
        if (origin != null && assignment.value() instanceof Variable) {
          uncheckedOutputs.put(assignment.variable(), origin);
        } else if (origin != null) {
          arguments.put(variable, origin);
        }
      }
    }
    return checkOrFlagColumns(input.relation(), arguments, filtering);
  }

  private static Relation passThroughUnion(
      SetOperation union, Rewritten input, Map<Variable, Origin> uncheckedOutputs) {
    List<Variable> columns = input.relation().columns();
    for (int index = 0; index < columns.size(); index++) {
      Origin origin = input.uncheckedColumns().get(columns.get(index));
      if (origin != null) {
        uncheckedOutputs.merge(union.columns().get(index), origin, Origin::merge);
      }
    }
    return input.relation();
  }

  private void addScanColumns(Scan scan, Map<Variable, Origin> unchecked) {
    List<SourceTable> tables = listNativeTables(catalog, scan);
    for (int index = 0; index < scan.columns().size(); index++) {
      Variable variable = scan.columns().get(index);
      String name = scan.columnNames().get(index);
      ValueKind kind = ValueKind.of(variable.type());
      List<SourceTable> owners =
          tables.stream()
              .filter(table -> StoredColumns.findColumn(table, name).isPresent())
              .toList();
      if (!owners.isEmpty() && (kind.isTemporal() || kind == ValueKind.TEXT)) {
        String source = String.join("\" or \"", owners.stream().map(SourceTable::source).toList());
        String origin =
            owners.getFirst().name().name()
                + "."
                + StoredColumns.findColumn(owners.getFirst(), name).orElseThrow().name();
        unchecked.put(
            variable,
            new Origin(
                kind.isTemporal()
                    ? OutputColumn.createDateError(source, origin)
                    : OutputColumn.createTextError(source, origin)));
      }
    }
  }

  private static List<SourceTable> listNativeTables(Catalog catalog, Scan scan) {
    LogicalTable table = requireNonNull(catalog.tables().get(scan.table()));
    return Stream.concat(
            scan.partitionIndexes().stream().map(index -> table.partitions().get(index).table()),
            table.copies().stream())
        .filter(each -> !each.traits().nativeColumns().isEmpty())
        .toList();
  }

  private static Relation checkAllColumns(Rewritten subtree) {
    return checkColumns(subtree.relation(), subtree.uncheckedColumns());
  }

  private static Relation checkColumns(Relation input, Map<Variable, Origin> columns) {
    return ErrorFlags.applyChecks(
        input,
        columns.entrySet().stream()
            .map(column ->
                ErrorFlags.createCheck(
                    createMarkerTest(column.getKey()), column.getValue().error()))
            .toList());
  }

  /** A flagged row has the nearest day of its month in place of each marked date. */
  private Relation checkOrFlagColumns(
      Relation input, Map<Variable, Origin> columns, Filtering filtering) {
    if (flags == null || columns.isEmpty() || filtering == Filtering.NONE) {
      return checkColumns(input, columns);
    }
    Map<Variable, Variable> markedDates = new HashMap<>();
    Map<Scalar, QueryError> errors = new LinkedHashMap<>();
    columns.forEach((column, origin) -> {
      if (ValueKind.of(column.type()).isTemporal()) {
        markedDates.put(column, flags.createVariable(column.type()));
      }
      errors.put(createMarkerTest(markedDates.getOrDefault(column, column)), origin.error());
    });
    var markers = new DateMarkers(Set.copyOf(markedDates.values()));
    List<Assignment> assignments = new ArrayList<>();
    for (Variable column : input.columns()) {
      assignments.add(
          new Assignment(column, markers.decodeMarkers(markedDates.getOrDefault(column, column))));
    }
    assignments.add(flags.createFlag(errors));
    Relation renamed =
        Relations.renameVariables(input, each -> markedDates.getOrDefault(each, each));
    return Relations.project(new Project(renamed, assignments, false), input.columns());
  }

  private static Scalar createMarkerTest(Variable column) {
    return ValueKind.of(column.type()).isTemporal()
        ? DateMarkers.createMarkerTest(column)
        : new Call(
            LIKE,
            List.of(column, new Constant("%" + TEXT_MARKER + "%", Types.TEXT)),
            Types.BOOLEAN);
  }
}
