package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces expressions that only a source can evaluate with additional columns of its scans. An
 * expression stays if an operator between it and the scan cannot pass such a column on.
 */
final class ComputedColumns {
  private final BiFunction<Relation, Scalar, Optional<Definition>> definitionFinder;
  private final VariableAllocator allocator;
  private final Map<TableName, LogicalTable> tables;

  /**
   * @param sql the source's expression over the stored columns of {@code scan}
   * @param canFail whether it may raise an error, and so must not see the rows below a barrier
   * @param isConstantPerGroup whether grouping by its operands determines its value
   * @param isStrict whether it is NULL for the row of NULLs that an outer join adds
   * @param windowResult null for the value of the current row, or else the variable of the window
   *     call, such as {@code lag}, that selects the row
   */
  record Definition(
      Scan scan,
      String sql,
      boolean canFail,
      boolean isConstantPerGroup,
      boolean isStrict,
      @Nullable Variable windowResult) {
    Definition(
        Scan scan, String sql, boolean canFail, boolean isConstantPerGroup, boolean isStrict) {
      this(scan, sql, canFail, isConstantPerGroup, isStrict, null);
    }

    Definition withWindowResult(@Nullable Variable variable) {
      return new Definition(scan, sql, canFail, isConstantPerGroup, isStrict, variable);
    }
  }

  private ComputedColumns(
      CatalogQuery query, BiFunction<Relation, Scalar, Optional<Definition>> definitionFinder) {
    this.definitionFinder = definitionFinder;
    allocator = new VariableAllocator(query.nextVariableId());
    tables = new HashMap<>(query.catalog().tables());
  }

  /** Returns {@code query} with a catalog that has the added columns. */
  static CatalogQuery moveToScans(
      CatalogQuery query, Function<Scalar, Optional<Definition>> definitionFinder) {
    return moveToScans(query, (_, scalar) -> definitionFinder.apply(scalar));
  }

  /** {@code definitionFinder} also gets the operator that has the scalar. */
  static CatalogQuery moveToScans(
      CatalogQuery query, BiFunction<Relation, Scalar, Optional<Definition>> definitionFinder) {
    var columns = new ComputedColumns(query, definitionFinder);
    Relation relation = Relations.rewrite(query.relation(), columns::rewriteOperator);
    return new CatalogQuery(
        relation, columns.allocator.getNextId(), query.catalog().withTables(columns.tables));
  }

  /**
   * Returns the quoted name of a column of {@code scan}, unless a source maps it to an expression.
   */
  static Optional<String> findStoredName(Scalar scalar, Scan scan, Catalog catalog) {
    if (!(scalar instanceof Variable variable && scan.columns().contains(variable))) {
      return Optional.empty();
    }
    String name = scan.columnNames().get(scan.columns().indexOf(variable));
    LogicalTable table = requireNonNull(catalog.tables().get(scan.table()));
    return Stream.concat(
                table.partitions().stream().map(LogicalTable.Partition::table),
                table.copies().stream())
            .anyMatch(stored -> stored.mapping().expressions().containsKey(name))
        ? Optional.empty()
        : Optional.of(SqlText.quoteIdentifier(name));
  }

  private Relation rewriteOperator(Relation operator) {
    boolean acceptsColumns =
        switch (operator) {
          case Filter _, Project _ -> true;
          case Join join -> join.kind() != JoinKind.FULL;
          // The direct arguments of an ordered-set aggregate may use only keys.
          case Aggregate aggregate ->
              aggregate.calls().stream()
                  .filter(AggregateCall::isWithinGroup)
                  .flatMap(call -> call.arguments().stream())
                  .noneMatch(scalar -> containsDefinition(operator, scalar));
          // A frame's offsets may use no column.
          case Window window ->
              window.listFrames().stream()
                  .flatMap(frame -> Stream.of(frame.start(), frame.end()))
                  .flatMap(bound -> Stream.ofNullable(bound.offset()))
                  .noneMatch(scalar -> containsDefinition(operator, scalar));
          default -> false;
        };
    if (!acceptsColumns) {
      return operator;
    }
    List<Relation> inputs = new ArrayList<>(Relations.listInputs(operator));
    boolean hasFilter =
        switch (operator) {
          case Aggregate aggregate ->
              aggregate.calls().stream().anyMatch(call -> call.filter() != null);
          case Window window -> window.calls().stream().anyMatch(call -> call.filter() != null);
          default -> false;
        };
    Relation rewritten =
        Relations.mapScalars(
            operator, scalar -> rewriteScalar(operator, scalar, inputs, hasFilter));
    return Relations.project(Relations.withInputs(rewritten, inputs), operator.columns());
  }

  private boolean containsDefinition(Relation operator, Scalar scalar) {
    return Scalars.contains(scalar, node -> definitionFinder.apply(operator, node).isPresent());
  }

  /**
   * Adds each column that the result uses to one of {@code inputs}.
   *
   * @param isGuarded whether a condition can prevent the evaluation of {@code scalar}
   */
  private Scalar rewriteScalar(
      Relation operator, Scalar scalar, List<Relation> inputs, boolean isGuarded) {
    Definition definition = definitionFinder.apply(operator, scalar).orElse(null);
    if (definition != null && !(isGuarded && definition.canFail())) {
      // The column of another occurrence may have become NULL in an outer join.
      Variable variable = allocator.createVariable(scalar.type());
      if (tryAddColumn(inputs, definition, variable)) {
        return variable;
      }
    }
    // The operands of AND have no order.
    return Scalars.mapOperands(
        scalar,
        operand ->
            rewriteScalar(
                operator,
                operand,
                inputs,
                isGuarded
                    || (!(scalar instanceof Scalar.And)
                        && Scalars.isGuardedOperand(scalar, operand))));
  }

  private boolean tryAddColumn(List<Relation> relations, Definition definition, Variable variable) {
    relations.replaceAll(relation -> addColumn(relation, definition, variable));
    return relations.stream().anyMatch(relation -> relation.columns().contains(variable));
  }

  /** Returns {@code relation} itself unless each of its rows can have the column's value. */
  private Relation addColumn(Relation relation, Definition definition, Variable variable) {
    if (relation instanceof Scan scan) {
      return addScanColumn(scan, definition, variable);
    }
    if (relation instanceof Window window) {
      for (WindowCall call : window.calls()) {
        if (call.variable().equals(definition.windowResult())) {
          return addWindowCall(window, call, definition.withWindowResult(null), variable);
        }
      }
    }
    int usableInputCount =
        switch (relation) {
          case Filter _, Project _, Sort _, Window _, DistinctOn _ -> 1;
          case Limit _ when !definition.canFail() -> 1;
          case Join join
              when definition.isStrict()
                  && (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL) ->
              2;
          case Join join when join.kind() != JoinKind.FULL -> join.kind() == JoinKind.INNER ? 2 : 1;
          case Aggregate(_, var keys, var sets, _)
              when definition.isConstantPerGroup() && !keys.isEmpty() && sets.isEmpty() ->
              1;
          default -> 0;
        };
    List<Relation> inputs = new ArrayList<>(Relations.listInputs(relation));
    if (!tryAddColumn(inputs.subList(0, usableInputCount), definition, variable)) {
      return relation;
    }
    return switch (Relations.withInputs(relation, inputs)) {
      case Project(var input, var assignments, boolean returnsSets) ->
          new Project(
              input, addIfAbsent(assignments, Assignment.ofIdentity(variable)), returnsSets);
      case Aggregate(var input, var keys, var sets, var calls) ->
          new Aggregate(input, addIfAbsent(keys, variable), sets, calls);
      case Relation other -> other;
    };
  }

  /** Adds a copy of {@code call} whose first argument is the column of {@code definition}. */
  private Window addWindowCall(
      Window window, WindowCall call, Definition definition, Variable variable) {
    Variable argument = allocator.createVariable(variable.type());
    Relation input = addColumn(window.input(), definition, argument);
    if (!input.columns().contains(argument)) {
      return window;
    }
    List<Scalar> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, argument);
    var copy =
        new WindowCall(
            variable, call.routine(), List.copyOf(arguments), call.filter(), call.frame());
    return new Window(
        input,
        window.partitionKeys(),
        window.order(),
        window.frame(),
        addIfAbsent(window.calls(), copy));
  }

  private Scan addScanColumn(Scan scan, Definition definition, Variable variable) {
    if (!scan.table().equals(definition.scan().table())
        || !scan.columns().containsAll(definition.scan().columns())
        || scan.columns().contains(variable)) {
      return scan;
    }
    var column = new Column("computed#" + variable.id(), variable.type(), false);
    tables.put(
        scan.table(),
        requireNonNull(tables.get(scan.table())).withComputedColumn(column, definition.sql()));
    return scan.withColumns(
        addIfAbsent(scan.columnNames(), column.name()), addIfAbsent(scan.columns(), variable));
  }

  private static <T> List<T> addIfAbsent(List<T> elements, T element) {
    return Stream.concat(elements.stream(), Stream.of(element)).distinct().toList();
  }
}
