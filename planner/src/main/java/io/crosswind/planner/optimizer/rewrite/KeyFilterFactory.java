package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.KeySource;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Not;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Creates the optional {@link KeyFilter}s that comparisons and subqueries imply. */
public final class KeyFilterFactory {
  /** Starts the expression that narrows an integer key. No parsed template starts with it. */
  public static final String RANGE_CHECK_PREFIX = "CASE WHEN ";

  private static final Map<String, String> COMMUTATORS =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  private final QueryContext context;

  KeyFilterFactory(QueryContext context) {
    this.context = context;
  }

  /** Returns the filter on {@code operand} that {@code operand = keys} implies. */
  Optional<Expression> createFilter(Expression operand, Expression keys) {
    return createFilter(operand, "=", keys, false);
  }

  /**
   * The keys must be NULL for a row that an outer join adds, because their fragment has no such
   * row.
   */
  private Optional<Expression> createFilter(
      Expression operand, String symbol, Expression keys, boolean keepsNulls) {
    String keyAlias = Blocks.findOnlyAlias(keys);
    if (!context.isEnabled(Rewrite.SEMI_JOIN_REDUCTION)
        || keyAlias == null
        || Blocks.findOnlyAlias(operand) == null
        || !FunctionTraits.isStrict(keys, Set.of(keyAlias))
        || !isMovable(operand)
        || FunctionTraits.containsGuardedOperation(operand, context.types)
        || !isMovable(keys)) {
      return Optional.empty();
    }
    ValueType operandType = context.types.getType(operand);
    ValueType keyType = context.types.getType(keys);
    boolean hasSameCollation =
        keyType.collation() == null
            || keyType.collation().equals(operandType.collation())
            || (symbol.equals("=")
                && context.types.isDeterministic(keyType)
                && context.types.isDeterministic(operandType));
    if (!hasSameCollation
        || !(Types.isOrderedScalar(keyType.name()) || context.types.isEnum(keyType))) {
      return Optional.empty();
    }
    return Optional.of(
        adaptFilter(new KeySource(keys, symbol, Types.getBaseName(keyType), keepsNulls), operand));
  }

  private boolean isMovable(Expression expression) {
    return expression instanceof Column
        || !(Expressions.hasSublink(expression)
            || context.functions.isVolatile(expression)
            || Blocks.hasExplicitCollation(expression));
  }

  /**
   * Gives integer keys the operand's type, because PostgreSQL hashes the array only then. A key
   * outside the range of that type equals no value and becomes NULL.
   */
  KeyFilter adaptFilter(KeySource keys, Expression operand) {
    String type = context.types.getType(operand).name();
    KeySource adapted = keys;
    if (keys.symbol().equals("=") && Types.isInteger(type) && Types.isInteger(keys.type())) {
      Expression values = keys.expression();
      if (Types.isWiderInteger(context.types.getType(values).name(), type)) {
        String range = type.equals("smallint") ? "-32768 AND 32767" : "-2147483648 AND 2147483647";
        values =
            Template.format(
                RANGE_CHECK_PREFIX + "? BETWEEN " + range + " THEN ? END",
                values,
                new Cast(values, type));
      }
      adapted = new KeySource(values, "=", type, keys.keepsNulls());
    }
    return new KeyFilter(context.registerKeySource(adapted), operand);
  }

  /** Returns the filters on the outer block that a conjunct with a subquery implies. */
  List<Expression> listOuterFilters(Expression conjunct) {
    List<Expression> filters = new ArrayList<>();
    switch (conjunct) {
      case Sublink(var kind, var symbol, var operands, Select inner) when isPlainBlock(inner) -> {
        if (kind == SublinkKind.ANY && symbol.equals("=")) {
          for (int i = 0; i < operands.size(); i++) {
            addFilterFromBlock(operands.get(i), "=", inner.targets().get(i), inner, filters);
          }
        }
        if (kind == SublinkKind.ANY || kind == SublinkKind.EXISTS) {
          for (Expression condition : inner.where()) {
            if (condition instanceof Operator(var operator, var left, var right)
                && operator.equals("=")) {
              addFilterFromBlock(left, "=", right, inner, filters);
              addFilterFromBlock(right, "=", left, inner, filters);
            }
          }
        }
      }
      case Operator(var symbol, var left, var right) when COMMUTATORS.containsKey(symbol) -> {
        addFilterFromScalar(left, symbol, right, filters);
        addFilterFromScalar(right, Objects.requireNonNull(COMMUTATORS.get(symbol)), left, filters);
      }
      default -> {}
    }
    return filters;
  }

  private void addFilterFromScalar(
      Expression operand, String symbol, Expression other, List<Expression> filters) {
    if (other instanceof Sublink(var kind, var _, var _, Select inner)
        && kind == SublinkKind.SCALAR
        && isPlainBlock(inner)
        && Expressions.findFreeColumns(inner).isEmpty()) {
      addFilterFromBlock(operand, symbol, inner.targets().getFirst(), inner, filters);
    }
  }

  private void addFilterFromBlock(
      Expression operand, String symbol, Expression keys, Select inner, List<Expression> filters) {
    Set<String> innerAliases = Blocks.listAliases(inner);
    if (innerAliases.contains(Blocks.findOnlyAlias(keys))
        && !innerAliases.contains(Blocks.findOnlyAlias(operand))) {
      createFilter(operand, symbol, keys, false).ifPresent(filters::add);
    }
  }

  /**
   * Filters the subquery of an IN or NOT IN conjunct by the outer operands. For NOT IN, the operand
   * must be of one of {@code preservedAliases}, so that the keys hold each NULL that it can be.
   */
  Expression addInnerFilters(Expression conjunct, Set<String> preservedAliases) {
    boolean isNegated = conjunct instanceof Not;
    Expression positive = conjunct instanceof Not(var operand) ? operand : conjunct;
    if (!(positive instanceof Sublink link
        && link.kind() == SublinkKind.ANY
        && link.symbol().equals("=")
        && link.query() instanceof Select inner
        && isPlainBlock(inner))) {
      return conjunct;
    }
    List<Expression> where = new ArrayList<>(inner.where());
    for (int i = 0; i < link.operands().size(); i++) {
      Expression keys = link.operands().get(i);
      Expression target = inner.targets().get(i);
      if (Blocks.listAliases(inner).contains(Blocks.findOnlyAlias(target))
          && (!isNegated || preservedAliases.contains(Blocks.findOnlyAlias(keys)))) {
        createFilter(target, "=", keys, isNegated).ifPresent(where::add);
      }
    }
    Sublink filtered = link.withQuery(inner.withWhere(where));
    return isNegated ? new Not(filtered) : filtered;
  }

  private boolean isPlainBlock(Select select) {
    return select.limit() == null
        && !select.from().isEmpty()
        && context.functions.isRowPreserving(select);
  }

  /**
   * Turns each uncorrelated subquery that is more than a join into a derived table, which can be a
   * fragment and so a key source. The side of a comparison that has no columns but has subqueries
   * becomes one subquery.
   */
  Expression isolateSubqueries(Expression conjunct) {
    if (!context.isEnabled(Rewrite.SEMI_JOIN_REDUCTION) || !Expressions.hasSublink(conjunct)) {
      return conjunct;
    }
    Expression comparison =
        conjunct instanceof Operator operator && COMMUTATORS.containsKey(operator.symbol())
            ? Trees.mapOperands(operator, this::encloseInSubquery)
            : conjunct;
    return Trees.mapSublinks(
        comparison,
        link ->
            (link.query() instanceof Select select && isPlainBlock(select))
                    || !Expressions.findFreeColumns(link.query()).isEmpty()
                ? link
                : link.withQuery(context.wrapQuery(link.query())));
  }

  private static boolean returnsAtMostOneRow(Query query) {
    return query instanceof Select select
        && select.grouping() != null
        && select.grouping().keys().isEmpty()
        && select.targets().getFirst() instanceof Expression.Call call
        && Set.of("min", "max", "avg", "sum", "count").contains(call.name())
        && call.window() == null;
  }

  /**
   * An enclosed subquery raises its error for a second row even if its keys would match nothing.
   */
  private Expression encloseInSubquery(Expression side) {
    return (side instanceof Sublink link && returnsAtMostOneRow(link.query()))
            || !Expressions.hasSublink(side)
            || !Expressions.findFreeColumns(side).isEmpty()
            || Blocks.hasExplicitCollation(side)
            || context.functions.isVolatile(side)
        ? side
        : new Sublink(
            SublinkKind.SCALAR, "", List.of(), Select.of(List.of(side), List.of(), List.of()));
  }
}
