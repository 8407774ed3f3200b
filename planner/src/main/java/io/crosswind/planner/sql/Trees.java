package io.crosswind.planner.sql;

import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.FromEntry.*;
import io.crosswind.planner.sql.Query.*;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps the children of tree nodes. An expression whose children do not change is returned as is.
 */
@SuppressWarnings("ReferenceEquality")
public final class Trees {
  private Trees() {}

  /** Returns {@code items} itself if {@code mapper} changes none of them. */
  public static <T> List<T> mapList(List<T> items, UnaryOperator<T> mapper) {
    List<T> result = items;
    for (int i = 0; i < items.size(); i++) {
      T mapped = mapper.apply(items.get(i));
      if (mapped != items.get(i)) {
        if (result == items) {
          result = new ArrayList<>(items);
        }
        result.set(i, mapped);
      }
    }
    return result;
  }

  /** Maps the operands of {@code expression}, but not the query of a sublink. */
  public static Expression mapOperands(Expression expression, UnaryOperator<Expression> mapper) {
    return switch (expression) {
      case Column _, Constant _, Parameter _ -> expression;
      case Cast(var operand, var type) -> {
        Expression mapped = mapper.apply(operand);
        yield mapped == operand ? expression : new Cast(mapped, type);
      }
      case Operator(var symbol, var left, var right) -> {
        Expression newLeft = mapper.apply(left);
        Expression newRight = mapper.apply(right);
        yield newLeft == left && newRight == right
            ? expression
            : new Operator(symbol, newLeft, newRight);
      }
      case ArrayComparison(var symbol, var isAny, var left, var array) -> {
        Expression newLeft = mapper.apply(left);
        Expression newArray = mapper.apply(array);
        yield newLeft == left && newArray == array
            ? expression
            : new ArrayComparison(symbol, isAny, newLeft, newArray);
      }
      case ArrayConstructor(var elements) -> {
        List<Expression> mapped = mapList(elements, mapper);
        yield mapped == elements ? expression : new ArrayConstructor(mapped);
      }
      case And(var operands) -> {
        List<Expression> mapped = mapList(operands, mapper);
        yield mapped == operands ? expression : new And(mapped);
      }
      case Or(var operands) -> {
        List<Expression> mapped = mapList(operands, mapper);
        yield mapped == operands ? expression : new Or(mapped);
      }
      case Not(var operand) -> {
        Expression mapped = mapper.apply(operand);
        yield mapped == operand ? expression : new Not(mapped);
      }
      case NullTest(var operand, var isNull) -> {
        Expression mapped = mapper.apply(operand);
        yield mapped == operand ? expression : new NullTest(mapped, isNull);
      }
      case KeyFilter(var keySourceId, var operand) -> {
        Expression mapped = mapper.apply(operand);
        yield mapped == operand ? expression : new KeyFilter(keySourceId, mapped);
      }
      case Sublink(var kind, var symbol, var operands, var query) -> {
        List<Expression> mapped = mapList(operands, mapper);
        yield mapped == operands ? expression : new Sublink(kind, symbol, mapped, query);
      }
      case Template(var texts, var operands) -> {
        List<Expression> mapped = mapList(operands, mapper);
        yield mapped == operands ? expression : new Template(texts, mapped);
      }
      case Call call -> mapCall(call, mapper);
    };
  }

  private static Call mapCall(Call call, UnaryOperator<Expression> mapper) {
    List<Expression> arguments = mapList(call.arguments(), mapper);
    List<SortKey> orderBy = mapSortKeys(call.orderBy(), mapper);
    Expression filter = mapNullable(call.filter(), mapper);
    Window window = call.window();
    if (window != null) {
      List<Expression> partitionBy = mapList(window.partitionBy(), mapper);
      List<SortKey> windowOrder = mapSortKeys(window.orderBy(), mapper);
      Expression frame = mapNullable(window.frame(), mapper);
      if (partitionBy != window.partitionBy()
          || windowOrder != window.orderBy()
          || frame != window.frame()) {
        window = new Window(partitionBy, windowOrder, frame);
      }
    }
    return arguments == call.arguments()
            && orderBy == call.orderBy()
            && filter == call.filter()
            && window == call.window()
        ? call
        : new Call(
            call.name(),
            arguments,
            call.isDistinct(),
            orderBy,
            call.isWithinGroup(),
            filter,
            window);
  }

  public static List<SortKey> mapSortKeys(List<SortKey> keys, UnaryOperator<Expression> mapper) {
    return mapList(
        keys,
        key -> {
          Expression mapped = mapper.apply(key.expression());
          return mapped == key.expression() ? key : new SortKey(mapped, key.direction());
        });
  }

  private static @Nullable Expression mapNullable(
      @Nullable Expression expression, UnaryOperator<Expression> mapper) {
    return expression == null ? null : mapper.apply(expression);
  }

  /**
   * Maps the expressions that a block evaluates after grouping: its targets, HAVING, DISTINCT ON
   * and ORDER BY.
   */
  public static Select mapOutputExpressions(Select select, UnaryOperator<Expression> mapper) {
    Grouping grouping = select.grouping();
    List<Expression> distinctOn = select.distinctOn();
    return new Select(
        mapList(select.targets(), mapper),
        select.from(),
        select.where(),
        grouping == null ? null : grouping.withHaving(mapList(grouping.having(), mapper)),
        distinctOn == null ? null : mapList(distinctOn, mapper),
        mapSortKeys(select.orderBy(), mapper),
        select.limit());
  }

  /** Maps the expressions and the nested queries that {@code query} holds directly. */
  public static Query mapChildren(
      Query query, UnaryOperator<Expression> mapper, UnaryOperator<Query> queryMapper) {
    return switch (query) {
      case Select select -> mapChildren(select, mapper, queryMapper);
      case SetOperation(var operator, var branches) ->
          new SetOperation(operator, mapList(branches, queryMapper));
      case Values(var rows) -> new Values(mapList(rows, row -> mapList(row, mapper)));
      case With(var isRecursive, var tables, var body) ->
          new With(
              isRecursive,
              mapList(tables, table -> table.withQuery(queryMapper.apply(table.query()))),
              queryMapper.apply(body));
    };
  }

  /** Maps the expressions and the derived tables that {@code select} holds directly. */
  public static Select mapChildren(
      Select select, UnaryOperator<Expression> mapper, UnaryOperator<Query> queryMapper) {
    List<FromEntry> from = mapList(select.from(), entry -> mapEntry(entry, mapper, queryMapper));
    List<Expression> where = mapList(select.where(), mapper);
    Select output = mapOutputExpressions(select, mapper);
    Grouping grouping = output.grouping();
    Limit limit = select.limit();
    return new Select(
        output.targets(),
        from,
        where,
        grouping == null ? null : grouping.withKeys(mapList(grouping.keys(), mapper)),
        output.distinctOn(),
        output.orderBy(),
        limit == null
            ? null
            : new Limit(
                mapNullable(limit.count(), mapper),
                mapNullable(limit.offset(), mapper),
                limit.hasTies()));
  }

  private static FromEntry mapEntry(
      FromEntry entry, UnaryOperator<Expression> mapper, UnaryOperator<Query> queryMapper) {
    Relation relation =
        switch (entry.relation()) {
          case Derived(var query) -> {
            Query mapped = queryMapper.apply(query);
            yield mapped == query ? entry.relation() : new Derived(mapped);
          }
          case FunctionScan(var call, var types) -> new FunctionScan(mapper.apply(call), types);
          case Table(var name, var isOnly, var sample) when sample != null ->
              new Table(name, isOnly, mapper.apply(sample));
          case Table _, SystemTable _, CommonTableReference _, FragmentReference _ ->
              entry.relation();
        };
    List<Expression> on = mapList(entry.on(), mapper);
    return relation == entry.relation() && on == entry.on()
        ? entry
        : new FromEntry(entry.alias(), relation, entry.columnNames(), entry.joinType(), on);
  }

  /** Maps the queries nested directly in {@code query}, including those of its sublinks. */
  public static Query mapSubqueries(Query query, UnaryOperator<Query> queryMapper) {
    return mapChildren(
        query,
        expression ->
            mapSublinks(expression, link -> link.withQuery(queryMapper.apply(link.query()))),
        queryMapper);
  }

  /** Maps the sublinks of {@code expression}, but not those inside their queries. */
  public static Expression mapSublinks(Expression expression, UnaryOperator<Sublink> mapper) {
    Expression mapped = mapOperands(expression, operand -> mapSublinks(operand, mapper));
    return mapped instanceof Sublink link ? mapper.apply(link) : mapped;
  }

  /** Maps every node of {@code expression} bottom-up, also inside sublinks. */
  public static Expression rewrite(Expression expression, UnaryOperator<Expression> mapper) {
    Expression mapped = mapOperands(expression, operand -> rewrite(operand, mapper));
    if (mapped instanceof Sublink link) {
      mapped = link.withQuery(rewrite(link.query(), mapper));
    }
    return mapper.apply(mapped);
  }

  /** Maps every expression node of {@code query} bottom-up, at any depth. */
  public static Query rewrite(Query query, UnaryOperator<Expression> mapper) {
    return mapChildren(
        query, expression -> rewrite(expression, mapper), child -> rewrite(child, mapper));
  }

  /** Maps every expression node of {@code select} bottom-up, at any depth. */
  public static Select rewrite(Select select, UnaryOperator<Expression> mapper) {
    return (Select) rewrite((Query) select, mapper);
  }

  /** Maps every block of {@code query} bottom-up, at any depth. */
  public static Query rewriteBlocks(Query query, UnaryOperator<Select> mapper) {
    Query mapped = mapSubqueries(query, child -> rewriteBlocks(child, mapper));
    return mapped instanceof Select select ? mapper.apply(select) : mapped;
  }
}
