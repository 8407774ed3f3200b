package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.PlanningRequest;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Parameter;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Grouping;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.SetOperation;
import io.crosswind.planner.sql.Trees;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Makes a parsed query independent of its session and of the constraints of its tables. */
public final class QueryBinder {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS'+00'").withZone(ZoneOffset.UTC);

  private static final Pattern CLOCK_TYPE =
      Pattern.compile("date|time(stamp)? with(out)? time zone");
  private static final Set<String> NOW_FUNCTIONS =
      Set.of("now", "transaction_timestamp", "statement_timestamp");
  private static final Map<String, String> CLOCK_KEYWORD_TYPES =
      Map.of(
          "CURRENT_DATE", "date%s",
          "CURRENT_TIMESTAMP", "timestamp%s with time zone",
          "LOCALTIMESTAMP", "timestamp%s without time zone",
          "CURRENT_TIME", "time%s with time zone",
          "LOCALTIME", "time%s without time zone");

  private static final Set<String> SET_FUNCTIONS = Set.of("ROLLUP", "CUBE", "ROW");
  private static final Pattern SET_SYNTAX = Pattern.compile("(GROUPING SETS|[(), ])*+");

  private final QueryContext context;
  private final Constant now;

  public QueryBinder(QueryContext context) {
    this.context = context;
    this.now = new Constant(TIMESTAMP_FORMAT.format(context.request.now()), Types.TIMESTAMPTZ);
  }

  public Query bindQuery(Query parsed) {
    Query query = Trees.rewrite(separateParameters(parsed), this::bindNode);
    context.types.defineEntries(query);
    if (Expressions.contains(query, node -> node instanceof Call call && isAgeFromToday(call))) {
      query = Trees.rewrite(query, this::bindAge);
    }
    return Trees.rewriteBlocks(
        separateRoundings(query), select -> groupDependentColumns(markAggregation(select)));
  }

  /**
   * Makes each step of a chain of set operations a derived table if the chain converts numbers to
   * {@code real} and to a third type. The rewrites cast each branch directly to the result's type.
   */
  private Query separateRoundings(Query query) {
    Query mapped = Trees.mapSubqueries(query, this::separateRoundings);
    if (!(mapped instanceof SetOperation(var operator, var branches))
        || (branches.size() == 2 && branches.stream().allMatch(Select.class::isInstance))
        || IntStream.range(0, query.getColumnCount())
            .noneMatch(index -> mayRoundTwice(branches, index))) {
      return mapped;
    }
    Query chain = branches.getFirst();
    for (Query branch : branches.subList(1, branches.size())) {
      chain =
          new SetOperation(operator, List.of(context.wrapQuery(chain), context.wrapQuery(branch)));
    }
    return chain;
  }

  private boolean mayRoundTwice(List<Query> branches, int columnIndex) {
    Set<String> typeNames = new HashSet<>();
    branches.forEach(branch ->
        typeNames.add(Types.getBaseName(context.types.getOutputType(branch, columnIndex))));
    return typeNames.contains("real") && typeNames.size() > 1;
  }

  /**
   * Keeps the parameters of grouping sets distinct from equal values, because the sets identify
   * their expressions by syntax. PostgreSQL folds the CASE after it has resolved them.
   */
  private Query separateParameters(Query query) {
    if (context.request.parameters().isEmpty()) {
      return query;
    }
    Set<Expression> groupingOperands = new HashSet<>();
    Trees.rewriteBlocks(
        query,
        select -> {
          if (select.grouping() != null && select.grouping().hasSets()) {
            select
                .grouping()
                .keys()
                .forEach(key -> Expressions.visitShallow(key, groupingOperands::add));
          }
          return select;
        });
    return Trees.rewrite(
        query,
        node ->
            node instanceof Parameter(var number) && groupingOperands.contains(node)
                ? Template.format("CASE WHEN " + number + " > 0 THEN ? END", node)
                : node);
  }

  private Expression bindNode(Expression node) {
    return switch (node) {
      case Parameter(var number) -> {
        PlanningRequest.Parameter parameter = context.request.parameters().get(number - 1);
        String type = parameter.type().name();
        yield parameter.text() != null
                && parameter.text().strip().equalsIgnoreCase("now")
                && CLOCK_TYPE.matcher(type).matches()
            ? new Cast(now, type)
            : new Constant(parameter.text(), type);
      }
      case Call call when NOW_FUNCTIONS.contains(call.name()) -> now;
      case Call call
          when CLOCK_KEYWORD_TYPES.containsKey(call.name())
              && call.arguments().getFirst() instanceof Constant precision ->
          castNow(call.name(), "(" + precision.text() + ")");
      case Template(var texts, var _) when CLOCK_KEYWORD_TYPES.containsKey(texts.getFirst()) ->
          castNow(texts.getFirst(), "");
      default -> node;
    };
  }

  private Expression castNow(String keyword, String modifier) {
    return new Cast(
        now, Objects.requireNonNull(CLOCK_KEYWORD_TYPES.get(keyword)).formatted(modifier));
  }

  private static boolean isAgeFromToday(Call call) {
    return call.name().equals("age") && call.arguments().size() == 1;
  }

  private Expression bindAge(Expression node) {
    if (node instanceof Call call && isAgeFromToday(call)) {
      Expression operand = call.arguments().getFirst();
      String type = Types.getBaseName(context.types.getType(operand));
      if (type.startsWith("timestamp")) {
        return Call.of("age", new Cast(new Cast(now, "date"), type), operand);
      }
    }
    return node;
  }

  /**
   * Gives a block with aggregates its empty GROUP BY. An aggregate of outer columns alone belongs
   * to an outer block, which the rewrites do not model, so it turns them off.
   */
  private Select markAggregation(Select select) {
    Set<String> aliases = Blocks.listAliases(select);
    List<Expression> aggregates = new ArrayList<>();
    Expressions.forEachChild(
        select,
        expression ->
            Expressions.visitShallow(
                expression,
                node -> {
                  if (context.functions.isAggregate(node)) {
                    aggregates.add(node);
                  }
                }),
        _ -> {});
    boolean hasOwnAggregate = false;
    for (Expression aggregate : aggregates) {
      Set<String> used = Expressions.findFreeAliases(aggregate);
      if (used.isEmpty() || !Collections.disjoint(used, aliases)) {
        hasOwnAggregate = true;
      } else {
        context.keepOnlyFilterPushdown();
      }
    }
    return hasOwnAggregate && select.grouping() == null
        ? select.withGrouping(Grouping.of(List.of()))
        : select;
  }

  /**
   * A block that groups by a primary key may output the table's other columns, which a fetched copy
   * of the table does not allow. They become keys, or aggregates if they have no equality.
   */
  private Select groupDependentColumns(Select select) {
    Grouping grouping = select.grouping();
    if (grouping == null || grouping.keys().isEmpty()) {
      return select;
    }
    Set<String> keyedAliases = new HashSet<>();
    for (Expression key : grouping.keys()) {
      Expressions.findFreeColumns(key).forEach(column -> keyedAliases.add(column.relation()));
    }
    keyedAliases.retainAll(Blocks.listAliases(select));
    Set<Expression> keys = new LinkedHashSet<>(grouping.keys());
    Set<Expression> grouped = new HashSet<>(keys);
    if (grouping.hasSets()) {
      keys.forEach(key -> addSetMembers(key, grouped));
    }
    Select result =
        Trees.mapOutputExpressions(
            select, output -> groupColumns(output, keyedAliases, grouped, keys));
    return result.withGrouping(
        Objects.requireNonNull(result.grouping()).withKeys(List.copyOf(keys)));
  }

  /** Adds the grouping expressions under ROLLUP, CUBE and GROUPING SETS, but not their operands. */
  private static void addSetMembers(Expression key, Set<Expression> members) {
    members.add(key);
    boolean isList =
        switch (key) {
          case Call call -> SET_FUNCTIONS.contains(call.name());
          case Template(var texts, var _) -> texts.stream().allMatch(SET_SYNTAX.asMatchPredicate());
          default -> false;
        };
    if (isList) {
      Expressions.forEachOperand(key, operand -> addSetMembers(operand, members));
    }
  }

  private Expression groupColumns(
      Expression expression, Set<String> aliases, Set<Expression> grouped, Set<Expression> keys) {
    if (grouped.contains(expression) || context.functions.isAggregate(expression)) {
      return expression;
    }
    if (expression instanceof Column column && aliases.contains(column.relation())) {
      ValueType type = context.types.getType(column);
      // Under other settings, the text of a date or a float may not parse back to its value.
      boolean isTextExact =
          context.request.settings().equals(context.request.settings().toPortable());
      if (Types.isOrderedScalar(type.name())
          || type.equals(Types.UNKNOWN)
          || (!isTextExact && context.types.hasEquality(type))) {
        keys.add(column);
        return column;
      }
      if (!isTextExact && !type.name().endsWith("[]")) {
        return Template.format("(?)[1]", Call.of("array_agg", column));
      }
      return new Cast(Call.of("min", new Cast(column, "text")), type.name());
    }
    if (expression instanceof Sublink link) {
      Expressions.findFreeColumns(link.query()).stream()
          .filter(column -> aliases.contains(column.relation()) && !grouped.contains(column))
          .filter(column -> !isInOuterAggregate(link.query(), column))
          .forEach(keys::add);
    }
    return Trees.mapOperands(expression, operand -> groupColumns(operand, aliases, grouped, keys));
  }

  private boolean isInOuterAggregate(Query query, Column column) {
    return Expressions.contains(
        query,
        node ->
            context.functions.isAggregate(node)
                && Expressions.findFreeAliases(node).equals(Set.of(column.relation())));
  }
}
