package io.crosswind.planner.optimizer.rewrite;

import com.google.common.primitives.Longs;
import io.crosswind.planner.optimizer.context.FunctionTraits;
import io.crosswind.planner.optimizer.context.TypeResolver;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.CommonTableReference;
import io.crosswind.planner.sql.FromEntry.Relation;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.CommonTable;
import io.crosswind.planner.sql.Query.Grouping;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.With;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Structural questions about queries. */
public final class Blocks {
  private Blocks() {}

  public static Set<String> listAliases(Select select) {
    Set<String> aliases = new HashSet<>();
    select.from().forEach(entry -> aliases.add(entry.alias()));
    return aliases;
  }

  /** Returns the alias of the one entry that {@code expression} refers to, if there is just one. */
  public static @Nullable String findOnlyAlias(Expression expression) {
    Set<String> aliases = Expressions.findFreeAliases(expression);
    return aliases.size() == 1 ? aliases.iterator().next() : null;
  }

  /** Returns whether {@code query} refers to no column and no WITH query outside itself. */
  public static boolean isClosed(Query query) {
    return Expressions.findFreeColumns(query).isEmpty() && !hasFreeCommonTable(query, Set.of());
  }

  /**
   * Returns whether {@code query} reads a WITH query that is outside it and not in {@code known}.
   */
  public static boolean hasFreeCommonTable(Query query, Set<String> known) {
    Set<String> names = new HashSet<>();
    for (FromEntry entry : Expressions.listEntries(query)) {
      if (entry.relation() instanceof CommonTableReference(var name) && !known.contains(name)) {
        names.add(name);
      }
    }
    if (!names.isEmpty()) {
      removeDefinedNames(query, names);
    }
    return !names.isEmpty();
  }

  private static void removeDefinedNames(Query query, Set<String> names) {
    if (query instanceof With with) {
      with.tables().forEach(table -> names.remove(table.name()));
    }
    Trees.mapSubqueries(
        query,
        child -> {
          removeDefinedNames(child, names);
          return child;
        });
  }

  /**
   * Returns whether a block that reads {@code relation} has a condition that can fail. If {@code
   * relation} is a materialized WITH query, inlining it would expose that condition to more rows.
   */
  public static boolean hasGuardedReader(Query query, Relation relation, TypeResolver types) {
    List<Expression> conjuncts = new ArrayList<>();
    Trees.rewriteBlocks(
        query,
        select -> {
          if (select.from().stream().anyMatch(entry -> entry.relation().equals(relation))) {
            conjuncts.addAll(listJoinConjuncts(select));
          }
          return select;
        });
    return conjuncts.stream()
        .anyMatch(conjunct -> FunctionTraits.containsGuardedOperation(conjunct, types));
  }

  public static List<Expression> listJoinConjuncts(Select select) {
    List<Expression> conjuncts = new ArrayList<>(select.where());
    select.from().forEach(entry -> conjuncts.addAll(entry.on()));
    return conjuncts;
  }

  static int countReferences(Query query, CommonTable table) {
    Relation reference = new CommonTableReference(table.name());
    return (int)
        Expressions.listEntries(query).stream()
            .filter(entry -> entry.relation().equals(reference))
            .count();
  }

  /** Replaces each reference to {@code table} with a derived table. */
  static Query replaceReferences(Query query, CommonTable table, Supplier<Query> definition) {
    Relation reference = new CommonTableReference(table.name());
    // An alias occurs twice in a subquery that is both a key and a target, which must stay equal.
    Map<String, Query> copiesByAlias = new HashMap<>();
    UnaryOperator<FromEntry> inliner =
        entry ->
            entry.relation().equals(reference)
                ? entry.withQuery(
                    copiesByAlias.computeIfAbsent(entry.alias(), _ -> definition.get()))
                : entry;
    return Trees.rewriteBlocks(
        query, select -> select.withFrom(Trees.mapList(select.from(), inliner)));
  }

  /** Returns whether {@code select} returns no row if its join has none. */
  public static boolean isEmptyOnEmptyJoin(Select select) {
    Grouping grouping = select.grouping();
    return grouping == null
        || (!grouping.keys().isEmpty() && !grouping.hasSets())
        || grouping.having().contains(PartialAggregator.HAS_ROWS);
  }

  public static boolean hasExplicitCollation(Expression expression) {
    return Expressions.contains(
        expression,
        node ->
            node instanceof Template template
                && template.texts().stream().anyMatch(text -> text.contains("COLLATE")));
  }

  /** Returns the value of a non-negative integer literal, such as a LIMIT. */
  public static OptionalLong readCount(@Nullable Expression expression) {
    if (expression instanceof Cast(var operand, var type) && type.equals("bigint")) {
      return readCount(operand);
    }
    Long value =
        expression instanceof Constant(var text, var type) && text != null && Types.isInteger(type)
            ? Longs.tryParse(text)
            : null;
    return value == null || value < 0 || value > Integer.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(value);
  }

  /** Returns the count plus the offset of {@code limit}, if both are constants. */
  static OptionalLong countLeadingRows(Query.Limit limit) {
    OptionalLong count = readCount(limit.count());
    OptionalLong offset = limit.offset() == null ? OptionalLong.of(0) : readCount(limit.offset());
    return count.isPresent() && offset.isPresent()
        ? OptionalLong.of(count.getAsLong() + offset.getAsLong())
        : OptionalLong.empty();
  }
}
