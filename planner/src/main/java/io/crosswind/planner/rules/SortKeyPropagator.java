package io.crosswind.planner.rules;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.algebra.WindowFrame.Bound;
import io.crosswind.planner.algebra.WindowFrame.BoundKind;
import io.crosswind.planner.dataflow.Orderings;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an operator that observes the order of its input that order as its own sort keys. Joins,
 * unions and decorrelation may then reorder the input without changing the result.
 */
final class SortKeyPropagator {
  private static final Set<String> PEER_FUNCTIONS =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");
  private static final Set<String> POSITION_FUNCTIONS =
      Set.of("row_number", "ntile", "lag", "lead");
  private static final WindowFrame WHOLE_PARTITION =
      new WindowFrame(
          WindowFrame.Unit.ROWS,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowFrame.Exclusion.NO_OTHERS);

  /** Each key is a column of every input of the union, and PostgreSQL allows 1,600. */
  private static final int MAX_UNION_KEY_COUNT = 100;

  private final Constraints constraints;
  private final VariableAllocator allocator;
  private final boolean addsAllKeys;
  private final Map<Integer, SortedRows> definitionsByTableId = new HashMap<>();

  /** Scans share the joins of a common table, so a search without this takes exponential time. */
  private final IdentityHashMap<Join, Boolean> sortedFlagsByJoin = new IdentityHashMap<>();

  private boolean hasAddedKeys;

  /** Null unless the keys are for the rows of the result. Every UNION ALL has keys then. */
  private @Nullable ResultUnions resultUnions;

  /** A sort column of a union, which the inputs with such a key at {@code keyIndex} share. */
  private record KeyColumn(
      int keyIndex, ValueType type, boolean isDescending, boolean areNullsFirst) {}

  /**
   * @param relation has the original columns, followed by the other variables of {@code keys}
   * @param keys empty if the order is unknown
   * @param mayLoseOrder whether a plan for {@code relation} can have a join or a union
   */
  private record SortedRows(Relation relation, List<SortKey> keys, boolean mayLoseOrder) {
    static SortedRows ofUnordered(Relation relation) {
      return new SortedRows(relation, List.of(), false);
    }
  }

  /** {@code addsAllKeys} also adds the keys of an order that no plan would lose. */
  private SortKeyPropagator(
      Constraints constraints, VariableAllocator allocator, boolean addsAllKeys) {
    this.constraints = constraints;
    this.allocator = allocator;
    this.addsAllKeys = addsAllKeys;
  }

  /** Adds the keys of each order that passes a join, a subquery's operator or UNION ALL. */
  static Relation propagateKeys(
      Relation root, Constraints constraints, VariableAllocator allocator) {
    var propagator = new SortKeyPropagator(constraints, allocator, /* addsAllKeys= */ false);
    Relation rewritten = propagator.rewriteSubtree(root);
    return propagator.hasAddedKeys ? rewritten : root;
  }

  /** Adds the keys of any known order of the input. The result may have further columns. */
  static Relation addInputKeys(
      Relation operator, Constraints constraints, VariableAllocator allocator) {
    return new SortKeyPropagator(constraints, allocator, /* addsAllKeys= */ true).addKeys(operator);
  }

  /**
   * Sorts a result that comes from a UNION ALL by branch, and then by each branch's own keys.
   *
   * @param isTopLevelUnion if false, the result is sorted only if one of the branches is
   */
  static Relation sortUnionResult(
      Relation root,
      boolean isTopLevelUnion,
      Constraints constraints,
      VariableAllocator allocator) {
    var unions = new ResultUnions(root);
    if (!unions.followsUnion(root) || !(isTopLevelUnion || unions.hasSortedBranch(root))) {
      return root;
    }
    var propagator = new SortKeyPropagator(constraints, allocator, /* addsAllKeys= */ false);
    propagator.resultUnions = unions;
    SortedRows rows = propagator.deriveKeys(root);
    return Relations.project(
        rows.mayLoseOrder() ? new Sort(rows.relation(), rows.keys()) : rows.relation(),
        root.columns());
  }

  /** Sorts a result that comes from a join by the keys of the join's sorted input. */
  static Relation sortJoinResult(
      Relation root, Constraints constraints, VariableAllocator allocator) {
    var propagator = new SortKeyPropagator(constraints, allocator, /* addsAllKeys= */ false);
    Relation sorted = propagator.sortJoinRows(root);
    return propagator.hasAddedKeys ? sorted : root;
  }

  private Relation sortJoinRows(Relation relation) {
    if (relation instanceof With(int tableId, var definition, var body)) {
      SortedRows sorted = deriveKeys(definition);
      definitionsByTableId.put(tableId, sorted);
      return createWith(tableId, sorted, sortJoinRows(body));
    }
    if (!followsSortedJoin(relation)) {
      return relation;
    }
    SortedRows rows = deriveKeys(relation);
    hasAddedKeys = !rows.keys().isEmpty();
    return hasAddedKeys
        ? Relations.project(new Sort(rows.relation(), rows.keys()), relation.columns())
        : relation;
  }

  private boolean needsKeys(Relation consumer, SortedRows input) {
    Relation rows = Relations.listInputs(consumer).getFirst();
    return addsAllKeys
        || (input.mayLoseOrder()
            // With sort keys, these streaming operators read their whole input.
            && (!(consumer instanceof Limit || consumer instanceof Window)
                || isMaterialized(rows)
                || followsSortedJoin(rows)));
  }

  private boolean followsSortedJoin(Relation relation) {
    return findOrderOrigin(relation) instanceof Join join
        && (Relations.isDependent(join) ? followsSortedJoin(join.left()) : hasSortedInput(join));
  }

  /** Returns the first input of {@code join} that has an ORDER BY and is in every output row. */
  private OptionalInt findSortedInputIndex(Join join) {
    if (join.kind() != JoinKind.FULL && isSorted(join.left())) {
      return OptionalInt.of(0);
    }
    return join.kind() == JoinKind.INNER && isSorted(join.right())
        ? OptionalInt.of(1)
        : OptionalInt.empty();
  }

  private boolean isSorted(Relation relation) {
    return switch (findOrderOrigin(relation)) {
      case Sort _ -> true;
      case Limit limit -> !hasAtMostOneRow(limit);
      case Join join -> hasSortedInput(join);
      default -> false;
    };
  }

  private boolean hasSortedInput(Join join) {
    Boolean result = sortedFlagsByJoin.get(join);
    if (result == null) {
      result = findSortedInputIndex(join).isPresent();
      sortedFlagsByJoin.put(join, result);
    }
    return result;
  }

  /** Skips the operators that return their rows in order if their input has one. */
  private Relation findOrderOrigin(Relation relation) {
    return switch (relation) {
      case Filter _, With _ -> findOrderOrigin(Relations.listInputs(relation).getLast());
      case Project project -> findOrderOrigin(project.input());
      case Window window when window.partitionKeys().isEmpty() -> findOrderOrigin(window.input());
      case Limit limit when limit.order().isEmpty() -> findOrderOrigin(limit.input());
      case CommonTableScan scan -> {
        SortedRows definition = definitionsByTableId.get(scan.tableId());
        yield definition == null ? scan : findOrderOrigin(definition.relation());
      }
      default -> relation;
    };
  }

  private Relation rewriteSubtree(Relation relation) {
    if (relation instanceof With with) {
      return rewriteWith(with);
    }
    Relation operator = Relations.mapChildren(relation, this::rewriteSubtree);
    if (Relations.hasSubquery(operator)) {
      operator = Relations.mapScalars(operator, each -> Scalars.rewrite(each, this::sortArray));
    }
    return Relations.project(addKeys(operator), relation.columns());
  }

  private Relation rewriteWith(With with) {
    int tableId = with.tableId();
    SortedRows sorted = deriveKeys(rewriteSubtree(with.definition()));
    definitionsByTableId.put(tableId, sorted);
    return createWith(tableId, sorted, rewriteSubtree(with.body()));
  }

  /** Gives each scan in {@code body} the key columns of {@code definition}. */
  private With createWith(int tableId, SortedRows definition, Relation body) {
    return new With(
        tableId,
        definition.relation(),
        definition.keys().isEmpty()
            ? body
            : Relations.rewrite(
                body,
                each ->
                    each instanceof CommonTableScan scan && scan.tableId() == tableId
                        ? Relations.project(extendScan(scan, definition).relation(), scan.columns())
                        : each));
  }

  private SortedRows deriveResultWithKeys(With with) {
    SortedRows definition = deriveKeys(with.definition());
    definitionsByTableId.put(with.tableId(), definition);
    SortedRows body = deriveKeys(with.body());
    return new SortedRows(
        createWith(with.tableId(), definition, body.relation()), body.keys(), body.mayLoseOrder());
  }

  private Scalar sortArray(Scalar scalar) {
    if (!(scalar instanceof Subquery(var kind, var rows, var test, var type))
        || kind != SubqueryKind.ARRAY) {
      return scalar;
    }
    SortedRows input = deriveKeys(rows);
    if (!input.mayLoseOrder()) {
      return scalar;
    }
    hasAddedKeys = true;
    Relation sorted = new Sort(input.relation(), input.keys());
    return new Subquery(kind, Relations.project(sorted, rows.columns()), test, type);
  }

  private Relation addKeys(Relation operator) {
    if (!acceptsKeys(operator)) {
      return operator instanceof Window window
              && window.order().isEmpty()
              && window.partitionKeys().isEmpty()
              && window.calls().stream().anyMatch(call -> observesOrder(call.routine()))
          ? sortInput(window)
          : operator;
    }
    List<Variable> commonKeys =
        operator instanceof Aggregate aggregate && aggregate.groupingSets().isEmpty()
            ? aggregate.keys()
            : List.of();
    SortedRows input = deriveKeys(Relations.listInputs(operator).getFirst(), commonKeys);
    if (input.keys().isEmpty() || !needsKeys(operator, input)) {
      return operator;
    }
    hasAddedKeys = true;
    Relation rows = input.relation();
    List<SortKey> keys = input.keys();
    return switch (operator) {
      case Limit limit -> new Limit(rows, keys, limit.offset(), limit.count(), false);
      case DistinctOn distinct ->
          new DistinctOn(rows, distinct.keys(), concatenateKeys(distinct.order(), keys));
      case Window window -> {
        // Without ORDER BY all rows are peers, so the default frame is the partition.
        boolean readsPartition =
            window.frame().equals(WindowFrame.DEFAULT)
                && !window.calls().stream()
                    .allMatch(call -> POSITION_FUNCTIONS.contains(call.routine().name()));
        WindowFrame frame = readsPartition ? WHOLE_PARTITION : window.frame();
        yield new Window(rows, window.partitionKeys(), keys, frame, window.calls());
      }
      case Aggregate(var _, var groupKeys, var sets, var calls) ->
          new Aggregate(
              rows, groupKeys, sets, calls.stream().map(call -> sortCall(call, keys)).toList());
      default -> operator;
    };
  }

  /** Sort keys of its own would change which rows of {@code window} are peers. */
  private Relation sortInput(Window window) {
    SortedRows input = deriveKeys(window.input());
    if (!input.mayLoseOrder() || !needsKeys(window, input)) {
      return window;
    }
    hasAddedKeys = true;
    return Relations.withInputs(window, List.of(new Sort(input.relation(), input.keys())));
  }

  /**
   * Returns whether each row comes from a sort, an aggregate or a function, which PostgreSQL
   * evaluates whole.
   */
  private static boolean isMaterialized(Relation relation) {
    return switch (relation) {
      case Sort _, Aggregate _, Values _, TableFunction _ -> true;
      case Limit limit when !limit.order().isEmpty() -> true;
      case Project project when project.returnsSets() -> false;
      default -> {
        List<Relation> inputs = Relations.listInputs(relation);
        yield !inputs.isEmpty() && inputs.stream().allMatch(SortKeyPropagator::isMaterialized);
      }
    };
  }

  private static AggregateCall sortCall(AggregateCall call, List<SortKey> keys) {
    return observesOrder(call) ? call.withOrder(keys) : call;
  }

  static boolean observesOrder(AggregateCall call) {
    return call.order().isEmpty() && !call.isDistinct() && observesOrder(call.routine());
  }

  static boolean observesOrder(Routine routine) {
    return routine.isOrderSensitiveAggregate()
        || routine.name().endsWith("_value")
        || POSITION_FUNCTIONS.contains(routine.name());
  }

  private static boolean acceptsKeys(Relation operator) {
    return switch (operator) {
      case Limit limit -> limit.order().isEmpty() && !limit.isBarrier() && !limit.hasTies();
      case DistinctOn distinct -> Orderings.observesInputOrder(distinct);
      case Aggregate aggregate ->
          aggregate.calls().stream().anyMatch(SortKeyPropagator::observesOrder);
      case Window window ->
          window.order().isEmpty()
              && (window.frame().equals(WindowFrame.DEFAULT) || ignoresPeers(window.frame()))
              && window.listFrames().stream().skip(1).allMatch(SortKeyPropagator::ignoresPeers)
              && window.calls().stream()
                  .anyMatch(call ->
                      observesOrder(call.routine())
                          || window.listFrames().stream().anyMatch(SortKeyPropagator::ignoresPeers))
              && window.calls().stream()
                  .noneMatch(call -> PEER_FUNCTIONS.contains(call.routine().name()));
      default -> false;
    };
  }

  private static boolean ignoresPeers(WindowFrame frame) {
    return frame.unit() == WindowFrame.Unit.ROWS
        && frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS;
  }

  private SortedRows deriveKeys(Relation relation) {
    return deriveKeys(relation, List.of());
  }

  /** The sort keys of the result are valid only among rows with equal {@code groupKeys}. */
  private SortedRows deriveKeys(Relation relation, List<Variable> groupKeys) {
    SortedRows rows =
        switch (relation) {
          case Sort sort -> new SortedRows(sort, sort.order(), false);
          case Limit limit
              when resultUnions != null && !limit.isBarrier() && resultUnions.followsUnion(limit) ->
              deriveLimitedUnionKeys(limit, resultUnions);
          case With with when resultUnions != null -> deriveResultWithKeys(with);
          case Limit limit when limit.count().equals(Constant.ofBigint(1)) && !limit.hasTies() ->
              SortedRows.ofUnordered(limit);
          case Limit limit when !limit.order().isEmpty() ->
              new SortedRows(limit, limit.order(), false);
          case Window window when window.partitionKeys().isEmpty() -> deriveWindowKeys(window);
          case Project project when !project.returnsSets() -> inheritKeys(project, groupKeys);
          case Project project when hasAtMostOneRow(project.input()) -> numberRows(project);
          case Project project -> deriveSetKeys(project);
          case Filter _, With _ -> inheritKeys(relation, groupKeys);
          case Limit _ -> inheritKeys(relation, List.of());
          case TableFunction _ -> numberRows(relation);
          case Values values when values.rows().size() > 1 -> numberRows(values);
          case Join join when Relations.isDependent(join) -> deriveJoinKeys(join, groupKeys);
          case Join join -> inheritJoinKeys(join);
          case SetOperation union when union.operator() == SetOperator.UNION_ALL ->
              deriveUnionKeys(union);
          case CommonTableScan scan -> {
            SortedRows definition = definitionsByTableId.get(scan.tableId());
            yield definition == null || definition.keys().isEmpty()
                ? SortedRows.ofUnordered(scan)
                : extendScan(scan, definition);
          }
          default -> SortedRows.ofUnordered(relation);
        };
    if (rows.keys().isEmpty()) {
      return SortedRows.ofUnordered(relation);
    }
    // A join or a window puts its input's keys before its own columns, but scans of a common table
    // bind columns by position.
    List<Variable> columns = new ArrayList<>(relation.columns());
    for (SortKey key : rows.keys()) {
      if (!columns.contains(key.variable())) {
        columns.add(key.variable());
      }
    }
    return new SortedRows(
        Relations.project(rows.relation(), columns), rows.keys(), rows.mayLoseOrder());
  }

  private SortedRows inheritKeys(Relation operator, List<Variable> groupKeys) {
    List<Relation> inputs = new ArrayList<>(Relations.listInputs(operator));
    SortedRows input = deriveKeys(inputs.getLast(), groupKeys);
    boolean mayJoin =
        Relations.hasSubquery(operator) && !SubqueryUnnester.isOrdered(inputs.getLast());
    inputs.set(inputs.size() - 1, input.relation());
    Relation result = Relations.withInputs(operator, inputs);
    if (operator instanceof Project project) {
      List<Assignment> assignments = new ArrayList<>(project.assignments());
      input.keys().stream()
          .map(SortKey::variable)
          .distinct()
          .filter(key -> !project.columns().contains(key))
          .forEach(key -> assignments.add(Assignment.ofIdentity(key)));
      result = new Project(input.relation(), assignments, false);
    }
    return new SortedRows(result, input.keys(), input.mayLoseOrder() || mayJoin);
  }

  /** Restores the order of the input below a set-returning projection, and numbers its rows. */
  private SortedRows deriveSetKeys(Project project) {
    SortedRows input = deriveKeys(project.input());
    if (!input.mayLoseOrder()) {
      return SortedRows.ofUnordered(project);
    }
    SortedRows numbered =
        numberRows(
            Relations.withInputs(project, List.of(new Sort(input.relation(), input.keys()))));
    return new SortedRows(numbered.relation(), numbered.keys(), true);
  }

  /** Prefers a {@code row_number} call to the input's keys, because it also orders their ties. */
  private SortedRows deriveWindowKeys(Window window) {
    SortedRows rows;
    if (window.order().isEmpty()) {
      rows = inheritKeys(window, List.of());
    } else if (followsSortedJoin(window.input())) {
      // These may be the join's keys, which the window has been given.
      rows = new SortedRows(window, window.order(), true);
    } else {
      rows = SortedRows.ofUnordered(window);
    }
    List<SortKey> numbers =
        window.calls().stream()
            .filter(call -> call.routine().name().equals("row_number"))
            .map(call -> new SortKey(call.variable(), false, false))
            .toList();
    return rows.keys().isEmpty() || numbers.isEmpty()
        ? rows
        : new SortedRows(rows.relation(), numbers, rows.mayLoseOrder());
  }

  private SortedRows numberRows(Relation relation) {
    return numberRows(relation, List.of());
  }

  private SortedRows numberRows(Relation relation, List<Variable> partitionKeys) {
    Variable number = allocator.createVariable(Types.BIGINT);
    var call = new WindowCall(number, Routine.ofFunction("row_number"), List.of(), null);
    return new SortedRows(
        new Window(relation, partitionKeys, List.of(), WindowFrame.DEFAULT, List.of(call)),
        List.of(new SortKey(number, false, false)),
        false);
  }

  private SortedRows extendScan(CommonTableScan scan, SortedRows definition) {
    List<Variable> definedColumns = definition.relation().columns();
    List<Variable> columns = new ArrayList<>(scan.columns());
    definedColumns.stream()
        .skip(columns.size())
        .forEach(column -> columns.add(allocator.createVariable(column.type())));
    return new SortedRows(
        new CommonTableScan(scan.tableId(), columns),
        definition.keys().stream()
            .map(key -> replaceVariable(key, columns.get(definedColumns.indexOf(key.variable()))))
            .toList(),
        definition.mayLoseOrder());
  }

  /** Returns the order of a join whose sorted input is the outer one. */
  private SortedRows inheritJoinKeys(Join join) {
    OptionalInt index = findSortedInputIndex(join);
    if (index.isEmpty()) {
      return SortedRows.ofUnordered(join);
    }
    List<Relation> inputs = new ArrayList<>(Relations.listInputs(join));
    SortedRows sorted = deriveKeys(inputs.get(index.getAsInt()));
    inputs.set(index.getAsInt(), sorted.relation());
    return new SortedRows(Relations.withInputs(join, inputs), sorted.keys(), true);
  }

  /** Returns the order of a nested loop. A row number separates tied outer rows. */
  private SortedRows deriveJoinKeys(Join join, List<Variable> groupKeys) {
    SortedRows left = deriveKeys(join.left(), groupKeys);
    if (join.kind() == JoinKind.SEMI
        || join.kind() == JoinKind.ANTI
        || hasAtMostOneRow(join.right())) {
      return new SortedRows(
          new Join(join.kind(), left.relation(), join.right(), join.condition()),
          left.keys(),
          true);
    }
    SortedRows right = deriveKeys(join.right());
    if (right.keys().isEmpty() && followsSortedJoin(join.left())) {
      return new SortedRows(
          new Join(join.kind(), left.relation(), join.right(), join.condition()),
          left.keys(),
          true);
    }
    // Without inner keys, the rows of one outer row tie, and a sort may reorder them.
    // No join key or limit moves below the row number, so an unordered outer input gets it only
    // for a lost sort.
    if (right.keys().isEmpty() || (left.keys().isEmpty() && !mayRemoveSort(join.right()))) {
      return SortedRows.ofUnordered(join);
    }
    // Join keys pass a window on its partition keys. Its sort would reorder the outer rows of a
    // group, so only a primary key is used.
    List<Variable> primaryKey = constraints.findPrimaryKey(left.relation());
    SortedRows numbered =
        numberRows(left.relation(), groupKeys.containsAll(primaryKey) ? primaryKey : List.of());
    return new SortedRows(
        new Join(join.kind(), numbered.relation(), right.relation(), join.condition()),
        concatenateKeys(concatenateKeys(left.keys(), numbered.keys()), right.keys()),
        true);
  }

  /** A LIMIT over one source stays in its nested loop, which an outer LIMIT can stop early. */
  private boolean mayRemoveSort(Relation right) {
    return SubqueryUnnester.isOrdered(right)
        && (constraints.joinsSources(right)
            || !Relations.contains(
                right, each -> each instanceof Limit limit && !limit.isBarrier()));
  }

  /** Returns a top-N over the first rows of each branch. */
  private SortedRows deriveLimitedUnionKeys(Limit limit, ResultUnions unions) {
    OptionalLong rowGoal = Relations.findRowGoal(limit);
    SortedRows input =
        deriveKeys(
            rowGoal.isPresent()
                ? unions.limitBranches(limit.input(), rowGoal.getAsLong())
                : limit.input());
    return new SortedRows(
        new Limit(input.relation(), input.keys(), limit.offset(), limit.count(), false),
        input.keys(),
        false);
  }

  /** Numbers the rows of an ordered branch that has no keys which every stage can compare. */
  private SortedRows deriveResultBranchKeys(Relation branch) {
    SortedRows rows = deriveKeys(branch);
    boolean needsNumbers =
        rows.keys().isEmpty()
            ? Orderings.isOrdered(branch) && !hasAtMostOneRow(branch)
            : !rows.mayLoseOrder()
                && !rows.keys().stream()
                    .allMatch(key -> Types.isOrderedScalar(key.variable().type()));
    return needsNumbers ? numberRows(branch) : rows;
  }

  /** Sorts by the index of the input, then by its keys. A key that an input lacks is NULL there. */
  private SortedRows deriveUnionKeys(SetOperation union) {
    List<SortedRows> branches =
        union.inputs().stream()
            .map(input -> resultUnions == null ? deriveKeys(input) : deriveResultBranchKeys(input))
            .toList();
    if (resultUnions == null && union.inputs().stream().anyMatch(SubqueryUnnester::isOrdered)) {
      // The rows of an input without keys would tie, and a sort may reorder them.
      branches =
          branches.stream()
              .map(branch ->
                  branch.keys().isEmpty() && !hasAtMostOneRow(branch.relation())
                      ? numberRows(branch.relation())
                      : branch)
              .toList();
    }
    List<KeyColumn> keyColumns =
        branches.stream()
            .flatMap(branch -> mapKeyColumns(branch).keySet().stream())
            .distinct()
            .sorted(Comparator.comparingInt(KeyColumn::keyIndex))
            .toList();
    // The rows of an input without keys tie, and a sort may reorder them.
    boolean hasUnorderedInput =
        branches.stream()
            .anyMatch(branch -> branch.keys().isEmpty() && !hasAtMostOneRow(branch.relation()));
    if (keyColumns.size() > MAX_UNION_KEY_COUNT
        || (resultUnions == null && (hasUnorderedInput || keyColumns.isEmpty()))) {
      return SortedRows.ofUnordered(union);
    }
    List<SortKey> keys = new ArrayList<>();
    keys.add(new SortKey(allocator.createVariable(Types.BIGINT), false, false));
    for (KeyColumn key : keyColumns) {
      keys.add(
          new SortKey(
              allocator.createVariable(key.type()), key.isDescending(), key.areNullsFirst()));
    }
    List<Relation> inputs = new ArrayList<>();
    for (int index = 0; index < branches.size(); index++) {
      Map<KeyColumn, Scalar> ownKeys = mapKeyColumns(branches.get(index));
      List<Scalar> values = new ArrayList<>(union.inputs().get(index).columns());
      values.add(Constant.ofBigint(index));
      keyColumns.forEach(
          key -> values.add(ownKeys.getOrDefault(key, new Constant(null, key.type()))));
      List<Variable> columns =
          values.stream().map(value -> allocator.createVariable(value.type())).toList();
      inputs.add(OperatorSimplifier.assignColumns(branches.get(index).relation(), columns, values));
    }
    List<Variable> columns = new ArrayList<>(union.columns());
    columns.addAll(Lists.transform(keys, SortKey::variable));
    return new SortedRows(new SetOperation(union.operator(), inputs, columns), keys, true);
  }

  private static Map<KeyColumn, Scalar> mapKeyColumns(SortedRows branch) {
    Map<KeyColumn, Scalar> values = new LinkedHashMap<>();
    for (SortKey key : branch.keys()) {
      values.put(
          new KeyColumn(
              values.size(), key.variable().type(), key.isDescending(), key.areNullsFirst()),
          key.variable());
    }
    return values;
  }

  private static boolean hasAtMostOneRow(Relation relation) {
    return switch (relation) {
      case Values values -> values.rows().size() <= 1;
      case Limit limit -> limit.count().equals(Constant.ofBigint(1)) && !limit.hasTies();
      case Filter filter -> hasAtMostOneRow(filter.input());
      case Project project -> !project.returnsSets() && hasAtMostOneRow(project.input());
      default -> Constraints.hasOneRow(relation);
    };
  }

  private static SortKey replaceVariable(SortKey key, Variable variable) {
    return new SortKey(variable, key.isDescending(), key.areNullsFirst());
  }

  private static List<SortKey> concatenateKeys(List<SortKey> first, List<SortKey> second) {
    Set<Variable> variables = new HashSet<>();
    return Stream.concat(first.stream(), second.stream())
        .filter(key -> variables.add(key.variable()))
        .toList();
  }
}
