package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.analysis.ConstantFolding.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Translates GROUP BY, and makes the expressions above it read its keys. */
final class GroupingTranslator {
  // The values of GroupingSetKind.
  private static final int EMPTY = 0;
  private static final int SIMPLE = 1;
  private static final int ROLLUP = 2;
  private static final int CUBE = 3;

  private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

  private final TreeTranslator translator;
  private final Scope scope;

  /** The columns that a grouped primary key determines, with their values above the grouping. */
  private final Map<Variable, Scalar> dependentColumns = new LinkedHashMap<>();

  /** The keys that are expressions of dependent columns which cannot be keys themselves. */
  private final List<Variable> computedKeys = new ArrayList<>();

  /** The results of {@code count(*)} that the replacements of keys read. */
  private final List<Variable> rowCounts = new ArrayList<>();

  private final List<Key> groupKeys = new ArrayList<>();
  private Relation input = Values.SINGLE_ROW;
  private Set<Variable> ungroupedColumns = Set.of();

  /** {@code variable} is the column of the aggregation that has {@code value}. */
  private record Key(TreeNode node, Scalar value, Variable variable, Kind kind) {}

  GroupingTranslator(TreeTranslator translator, Scope scope) {
    this.translator = translator;
    this.scope = scope;
  }

  /** Each clause has its own key, because grouping sets tell equal expressions apart. */
  void translateKeys(Relation relation) {
    for (TreeNode clause : scope.query.getNodes("groupClause")) {
      int reference = clause.getInt("tleSortGroupRef");
      TreeNode node =
          scope.query.getNodes("targetList").stream()
              .filter(target -> target.getInt("ressortgroupref") == reference)
              .findFirst()
              .orElseThrow()
              .getNode("expr");
      Scalar value = translator.expressions.translate(node, scope);
      Variable key = new CallTranslator(translator, scope).addAggregateInput(value, scope);
      if (scope.groupKeys.containsValue(key)) {
        scope.aggregateInputs.add(translator.createAssignment(value));
        key = scope.aggregateInputs.getLast().variable();
      }
      scope.groupKeys.put(reference, key);
      groupKeys.add(new Key(node, value, key, classifyKey(node)));
    }
    for (Key key : groupKeys) {
      findReplacement(key, relation)
          .ifPresent(replacement -> scope.keyMatcher.addKey(key.node(), replacement));
    }
  }

  private Kind classifyKey(TreeNode node) {
    TreeNode expression =
        isGroupReference(node)
            ? scope
                .getEntry(node.getInt("varno"))
                .getNodes("groupexprs")
                .get(node.getInt("varattno") - 1)
            : node;
    return ConstantFolding.classifyExpression(expression, translator, scope);
  }

  /** From PostgreSQL 18 on, the parser replaces each use of a key with a VAR of a GROUP entry. */
  private boolean isGroupReference(TreeNode node) {
    return node.hasTag("VAR")
        && node.getInt("varlevelsup") == 0
        && scope.getEntry(node.getInt("varno")).hasField("groupexprs");
  }

  /**
   * Returns the value of an expression that equals {@code key}, or empty if that is translated like
   * any other. If PostgreSQL evaluates each use, a grouping set makes only the key's own target
   * NULL.
   */
  private Optional<Scalar> findReplacement(Key key, Relation relation) {
    Scalar value = key.value();
    Set<Variable> columns =
        Sets.intersection(Scalars.listVariables(value), Set.copyOf(relation.columns()));
    if (Scalars.isVolatile(value)
        || Scalars.returnsSet(value)
        || !isEvaluatedPerUse(key, columns)) {
      return Optional.of(key.variable());
    }
    if (columns.isEmpty() || key.kind() == Kind.SUBQUERY || Scalars.hasSubquery(value)) {
      // The uses of a replacement would share the variables of its subqueries.
      return scope.groupKeys.values().containsAll(columns)
          ? Optional.empty()
          : Optional.of(key.variable());
    }
    // Constant folding removes these columns, which may not exist above the aggregation.
    Scalar folded =
        Scalars.substitute(value, Maps.toMap(columns, column -> new Constant(null, column.type())));
    return Optional.of(isGroupReference(key.node()) ? createNullOverNoRows(folded) : folded);
  }

  /** PostgreSQL 18 computes {@code value} for each input row, so a group without rows has NULL. */
  private Scalar createNullOverNoRows(Scalar value) {
    Variable rowCount = translator.allocator.createVariable(Types.BIGINT);
    scope.aggregateCalls.add(AggregateCall.of(rowCount, Routine.ofFunction("count")));
    rowCounts.add(rowCount);
    return new Case(
        List.of(new Comparison(Comparator.GREATER, rowCount, Constant.ofBigint(0))),
        List.of(value, new Constant(null, value.type())),
        value.type());
  }

  /**
   * Returns whether PostgreSQL evaluates each expression that equals {@code key} separately. From
   * version 18 on, it does if the folded key reads no column of this query level. Earlier versions
   * do if it is a constant or has a subquery or an outer aggregate.
   *
   * @param columns the columns of this query level that the key reads before folding
   */
  private boolean isEvaluatedPerUse(Key key, Set<Variable> columns) {
    boolean isGroupReference = isGroupReference(key.node());
    if (columns.isEmpty()) {
      return isGroupReference
          || key.kind().isConstant()
          || key.kind() == Kind.SUBQUERY
          || Scalars.hasSubquery(key.value());
    }
    return scope.query.hasField("groupingSets")
        && (key.kind().isConstant()
            || key.kind() == (isGroupReference ? Kind.COLUMN_FREE : Kind.SUBQUERY));
  }

  void setInput(Relation relation) {
    input = relation;
    ungroupedColumns = new HashSet<>(relation.columns());
    ungroupedColumns.removeAll(scope.groupKeys.values());
  }

  /** Returns {@code scalar} over the columns of the aggregation. */
  Scalar resolveKeys(Scalar scalar) {
    for (Variable column : listUngroupedColumns(scalar)) {
      dependentColumns.computeIfAbsent(column, this::carryDependentColumn);
    }
    return Scalars.substitute(scalar, dependentColumns);
  }

  private List<Variable> listUngroupedColumns(Scalar scalar) {
    List<Variable> columns =
        Scalars.listVariables(scalar).stream().filter(ungroupedColumns::contains).toList();
    if (!columns.isEmpty() && !scope.query.hasField("constraintDeps")) {
      throw TreeTranslator.refuseFeature("this use of a GROUP BY expression");
    }
    return columns;
  }

  /** A direct argument of WITHIN GROUP is evaluated for each group, but can read only its keys. */
  private Scalar resolveDirectArgument(Scalar directArgument) {
    // It cannot read an aggregate, and does not affect the result over no rows.
    Scalar argument =
        Scalars.substitute(directArgument, Maps.toMap(rowCounts, _ -> Constant.ofBigint(1)));
    if (listUngroupedColumns(argument).stream().allMatch(GroupingTranslator::isGroupable)) {
      return resolveKeys(argument);
    }
    return addComputedKey(argument);
  }

  private Variable addComputedKey(Scalar value) {
    scope.aggregateInputs.add(translator.createAssignment(value));
    computedKeys.add(scope.aggregateInputs.getLast().variable());
    return computedKeys.getLast();
  }

  private static boolean isGroupable(Variable column) {
    return Types.isOrderedScalar(Types.getElementType(column.type()));
  }

  /** The column becomes a key, or an aggregate if its type may have no equality. */
  private Scalar carryDependentColumn(Variable column) {
    ValueType type = column.type();
    if (isGroupable(column)) {
      return column;
    }
    if (PartitionKeyCheck.findUnprovenTable(translator, scope, input, List.of(column))
        .isPresent()) {
      addComputedKey(Scalars.createCast(column, Types.TEXT));
    }
    // array_agg refuses empty and NULL arrays, so an array, which a domain may hide, is wrapped in
    // a record.
    boolean mayBeArray =
        Types.isArray(type) || translator.catalog.getProperties(type).baseType() != null;
    Scalar element =
        mayBeArray ? RowValues.createRow(List.of(column), List.of(), Types.RECORD) : column;
    Variable values = translator.allocator.createVariable(Types.arrayOf(element.type()));
    scope.aggregateCalls.add(
        AggregateCall.of(values, Routine.ofFunction("array_agg", "anynonarray"), element));
    Scalar first =
        new TemplateBuilder("(").addOperand(values).addText(")[1]").build(element.type());
    return mayBeArray ? RowValues.selectByPosition(first, List.of(column), 1, type) : first;
  }

  /** Returns the groups that satisfy {@code conditions}, the conjuncts of HAVING. */
  Relation createAggregate(List<Scalar> conditions) {
    scope.aggregateCalls.replaceAll(call ->
        call.isWithinGroup()
            ? new AggregateCall(
                call.variable(),
                call.routine(),
                call.arguments().stream().map(this::resolveDirectArgument).toList(),
                call.isDistinct(),
                call.order(),
                true,
                call.filter())
            : call);
    List<Variable> dependentKeys =
        Stream.concat(
                dependentColumns.keySet().stream()
                    .filter(column -> column.equals(dependentColumns.get(column))),
                computedKeys.stream())
            .toList();
    Collection<Set<Variable>> sets = List.of(Set.of());
    for (TreeNode node : scope.query.getNodes("groupingSets")) {
      sets = multiplySets(sets, expandSets(node));
    }
    if (scope.query.isTrue("groupDistinct")) {
      sets = new LinkedHashSet<>(sets);
    }
    boolean hasSets =
        sets.size() > 1
            || scope.aggregateCalls.stream()
                .anyMatch(call -> call.routine().equals(Routine.GROUPING));
    Optional<TableName> unprovenTable =
        PartitionKeyCheck.findUnprovenTable(translator, scope, input, dependentKeys);
    List<Variable> checkedKeys = new ArrayList<>(scope.groupKeys.values());
    if (unprovenTable.isPresent() && hasSets) {
      for (List<Variable> keys :
          Iterables.partition(scope.groupKeys.values(), MAX_GROUPING_ARGUMENT_COUNT)) {
        Variable setId = translator.allocator.createVariable(Types.INTEGER);
        scope.aggregateCalls.add(
            AggregateCall.of(setId, Routine.GROUPING, keys.toArray(Scalar[]::new)));
        checkedKeys.add(setId);
      }
    }
    List<Scalar> rowConditions = listRowConditions(conditions, sets);
    List<Scalar> groupConditions = new ArrayList<>(conditions);
    if (sets.stream().noneMatch(Set::isEmpty)) {
      groupConditions.removeAll(rowConditions);
    }
    Relation groups =
        new Aggregate(
            Relations.filter(Relations.extend(input, scope.aggregateInputs), rowConditions),
            ImmutableList.copyOf(Iterables.concat(scope.groupKeys.values(), dependentKeys)),
            hasSets
                ? sets.stream()
                    .<List<Variable>>map(
                        set -> ImmutableList.copyOf(Iterables.concat(set, dependentKeys)))
                    .toList()
                : List.of(),
            scope.aggregateCalls);
    List<Variable> comparedColumns =
        Set.copyOf(sets).size() < sets.size() ? dependentKeys : List.of();
    return Relations.filter(
        unprovenTable
            .map(table ->
                PartitionKeyCheck.checkGroups(
                    translator, groups, checkedKeys, comparedColumns, table))
            .orElse(groups),
        groupConditions);
  }

  /**
   * Returns the {@code conditions} on an outer column that PostgreSQL 18 moves to WHERE, or copies
   * there if a set is empty, although a set makes that column NULL. Its parser recognizes such a
   * column as a key only if another key is not a column.
   */
  private List<Scalar> listRowConditions(List<Scalar> conditions, Collection<Set<Variable>> sets) {
    Set<Variable> outerKeys = new HashSet<>();
    Set<Variable> groupValues = new HashSet<>();
    scope.aggregateCalls.forEach(call -> groupValues.add(call.variable()));
    if (scope.query.isTrue("hasGroupRTE") && scope.query.hasField("groupingSets")) {
      for (Key key : groupKeys) {
        if (!sets.stream().allMatch(set -> set.contains(key.variable()))) {
          (isGroupReference(key.node()) ? groupValues : outerKeys).add(key.variable());
        }
      }
    }
    return conditions.stream()
        .filter(condition ->
            !Collections.disjoint(Scalars.listVariables(condition), outerKeys)
                && Collections.disjoint(Scalars.listVariables(condition), groupValues)
                && !Scalars.hasSubquery(condition)
                && !Scalars.isVolatile(condition))
        .toList();
  }

  private List<Set<Variable>> expandSets(TreeNode node) {
    int kind = node.getInt("kind");
    if (kind == EMPTY || kind == SIMPLE) {
      Set<Variable> keys = new LinkedHashSet<>();
      node.getNumbers("content")
          .forEach(
              reference -> keys.add(requireNonNull(scope.groupKeys.get(reference.intValue()))));
      return List.of(keys);
    }
    List<Set<Variable>> sets = new ArrayList<>();
    if (kind == ROLLUP || kind == CUBE) {
      sets.add(Set.of());
    }
    for (TreeNode element : node.getNodes("content")) {
      List<Set<Variable>> expanded = expandSets(element);
      sets.addAll(
          0,
          switch (kind) {
            case ROLLUP -> multiplySets(sets.subList(0, 1), expanded);
            case CUBE -> multiplySets(sets, expanded);
            default -> expanded;
          });
    }
    return sets;
  }

  private static List<Set<Variable>> multiplySets(
      Collection<Set<Variable>> firsts, List<Set<Variable>> seconds) {
    List<Set<Variable>> product = new ArrayList<>();
    for (Set<Variable> first : firsts) {
      seconds.forEach(second -> product.add(Sets.union(first, second).immutableCopy()));
    }
    return product;
  }
}
