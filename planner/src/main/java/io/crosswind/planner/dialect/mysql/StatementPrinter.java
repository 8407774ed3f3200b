package io.crosswind.planner.dialect.mysql;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints one statement. Each operator adds its clause to the SELECT of its input if that keeps the
 * meaning, and otherwise first makes that SELECT a materialized derived table.
 */
final class StatementPrinter {
  /** A longer expression is not repeated, so that the text grows linearly with the relation. */
  private static final int MAX_REPEATED_LENGTH = 2_000;

  private final Function<Scan, SourceTable> tableFinder;
  private final Constants constants;
  private final SqlDialect dialect;
  private final Set<TableName> deferringTables;
  private final List<String> origins = new ArrayList<>();
  private int aliasCount;

  /** Whether an operator above the current one has a condition. */
  private boolean isBelowCondition;

  /** Whether such a condition may contain a function call on the current operator's rows. */
  private boolean isBelowCall;

  /** {@code deferringTables}: see {@link DeferredErrors}. */
  StatementPrinter(
      Function<Scan, SourceTable> tableFinder,
      Constants constants,
      SqlDialect dialect,
      Set<TableName> deferringTables) {
    this.deferringTables = deferringTables;
    this.tableFinder = tableFinder;
    this.constants = constants;
    this.dialect = dialect;
  }

  String printStatement(Relation relation) {
    return printStatement(relation, UnaryOperator.identity());
  }

  /** {@code outputMapper} changes each result column. */
  String printStatement(Relation relation, UnaryOperator<Operand> outputMapper) {
    SelectBlock block = printRelation(relation);
    List<String> targets = new ArrayList<>();
    for (Variable column : relation.columns()) {
      targets.add(OutputColumn.formatTarget(outputMapper.apply(block.getColumn(column))));
    }
    if (!block.dateChecks.isEmpty()) {
      if (targets.isEmpty()) {
        targets.add("1");
      }
      targets.add(
          "ELT(%s, %s) AS %s"
              .formatted(
                  block.formatDateChecks(),
                  origins.stream().map(MySqlText::quoteLiteral).collect(joining(", ")),
                  MySqlText.quoteIdentifier(OutputColumn.DATE_CHECK_LABEL)));
    }
    return block.formatSelect(targets, "");
  }

  private SelectBlock printRelation(Relation relation) {
    boolean wasBelowCondition = isBelowCondition;
    boolean wasBelowCall = isBelowCall;
    isBelowCondition |= relation instanceof Filter || relation instanceof Join;
    isBelowCall |=
        isBelowCondition
            && Relations.listScalars(relation).stream()
                .anyMatch(scalar ->
                    Functions.containsComputation(
                        scalar, constants, kind -> kind != ValueKind.TEXT));
    SelectBlock block = printOperator(relation);
    isBelowCondition = wasBelowCondition;
    isBelowCall = wasBelowCall;
    return block;
  }

  private SelectBlock printOperator(Relation relation) {
    return switch (relation) {
      case Scan scan -> printScan(scan);
      case Input input -> printInput(input);
      case Filter filter -> printFilter(filter);
      case Project project -> printProject(project);
      case Join join -> printJoin(join);
      case Aggregate aggregate -> printAggregate(aggregate);
      case Sort sort -> printSort(sort.input(), sort.order());
      case Limit limit -> limit.hasTies() ? printLimitWithTies(limit) : printLimit(limit);
      case SetOperation union when union.operator() == SetOperator.UNION_ALL -> printUnion(union);
      default ->
          throw new IllegalArgumentException(
              "a MySQL source cannot evaluate " + relation.getClass().getSimpleName());
    };
  }

  private SelectBlock printScan(Scan scan) {
    SourceTable table = tableFinder.apply(scan);
    if (scan.sample() != null) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "source \"%s\": MySQL has no TABLESAMPLE; filter with random() instead"
              .formatted(table.source()));
    }
    return new ScanPrinter(table, createAlias(), dialect, deferringTables.contains(scan.table()))
        .printScan(new SelectBlock(origins), scan.columnNames(), scan.columns());
  }

  private SelectBlock printInput(Input input) {
    List<ValueKind> kinds =
        input.columns().stream().map(each -> ValueKind.of(each.type())).toList();
    String name = createAlias();
    var block = new SelectBlock(origins);
    block.fromItems.add(name);
    List<Operand> operands =
        IntStream.range(0, kinds.size())
            .mapToObj(index ->
                Operand.ofExpression(
                    MySqlText.formatCast("c" + index, kinds.get(index), dialect), kinds.get(index)))
            .toList();
    block.limit = " LIMIT " + StatementTemplate.formatRowCount(input.index());
    String select =
        "WITH %s (%s) AS (%s) %s"
            .formatted(
                name,
                IntStream.range(0, kinds.size())
                    .mapToObj(index -> "c" + index)
                    .collect(joining(", ")),
                StatementTemplate.formatRows(input.index(), kinds),
                block.formatSelect(listTargets(operands), ""));
    return createBlock(select, input.columns(), operands, false);
  }

  private SelectBlock printFilter(Filter filter) {
    SelectBlock block = printUnlimited(filter.input());
    addConditions(block, filter.condition());
    for (Variable column : Scalars.listVariables(filter.condition())) {
      if (Scalars.rejectsNulls(filter.condition(), Set.of(column))) {
        block.columns.put(column, block.getColumn(column).withNotNull(true));
      }
    }
    return block;
  }

  private SelectBlock printProject(Project project) {
    SelectBlock block = printRelation(project.input());
    Map<Variable, Operand> columns = new HashMap<>();
    for (Assignment assignment : project.assignments()) {
      columns.put(
          assignment.variable(),
          assignment.value() instanceof Variable variable
              ? block.getColumn(variable)
              : createPrinter(block).printScalar(assignment.value()));
    }
    block.columns.clear();
    block.columns.putAll(columns);
    return columns.values().stream().anyMatch(each -> each.sql().length() > MAX_REPEATED_LENGTH)
        ? nestBlock(block, project.columns())
        : block;
  }

  private SelectBlock printJoin(Join join) {
    SelectBlock left = printUnordered(join.left());
    SelectBlock right = printUnordered(join.right());
    if (needsDerivedTable(join, right)) {
      right = nestBlock(right, join.right().columns());
    }
    Map<Variable, Operand> rightColumns = new HashMap<>(right.columns);
    left.columns.forEach(right.columns::putIfAbsent);
    Set<SelectBlock.DateCheck> rightChecks = Set.copyOf(right.dateChecks);
    int rightConditionCount = right.conditions.size();
    addConditions(right, join.condition());
    switch (join.kind()) {
      case INNER -> {
        left.fromItems.addAll(right.fromItems);
        left.conditions.addAll(right.conditions);
        left.guards.addAll(right.guards);
        left.dateChecks.addAll(right.dateChecks);
        left.columns.putAll(rightColumns);
      }
      case LEFT -> {
        String item =
            "(%s LEFT JOIN %s ON %s)"
                .formatted(
                    left.formatFrom(),
                    right.formatFrom(),
                    right.listConjuncts().isEmpty()
                        ? "TRUE"
                        : String.join(" AND ", right.listConjuncts()));
        left.fromItems.clear();
        left.fromItems.add(item);
        // The dates of the join's condition matter only for the rows that it matches.
        String match =
            right.conditions.subList(rightConditionCount, right.conditions.size()).stream()
                .map(condition -> " AND " + condition)
                .collect(joining());
        for (SelectBlock.DateCheck check : right.dateChecks) {
          left.dateChecks.add(
              rightChecks.contains(check)
                  ? check
                  : new SelectBlock.DateCheck(check.condition() + match, check.originNumber()));
        }
        rightColumns.forEach(
            (variable, operand) -> left.columns.put(variable, operand.withNotNull(false)));
      }
      // The subquery only compares dates by their digits; see Allowlist#computesWithDates.
      case SEMI, ANTI ->
          left.conditions.add(
              (join.kind() == JoinKind.ANTI ? "NOT " : "")
                  + "EXISTS ("
                  + right.formatSelect(List.of(), "")
                  + ")");
      case FULL -> throw new IllegalArgumentException("a MySQL source cannot evaluate a FULL JOIN");
    }
    return left;
  }

  /** MariaDB hashes no subquery with a further condition, but indexes a derived table. */
  private boolean needsDerivedTable(Join join, SelectBlock right) {
    return switch (join.kind()) {
      case LEFT ->
          !join.right().columns().stream().map(right::getColumn).allMatch(Operand::isColumn);
      case SEMI, ANTI ->
          dialect == SqlDialect.MARIADB
              && !(join.right() instanceof Input)
              && Scalars.listConjuncts(join.condition()).stream()
                  .filter(conjunct ->
                      conjunct instanceof Scalar.Comparison comparison
                          && comparison.comparator() == Scalar.Comparator.EQUAL)
                  .flatMap(conjunct -> Scalars.listVariables(conjunct).stream())
                  .filter(join.right().columns()::contains)
                  .map(variable -> right.getColumn(variable).stored())
                  .noneMatch(stored -> stored != null && stored.isIndexed());
      case INNER, FULL -> false;
    };
  }

  private SelectBlock printAggregate(Aggregate aggregate) {
    SelectBlock block = limitToExtremum(aggregate, printUnordered(aggregate.input()));
    List<Operand> operands = new ArrayList<>();
    for (Variable key : aggregate.keys()) {
      Operand operand = block.readColumn(key);
      operands.add(
          operand
              .deriveExpression(SelectBlock.getSortableSql(operand))
              .withNotNull(operand.isNotNull()));
    }
    aggregate.calls().forEach(call -> operands.add(createPrinter(block).printAggregate(call)));
    // COUNT(*) rules out a loose index scan, which shows a subquery only one row of each group.
    if (operands.isEmpty()
        || !aggregate.keys().isEmpty()
        || aggregate.calls().stream().anyMatch(AggregateCall::isDistinct)) {
      operands.add(Operand.ofExpression("COUNT(*)", ValueKind.INTEGER));
    }
    boolean hasDateCheck = !block.dateChecks.isEmpty();
    if (hasDateCheck) {
      operands.add(
          Operand.ofExpression("MAX(" + block.formatDateChecks() + ")", ValueKind.INTEGER));
    }
    // Without ORDER BY NULL, MariaDB sorts the groups.
    String groupBy =
        aggregate.keys().isEmpty()
            ? ""
            : IntStream.rangeClosed(1, aggregate.keys().size())
                .mapToObj(Integer::toString)
                .collect(joining(", ", " GROUP BY ", " ORDER BY NULL"));
    return createBlock(
        block.formatSelect(listTargets(operands), groupBy),
        aggregate.columns(),
        operands,
        hasDateCheck);
  }

  /** Under a condition, the server reads a lone extremum from an index only as a top-N. */
  private SelectBlock limitToExtremum(Aggregate aggregate, SelectBlock block) {
    AggregateCall call = aggregate.calls().size() == 1 ? aggregate.calls().getFirst() : null;
    if (call == null
        || !aggregate.keys().isEmpty()
        || call.filter() != null
        || block.listConjuncts().isEmpty()
        || block.fromItems.size() > 1
        || !call.routine().name().matches("min|max")
        || !(call.arguments().getFirst() instanceof Variable variable)) {
      return block;
    }
    Operand column = block.getColumn(variable);
    if (column.stored() == null || !column.stored().isIndexed() || column.kind().isString()) {
      return block;
    }
    block.conditions.add("(NOT " + ComparisonPrinter.printNullTest(column) + ")");
    block.order =
        List.of(
            new SelectBlock.OrderKey(
                column.withNotNull(true), call.routine().name().equals("max"), false));
    block.limit = " LIMIT 1";
    SelectBlock firstRow = nestBlock(block, List.of(variable));
    firstRow.order = List.of();
    return firstRow;
  }

  /** An empty {@code order} keeps that of the input. */
  private SelectBlock printSort(Relation input, List<SortKey> order) {
    SelectBlock block = printUnlimited(input);
    if (!order.isEmpty()) {
      block.order =
          order.stream()
              .map(key ->
                  new SelectBlock.OrderKey(
                      block.readColumn(key.variable()), key.isDescending(), key.areNullsFirst()))
              .toList();
    }
    return block;
  }

  /**
   * The server evaluates conditions in any order, so a barrier is materialized below one with a
   * function call. A comparison, LIKE or a text's length raises no error or warning.
   */
  private SelectBlock printLimit(Limit limit) {
    SelectBlock block = printSort(limit.input(), limit.order());
    if (!limit.isBarrier()) {
      String offset = requireNonNullElse(((Constant) limit.offset()).text(), "0");
      block.limit =
          " LIMIT "
              + requireNonNullElse(((Constant) limit.count()).text(), Long.toString(Long.MAX_VALUE))
              + (offset.equals("0") ? "" : " OFFSET " + offset);
    } else if (isBelowCall) {
      return nestBlock(block, limit.columns());
    }
    return block;
  }

  /**
   * MySQL has no WITH TIES. It ranks the rows whose first key is within that of the limit, which an
   * index can find.
   */
  private SelectBlock printLimitWithTies(Limit limit) {
    String count = ((Constant) limit.count()).text();
    SelectBlock block = printSort(limit.input(), limit.order());
    if (dialect == SqlDialect.MARIADB) {
      block.hasTies = true;
      block.limit = " FETCH FIRST " + count + " ROWS WITH TIES";
      return block;
    }
    if (!Relations.contains(limit.input(), Limit.class::isInstance)
        && !Relations.isVolatile(limit.input())) {
      SelectBlock firstRows = printSort(limit.input(), limit.order().subList(0, 1));
      firstRows.limit = " LIMIT " + count;
      SelectBlock.OrderKey key = block.order.getFirst();
      String isWithin =
          "%s %s (SELECT %s(c0) FROM (%s) %s)"
              .formatted(
                  key.operand().getOrderSql(),
                  key.isDescending() ? ">=" : "<=",
                  key.isDescending() ? "MIN" : "MAX",
                  firstRows.formatSelect(
                      List.of(firstRows.order.getFirst().operand().getOrderSql() + " AS c0"), ""),
                  createAlias());
      block.conditions.add(
          key.operand().isNotNull()
              ? isWithin
              : "(" + isWithin + " OR " + ComparisonPrinter.printNullTest(key.operand()) + ")");
    }
    var rank = new Variable(-aliasCount, Types.BIGINT);
    block.columns.put(
        rank,
        Operand.ofExpression(
            "RANK() OVER (" + block.formatOrderBy().strip() + ")", ValueKind.INTEGER));
    SelectBlock ranked =
        nestBlock(block, Stream.concat(limit.columns().stream(), Stream.of(rank)).toList());
    ranked.conditions.add(ranked.getColumn(rank).sql() + " <= " + count);
    return ranked;
  }

  private SelectBlock printUnion(SetOperation union) {
    List<SelectBlock> blocks = union.inputs().stream().map(this::printRelation).toList();
    boolean hasDateCheck = blocks.stream().anyMatch(block -> !block.dateChecks.isEmpty());
    List<String> selects = new ArrayList<>();
    List<Operand> operands = new ArrayList<>();
    for (int inputIndex = 0; inputIndex < blocks.size(); inputIndex++) {
      SelectBlock block = blocks.get(inputIndex);
      List<Operand> own =
          new ArrayList<>(
              union.inputs().get(inputIndex).columns().stream().map(block::getColumn).toList());
      if (hasDateCheck) {
        own.add(Operand.ofExpression(block.formatDateChecks(), ValueKind.INTEGER));
      }
      selects.add("(" + block.formatSelect(listTargets(own), "") + ")");
      for (int index = 0; index < own.size(); index++) {
        Operand operand = own.get(index).withNotNull(false);
        if (index == operands.size()) {
          operands.add(operand);
        } else {
          operands.set(index, operands.get(index).unite(operand));
        }
      }
    }
    return createBlock(
        String.join(" UNION ALL ", selects), union.columns(), operands, hasDateCheck);
  }

  private void addConditions(SelectBlock block, Scalar condition) {
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      block.conditions.add(createPrinter(block).printCondition(conjunct));
    }
  }

  private SelectBlock printUnlimited(Relation relation) {
    SelectBlock block = printRelation(relation);
    return block.limit.isEmpty() ? block : nestBlock(block, relation.columns());
  }

  private SelectBlock printUnordered(Relation relation) {
    SelectBlock block = printUnlimited(relation);
    block.order = List.of();
    return block;
  }

  /** A derived table has no order, so the new SELECT sorts again. */
  private SelectBlock nestBlock(SelectBlock block, List<Variable> columns) {
    List<Operand> operands = new ArrayList<>(columns.stream().map(block::getColumn).toList());
    block.order.forEach(key -> operands.add(key.operand()));
    boolean hasDateCheck = !block.dateChecks.isEmpty();
    if (hasDateCheck) {
      operands.add(Operand.ofExpression(block.formatDateChecks(), ValueKind.INTEGER));
    }
    block.limit = block.limit.isEmpty() ? " LIMIT " + MySqlText.MAX_ROW_COUNT : block.limit;
    SelectBlock outer =
        createBlock(block.formatSelect(listTargets(operands), ""), columns, operands, hasDateCheck);
    outer.order =
        IntStream.range(0, block.order.size())
            .mapToObj(index -> {
              SelectBlock.OrderKey key = block.order.get(index);
              return new SelectBlock.OrderKey(
                  bindColumn(key.operand(), columns.size() + index),
                  key.isDescending(),
                  key.areNullsFirst());
            })
            .toList();
    return outer;
  }

  /**
   * Returns a SELECT from {@code select}, whose first {@code operands} are {@code columns}.
   *
   * @param hasDateCheck whether the last operand is {@link SelectBlock#formatDateChecks}
   */
  private SelectBlock createBlock(
      String select, List<Variable> columns, List<Operand> operands, boolean hasDateCheck) {
    var block = new SelectBlock(origins);
    block.fromItems.add("(" + select + ") " + createAlias());
    if (hasDateCheck) {
      String originNumber = bindColumn(operands.getLast(), operands.size() - 1).sql();
      block.dateChecks.add(new SelectBlock.DateCheck(originNumber + " > 0", originNumber));
    }
    for (int index = 0; index < columns.size(); index++) {
      block.columns.put(columns.get(index), bindColumn(operands.get(index), index));
    }
    return block;
  }

  /** Returns the column {@code index} of the newest derived table. */
  private Operand bindColumn(Operand inner, int index) {
    String sql = "t" + aliasCount + ".c" + index;
    ValueKind kind = inner.kind();
    return new Operand(
        kind.isTemporal() && kind != ValueKind.DATE
            ? MySqlText.formatCast(sql, kind, dialect)
            : sql,
        kind,
        null,
        inner.origin(),
        true,
        inner.isNotNull(),
        inner.isShort(),
        inner.defersErrors());
  }

  private static List<String> listTargets(List<Operand> operands) {
    return IntStream.range(0, operands.size())
        .mapToObj(index -> operands.get(index).sql() + " AS c" + index)
        .toList();
  }

  private ExpressionPrinter createPrinter(SelectBlock block) {
    return new ExpressionPrinter(block, constants, dialect);
  }

  private String createAlias() {
    return "t" + ++aliasCount;
  }
}
