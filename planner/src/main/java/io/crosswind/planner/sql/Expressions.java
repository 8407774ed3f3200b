package io.crosswind.planner.sql;

import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.Query.*;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Searches and combines expressions. */
public final class Expressions {
  private Expressions() {}

  public static void forEachOperand(Expression expression, Consumer<Expression> action) {
    Trees.mapOperands(
        expression,
        operand -> {
          action.accept(operand);
          return operand;
        });
  }

  /** Visits the expressions and the nested queries that {@code query} holds directly. */
  public static void forEachChild(
      Query query, Consumer<Expression> action, Consumer<Query> queryAction) {
    Trees.mapChildren(
        query,
        expression -> {
          action.accept(expression);
          return expression;
        },
        child -> {
          queryAction.accept(child);
          return child;
        });
  }

  /** Returns the expressions that {@link Trees#mapOutputExpressions} maps. */
  public static List<Expression> listOutputExpressions(Select select) {
    List<Expression> expressions = new ArrayList<>();
    Trees.mapOutputExpressions(
        select,
        expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions;
  }

  /** Visits every node top-down, but not those inside the queries of sublinks. */
  public static void visitShallow(Expression expression, Consumer<Expression> action) {
    action.accept(expression);
    forEachOperand(expression, operand -> visitShallow(operand, action));
  }

  /** Visits every expression node and every FROM entry at any depth. */
  public static void visit(
      Expression expression, Consumer<Expression> action, Consumer<FromEntry> entryAction) {
    action.accept(expression);
    if (expression instanceof Column || expression instanceof Constant) {
      return;
    }
    forEachOperand(expression, operand -> visit(operand, action, entryAction));
    if (expression instanceof Sublink link) {
      visit(link.query(), action, entryAction);
    }
  }

  /** Visits every expression node and every FROM entry at any depth. */
  public static void visit(
      Query query, Consumer<Expression> action, Consumer<FromEntry> entryAction) {
    if (query instanceof Select select) {
      select.from().forEach(entryAction);
    }
    forEachChild(
        query,
        expression -> visit(expression, action, entryAction),
        child -> visit(child, action, entryAction));
  }

  /** Returns whether a node matches, not counting those inside the queries of sublinks. */
  public static boolean containsShallow(Expression expression, Predicate<Expression> predicate) {
    boolean[] isFound = {false};
    visitShallow(expression, node -> isFound[0] = isFound[0] || predicate.test(node));
    return isFound[0];
  }

  /** Returns whether a node at any depth matches. */
  public static boolean contains(Expression expression, Predicate<Expression> predicate) {
    boolean[] isFound = {false};
    visit(expression, node -> isFound[0] = isFound[0] || predicate.test(node), _ -> {});
    return isFound[0];
  }

  /** Returns whether an expression node at any depth matches. */
  public static boolean contains(Query query, Predicate<Expression> predicate) {
    boolean[] isFound = {false};
    visit(query, node -> isFound[0] = isFound[0] || predicate.test(node), _ -> {});
    return isFound[0];
  }

  public static boolean hasSublink(Expression expression) {
    return containsShallow(expression, node -> node instanceof Sublink);
  }

  /** Returns the FROM entries of {@code query} at any depth. */
  public static List<FromEntry> listEntries(Query query) {
    List<FromEntry> entries = new ArrayList<>();
    visit(query, _ -> {}, entries::add);
    return entries;
  }

  /** Returns the columns in {@code expression} of entries that are outside it. */
  public static Set<Column> findFreeColumns(Expression expression) {
    if (expression instanceof Column column) {
      return Set.of(column);
    }
    FreeColumnCollector collector = new FreeColumnCollector();
    visit(expression, collector::addNode, collector::addEntry);
    return collector.getFreeColumns();
  }

  /** Returns the columns in {@code query} of entries that are outside it. */
  public static Set<Column> findFreeColumns(Query query) {
    FreeColumnCollector collector = new FreeColumnCollector();
    visit(query, collector::addNode, collector::addEntry);
    return collector.getFreeColumns();
  }

  /** Returns the aliases of {@link #findFreeColumns(Expression)}. */
  public static Set<String> findFreeAliases(Expression expression) {
    if (expression instanceof Column column) {
      return Set.of(column.relation());
    }
    Set<String> aliases = new LinkedHashSet<>();
    findFreeColumns(expression).forEach(column -> aliases.add(column.relation()));
    return aliases;
  }

  /** Replaces columns at any depth. */
  public static Expression substitute(Expression expression, Map<Column, Expression> values) {
    return Trees.rewrite(expression, node -> substituteNode(node, values));
  }

  /** Replaces columns at any depth. */
  public static Select substitute(Select select, Map<Column, Expression> values) {
    return Trees.rewrite(select, node -> substituteNode(node, values));
  }

  private static Expression substituteNode(Expression node, Map<Column, Expression> values) {
    return node instanceof Column column ? values.getOrDefault(column, node) : node;
  }

  public static List<Expression> splitConjuncts(Expression predicate) {
    if (predicate instanceof And(var operands)) {
      return operands.stream().flatMap(operand -> splitConjuncts(operand).stream()).toList();
    }
    return predicate.equals(Constant.TRUE) ? List.of() : List.of(predicate);
  }

  public static Expression combineConjuncts(List<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Constant.TRUE;
      case 1 -> conjuncts.getFirst();
      default -> new And(conjuncts);
    };
  }

  /** Returns the elements of {@code first}, then those of {@code second}. */
  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    List<T> result = new ArrayList<>(first.size() + second.size());
    result.addAll(first);
    result.addAll(second);
    return result;
  }

  private static final class FreeColumnCollector {
    private final Set<Column> columns = new LinkedHashSet<>();
    private final Set<String> boundAliases = new HashSet<>();

    void addNode(Expression node) {
      if (node instanceof Column column) {
        columns.add(column);
      }
    }

    void addEntry(FromEntry entry) {
      boundAliases.add(entry.alias());
    }

    Set<Column> getFreeColumns() {
      if (!boundAliases.isEmpty()) {
        columns.removeIf(column -> boundAliases.contains(column.relation()));
      }
      return columns;
    }
  }
}
