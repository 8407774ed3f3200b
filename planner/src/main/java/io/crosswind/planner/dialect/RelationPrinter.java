package io.crosswind.planner.dialect;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Leakproofness;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.dialect.Binding.Kind;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;

/**
 * Prints one statement. Each operator adds its clause to the SELECT of its input if that keeps the
 * meaning, and otherwise first nests that SELECT in the FROM clause of a new one.
 */
final class RelationPrinter {

  private final SqlTarget target;
  private final Bindings bindings = new Bindings();
  private final ScalarPrinter scalars;
  private final CallPrinter calls;

  private final Map<Integer, String> tableNames = new HashMap<>();
  private int aliasCount;

  RelationPrinter(SqlTarget target) {
    this.target = target;
    scalars = new ScalarPrinter(target, bindings::getBinding, this::printSubquery);
    calls = new CallPrinter(scalars);
  }

  String printStatement(Relation relation) {
    SelectBlock block = printRelation(relation);
    List<Variable> columns = relation.columns();
    return block.formatSelect(columns.isEmpty() ? List.of("1") : bindings.listTexts(columns));
  }

  private String printSubquery(Relation relation, boolean needsColumns) {
    SelectBlock block = bindings.printInSubquery(() -> printRelation(relation));
    return block.formatSelect(
        needsColumns || block.returnsSets ? bindings.listTexts(relation.columns()) : List.of());
  }

  String printSelect(Relation relation) {
    return printRelation(relation).formatSelect(bindings.listTexts(relation.columns()));
  }

  private SelectBlock printRelation(Relation relation) {
    return bindings.printInScope(relation, () -> printOperator(relation));
  }

  private SelectBlock printOperator(Relation relation) {
    return switch (relation) {
      case Scan scan -> printScan(scan);
      case Values values -> printValues(values);
      case TableFunction(var columns, var item) -> createBlock(scalars.printScalar(item), columns);
      case Input input -> createBlock(target.formatInput(input), input.columns());
      case CommonTableScan(int id, var columns) ->
          createBlock(requireNonNull(tableNames.get(id)), columns);
      case Filter filter -> printFilter(filter);
      case Project project -> printProject(project);
      case Join join -> printJoin(join);
      case Aggregate aggregate -> printAggregate(aggregate);
      case Window window -> printWindow(window);
      case DistinctOn distinct -> printDistinctOn(distinct);
      case Sort sort -> printSort(sort.input(), sort.order());
      case Limit limit -> printLimit(limit);
      case SetOperation(var operator, var inputs, var columns) -> {
        var select = new StringJoiner(") " + operator.name().replace('_', ' ') + " (", "((", "))");
        inputs.forEach(input -> select.add(printStatement(input)));
        yield createBlock(select.toString(), columns);
      }
      case With(int id, var definition, var body) ->
          printWith(id, "MATERIALIZED (" + printStatement(definition) + ")", body);
      case Recursion recursion -> printRecursion(recursion);
    };
  }

  private SelectBlock printScan(Scan scan) {
    List<SourceTable> tables = target.listTables(scan);
    String sample = scan.sample() == null ? "" : scalars.printScalar(scan.sample());
    String alias = createAlias();
    List<String> texts =
        scan.columnNames().stream()
            .map(name -> alias + "." + SqlText.quoteIdentifier(name))
            .toList();
    List<SelectBlock> blocks = new ArrayList<>();
    for (SourceTable table : tables) {
      blocks.add(new SelectBlock());
      blocks.getLast().fromItems.add(table.formatFromItem(alias, scan.isOnly(), sample));
    }
    if (tables.size() > 1) {
      return createBlock(
          blocks.stream()
              .map(block -> block.formatSelect(texts))
              .collect(joining(" UNION ALL ", "(", ")")),
          scan.columns());
    }
    for (int index = 0; index < texts.size(); index++) {
      String comparisonSql =
          tables
              .getFirst()
              .findComparisonColumn(scan.columnNames().get(index))
              .map(name -> alias + "." + SqlText.quoteIdentifier(name))
              .orElse(texts.get(index));
      bindings.bindColumn(scan.columns().get(index), texts.get(index), comparisonSql);
    }
    return blocks.getFirst();
  }

  private SelectBlock printValues(Values values) {
    if (values.equals(Values.SINGLE_ROW)) {
      return new SelectBlock();
    }
    List<List<Scalar>> rows = values.rows();
    if (rows.isEmpty()) {
      rows = List.of(Lists.transform(values.columns(), each -> new Constant(null, each.type())));
    }
    var list = new StringJoiner("), (", "(VALUES (", "))");
    rows.forEach(row -> list.add(row.isEmpty() ? "1" : scalars.printList(row, ", ")));
    SelectBlock block = createBlock(list.toString(), values.columns());
    if (values.rows().isEmpty()) {
      block.conditions.add("false");
    }
    return block;
  }

  private SelectBlock printFilter(Filter filter) {
    SelectBlock block = printInput(filter, SelectBlock::acceptsFilter);
    for (Scalar conjunct : Scalars.listConjuncts(filter.condition())) {
      String sql =
          bindings.isInSubquery()
              ? scalars.printJoinCondition(conjunct)
              : scalars.printScalar(conjunct);
      (block.groupBy == null ? block.conditions : block.groupConditions).add(sql);
    }
    block.hasVolatileCondition |= Scalars.isVolatile(filter.condition());
    return block;
  }

  private SelectBlock printProject(Project project) {
    List<Assignment> computed =
        project.assignments().stream().filter(each -> !each.isIdentity()).toList();
    List<Scalar> values = Lists.transform(computed, Assignment::value);
    SelectBlock block = printRelation(project.input());
    // PostgreSQL evaluates a select list before DISTINCT and LIMIT, and for each row of a set.
    if (block.returnsSets
        || (block.removesRowsLate()
            && (project.returnsSets() || !values.stream().allMatch(Leakproofness::isLeakproof)))
        || (project.returnsSets() && !bindings.canInline(block, Relations.listScalars(project)))
        || !bindings.canInline(block, values)) {
      bindings.preventMerge(block, values);
      block = nestBlock(block, project.input());
    }
    for (Assignment assignment : computed) {
      Scalar value = assignment.value();
      if (value instanceof Variable variable && bindings.isLocal(variable, Kind.COLUMN)) {
        bindings.bindAlias(assignment.variable(), variable);
      } else {
        String sql = scalars.printScalar(value);
        bindings.bindVariable(assignment.variable(), sql, Bindings.classifyExpression(value, sql));
      }
    }
    block.returnsSets = project.returnsSets();
    return block;
  }

  private SelectBlock printJoin(Join join) {
    if (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI) {
      Relation right =
          AggregateSearch.repeatsAggregation(join, target)
              ? Limit.createBarrier(join.right())
              : join.right();
      Relation matches = Relations.filter(right, Scalars.listConjuncts(join.condition()));
      Scalar exists = new Subquery(SubqueryKind.EXISTS, matches, null, Types.BOOLEAN);
      return printFilter(
          new Filter(join.left(), join.kind() == JoinKind.SEMI ? exists : new Not(exists)));
    }
    boolean isFull = join.kind() == JoinKind.FULL;
    SelectBlock left = printJoinOperand(join.left(), isFull, isFull);
    SelectBlock right =
        Relations.isDependent(join)
            ? createBlock(
                "LATERAL (" + printSubquery(join.right(), true) + ")", join.right().columns())
            : printJoinOperand(join.right(), join.kind() != JoinKind.INNER, isFull);
    List<String> conditions = new ArrayList<>(right.conditions);
    for (Scalar conjunct : Scalars.listConjuncts(join.condition())) {
      conditions.add(scalars.printJoinCondition(conjunct));
    }
    left.commonTables.addAll(right.commonTables);
    if (join.kind() == JoinKind.INNER) {
      left.fromItems.addAll(right.fromItems);
      left.conditions.addAll(conditions);
      left.hasVolatileCondition = Scalars.isVolatile(join.condition());
    } else {
      String item =
          "(%s %s JOIN %s ON %s)"
              .formatted(
                  left.formatJoinOperand(),
                  join.kind(),
                  right.formatJoinOperand(),
                  conditions.isEmpty() ? "true" : String.join(" AND ", conditions));
      left.fromItems.clear();
      left.fromItems.add(item);
    }
    return left;
  }

  private SelectBlock printJoinOperand(Relation operand, boolean isNullable, boolean isFull) {
    SelectBlock block = printRelation(operand);
    boolean isMergeable =
        block.isPlain()
            && !block.fromItems.isEmpty()
            && !block.hasVolatileCondition
            && !(isFull && !block.conditions.isEmpty());
    for (Variable column : operand.columns()) {
      Kind kind = bindings.getBinding(column).kind();
      isMergeable &= isNullable ? kind == Kind.COLUMN : kind != Kind.SINGLE_USE;
    }
    return isMergeable ? block : nestBlock(block, operand);
  }

  private SelectBlock printAggregate(Aggregate aggregate) {
    List<Variable> keys = aggregate.keys();
    boolean hasSets = !aggregate.groupingSets().isEmpty();
    SelectBlock block = printInput(aggregate, SelectBlock::isPlain);
    boolean hasEqualKeys = new HashSet<>(bindings.listTexts(keys)).size() < keys.size();
    if (hasEqualKeys
        || !keys.stream()
            .allMatch(key ->
                bindings.isLocal(key, Kind.COLUMN)
                    || (!hasSets && bindings.isLocal(key, Kind.GROUPABLE)))) {
      // Grouping sets tell keys apart by their expressions, also after PostgreSQL merges a
      // subquery.
      block.limit = hasSets && block.limit.isEmpty() ? " OFFSET 0" : block.limit;
      block = nestBlock(block, aggregate.input());
    }
    block.groupBy =
        hasSets
            ? aggregate.groupingSets().stream()
                .map(set -> "(" + scalars.printList(set, ", ") + ")")
                .collect(joining(", ", "GROUPING SETS (", ")"))
            : scalars.printList(keys, ", ");
    // Only the grouped text of a key is valid in a direct argument, and above the aggregate.
    keys.forEach(key ->
        bindings.bindVariable(
            key, bindings.getBinding(key).sql(), bindings.getBinding(key).kind()));
    for (AggregateCall call : aggregate.calls()) {
      Aggregate alone = new Aggregate(aggregate.input(), List.of(), List.of(), List.of(call));
      String sql = calls.printAggregate(call, needsAnchor(alone) ? addAnchor(block) : null);
      boolean isRepeatable =
          sql.length() <= Bindings.MAX_REPEATED_LENGTH
              && Relations.listScalars(alone).stream()
                  .noneMatch(each -> Scalars.isVolatile(each) || Scalars.hasSubquery(each));
      block.aggregateCalls.add(sql);
      bindings.bindVariable(call.variable(), sql, isRepeatable ? Kind.EXPRESSION : Kind.SINGLE_USE);
    }
    return block;
  }

  /** PostgreSQL assigns an aggregate of only outer columns to the outer SELECT. */
  private boolean needsAnchor(Aggregate aggregate) {
    if (!bindings.isInSubquery()) {
      return false;
    }
    Set<Variable> used = Relations.listUsedVariables(aggregate);
    return !used.isEmpty() && used.stream().noneMatch(each -> bindings.isLocal(each, Kind.COLUMN));
  }

  /** Returns a condition that is always true and reads a FROM item of {@code block}. */
  private String addAnchor(SelectBlock block) {
    String alias = createAlias();
    block.fromItems.add("(SELECT true) " + alias + "(c0)");
    return alias + ".c0";
  }

  private SelectBlock printWindow(Window window) {
    // FILTER accepts no aggregate call.
    boolean hasFilter = window.calls().stream().anyMatch(call -> call.filter() != null);
    SelectBlock block =
        printInput(
            window,
            each ->
                each.acceptsWindow()
                    && each.orderBy.isEmpty()
                    && (each.groupBy == null || !hasFilter));
    for (WindowCall call : window.calls()) {
      bindings.bindVariable(call.variable(), calls.printWindowCall(call, window), Kind.SINGLE_USE);
    }
    block.hasWindows = true;
    return block;
  }

  private SelectBlock printDistinctOn(DistinctOn distinct) {
    SelectBlock block =
        printInput(distinct, each -> each.acceptsWindow() && each.orderBy.isEmpty());
    // ORDER BY must start with the keys.
    Map<Variable, SortKey> order = new LinkedHashMap<>();
    distinct.order().stream()
        .takeWhile(key -> distinct.keys().contains(key.variable()))
        .forEach(key -> order.putIfAbsent(key.variable(), key));
    distinct.keys().forEach(key -> order.putIfAbsent(key, new SortKey(key, false, false)));
    distinct.order().forEach(key -> order.putIfAbsent(key.variable(), key));
    if (!order.keySet().stream().allMatch(bindings::isSortable)) {
      block = nestBlock(block, distinct.input());
    }
    block.distinctKeys =
        distinct.keys().stream().map(key -> bindings.getBinding(key).comparisonSql()).toList();
    block.orderBy = distinct.order().isEmpty() ? List.of() : bindings.listSortTexts(order.values());
    return block;
  }

  private SelectBlock printSort(Relation input, List<SortKey> order) {
    SelectBlock block = printRelation(input);
    boolean hasOrder =
        order.size() <= block.orderBy.size()
            && block.orderBy.subList(0, order.size()).equals(bindings.listSortTexts(order));
    if (!hasOrder) {
      if (block.removesRowsLate()
          || !order.stream().allMatch(key -> bindings.isSortable(key.variable()))) {
        block = nestBlock(block, input);
      }
      block.orderBy = bindings.listSortTexts(order);
    }
    return block;
  }

  private SelectBlock printLimit(Limit limit) {
    SelectBlock block = printSort(limit.input(), limit.order());
    if (!block.limit.isEmpty()
        || (limit.hasTies() && block.orderBy.size() > limit.order().size())) {
      block = nestBlock(block, limit.input());
      block.orderBy = bindings.listSortTexts(limit.order());
    }
    boolean hasCount = !limit.count().equals(Limit.NO_COUNT);
    if (!hasCount || !limit.offset().equals(Limit.NO_OFFSET)) {
      block.limit = " OFFSET " + printCount(limit.offset());
    }
    if (hasCount) {
      String count = printCount(limit.count());
      block.limit +=
          limit.hasTies() ? " FETCH FIRST (" + count + ") ROWS WITH TIES" : " LIMIT " + count;
    }
    return block;
  }

  private String printCount(Scalar count) {
    return count instanceof Constant(String text, var _)
            && text != null
            && ScalarPrinter.isShortNumber(text)
        ? text
        : scalars.printScalar(count);
  }

  private SelectBlock printWith(int tableId, String definition, Relation body) {
    String name = "w" + ++aliasCount;
    tableNames.put(tableId, name);
    SelectBlock block = printRelation(body);
    block.commonTables.addFirst(name + " AS " + definition);
    return block;
  }

  /**
   * The step reads the working table through a common table of its own, because PostgreSQL allows
   * only one direct reference, outside subqueries and outer joins.
   */
  private SelectBlock printRecursion(Recursion recursion) {
    String name = "r" + ++aliasCount;
    String base = printRelation(recursion.base()).formatSelect(listCasts(recursion.base()));
    String step =
        printWith(recursion.tableId(), "(TABLE " + name + ")", recursion.step())
            .formatSelect(listCasts(recursion.step()));
    return createBlock(
        "(WITH RECURSIVE %s AS ((%s) UNION %s(%s)) TABLE %s)"
            .formatted(name, base, recursion.isDistinct() ? "" : "ALL ", step, name),
        recursion.columns());
  }

  /** The two terms of a recursion must have equal type modifiers. */
  private List<String> listCasts(Relation term) {
    return term.columns().stream()
        .map(each ->
            bindings.getBinding(each).sql()
                + "::"
                + target.formatType(Types.removeModifier(each.type())))
        .toList();
  }

  /** Prints the input of {@code operator}, nested unless it can take the operator's clause. */
  private SelectBlock printInput(Relation operator, Predicate<SelectBlock> acceptsClause) {
    Relation input = Relations.listInputs(operator).getFirst();
    SelectBlock block = printRelation(input);
    return acceptsClause.test(block)
            && bindings.canInline(block, Relations.listScalars(operator))
            && bindings.canInline(block, Relations.listKeyVariables(operator))
        ? block
        : nestBlock(block, input);
  }

  private SelectBlock nestBlock(SelectBlock block, Relation relation) {
    List<Variable> columns = relation.columns();
    return createBlock("(" + block.formatSelect(bindings.listTexts(columns)) + ")", columns);
  }

  /** Returns a SELECT from {@code fromItem}, whose first columns are {@code columns}. */
  private SelectBlock createBlock(String fromItem, List<Variable> columns) {
    String alias = createAlias();
    var names = new StringJoiner(", ", "(", ")").setEmptyValue("");
    for (int index = 0; index < columns.size(); index++) {
      names.add("c" + index);
      bindings.bindVariable(columns.get(index), alias + ".c" + index, Kind.COLUMN);
    }
    var block = new SelectBlock();
    block.fromItems.add(fromItem + " " + alias + names);
    return block;
  }

  private String createAlias() {
    return "t" + ++aliasCount;
  }
}
