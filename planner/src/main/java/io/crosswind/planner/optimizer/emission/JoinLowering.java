package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.optimizer.context.ByteEquality;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.Operation.JoinType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Not;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the equijoins of a node block that Java can run: it streams the largest input through a
 * hash table of each other one.
 *
 * <p>A key pair qualifies only if its SQL equality is equality of its text. Inner joins commute,
 * and an outer join whose condition reads only entries that are already joined commutes with the
 * inner joins that remain, so the order does not change the block's rows.
 */
final class JoinLowering {
  /** A join that multiplies the rows by more is left to PostgreSQL, which searches join orders. */
  private static final double MAX_FAN_OUT = 3;

  /**
   * One hash join.
   *
   * @param unequalPairs each a joined column and a column of {@code entry} that must differ
   * @param conjuncts the WHERE conjuncts that it replaces
   */
  record Join(
      JoinType type,
      FromEntry entry,
      Step input,
      List<Column> probeKeys,
      List<Column> buildKeys,
      List<List<Column>> unequalPairs,
      List<Expression> conjuncts,
      double fanOut) {}

  private final QueryContext context;
  private final Step step;
  private final Map<Expression, Double> distinctCounts = new HashMap<>();
  final Set<String> joinedAliases = new HashSet<>();
  final List<Join> joins = new ArrayList<>();
  final List<Expression> remainingConjuncts;

  JoinLowering(QueryContext context, Step step, Select block, FromEntry probe) {
    this.context = context;
    this.step = step;
    remainingConjuncts = new ArrayList<>(removeKeyFilters(block.where()));
    addEntry(probe);
    while (true) {
      List<Join> candidates = new ArrayList<>();
      block.from().stream()
          .filter(entry -> !joinedAliases.contains(entry.alias()))
          .forEach(entry -> findEntryJoin(entry).ifPresent(candidates::add));
      remainingConjuncts.forEach(conjunct -> findExistsJoin(conjunct).ifPresent(candidates::add));
      Join best = candidates.stream().min(Comparator.comparingDouble(Join::fanOut)).orElse(null);
      if (best == null || (best.fanOut() > MAX_FAN_OUT && !context.isRandom())) {
        return;
      }
      joins.add(best);
      remainingConjuncts.removeAll(best.conjuncts());
      if (best.type() == JoinType.INNER || best.type() == JoinType.LEFT) {
        addEntry(best.entry());
      }
    }
  }

  static @Nullable Step findInput(Step step, FromEntry entry) {
    return entry.relation() instanceof FragmentReference(var id) ? step.inputs().get(id) : null;
  }

  /** Returns the estimated number of distinct values of a joined column. */
  double getDistinctCount(Expression column) {
    return distinctCounts.getOrDefault(column, 1.0);
  }

  private void addEntry(FromEntry entry) {
    joinedAliases.add(entry.alias());
    recordDistinctCounts(entry, Objects.requireNonNull(findInput(step, entry)));
  }

  private void recordDistinctCounts(FromEntry entry, Step input) {
    List<Expression> columns = entry.listColumns();
    for (int index = 0; index < columns.size(); index++) {
      distinctCounts.put(columns.get(index), input.rows().columns().get(index).distinctCount());
    }
  }

  private Optional<Join> findEntryJoin(FromEntry entry) {
    if (entry.isInner()) {
      List<Expression> equalities =
          remainingConjuncts.stream()
              .filter(conjunct -> findColumnPair("=", conjunct, entry).isPresent())
              .toList();
      return createJoin(JoinType.INNER, entry, equalities, equalities);
    }
    return createJoin(JoinType.LEFT, entry, removeKeyFilters(entry.on()), List.of());
  }

  private Optional<Join> findExistsJoin(Expression conjunct) {
    Expression positive = conjunct instanceof Not(var operand) ? operand : conjunct;
    if (positive instanceof Sublink link
        && (link.kind() == SublinkKind.EXISTS
            || (link.kind() == SublinkKind.ANY
                && link.symbol().equals("=")
                && !(conjunct instanceof Not)))
        && link.query() instanceof Select inner
        && inner.from().size() == 1
        && inner.limit() == null
        && context.functions.isRowPreserving(inner)) {
      List<Expression> conditions = new ArrayList<>(removeKeyFilters(inner.where()));
      for (int index = 0; index < link.operands().size(); index++) {
        conditions.add(
            new Operator(link.symbol(), link.operands().get(index), inner.targets().get(index)));
      }
      return createJoin(
          conjunct instanceof Not ? JoinType.ANTI : JoinType.SEMI,
          inner.from().getFirst(),
          conditions,
          List.of(conjunct));
    }
    return Optional.empty();
  }

  /** Returns a join if each condition compares keys with = or &lt;&gt;, and at least one with =. */
  private Optional<Join> createJoin(
      JoinType type,
      FromEntry entry,
      List<Expression> conditions,
      List<Expression> replacedConjuncts) {
    Step input = findInput(step, entry);
    List<List<Column>> pairs =
        conditions.stream()
            .flatMap(condition -> findColumnPair("=", condition, entry).stream())
            .toList();
    List<List<Column>> unequalPairs =
        conditions.stream()
            .flatMap(condition -> findColumnPair("<>", condition, entry).stream())
            .toList();
    if (input == null
        || pairs.isEmpty()
        || pairs.size() + unequalPairs.size() < conditions.size()) {
      return Optional.empty();
    }
    recordDistinctCounts(entry, input);
    double keyCount = 1;
    for (List<Column> pair : pairs) {
      keyCount =
          Math.max(
              keyCount,
              Math.max(getDistinctCount(pair.getFirst()), getDistinctCount(pair.getLast())));
    }
    // The columns of a composite key may be correlated, but it has at most one value for each row.
    double combinationCount =
        pairs.stream()
            .mapToDouble(pair -> getDistinctCount(pair.getLast()))
            .reduce(1, (product, count) -> product * count);
    keyCount = Math.max(keyCount, Math.min(combinationCount, input.rows().rowCount()));
    double matchCount = input.rows().rowCount() / keyCount;
    double fanOut =
        switch (type) {
          case INNER -> matchCount;
          case LEFT -> Math.max(1, matchCount);
          case SEMI -> Math.min(1, matchCount);
          case ANTI -> Math.max(0.1, 1 - matchCount);
        };
    return Optional.of(
        new Join(
            type,
            entry,
            input,
            pairs.stream().map(List::getFirst).toList(),
            pairs.stream().map(List::getLast).toList(),
            unequalPairs,
            replacedConjuncts,
            fanOut));
  }

  /** Returns the joined column and the column of {@code entry} that {@code conjunct} compares. */
  private Optional<List<Column>> findColumnPair(
      String comparison, Expression conjunct, FromEntry entry) {
    if (conjunct instanceof Operator(var symbol, var left, var right)
        && symbol.equals(comparison)
        && ByteEquality.removeLosslessCast(context.types, left) instanceof Column first
        && ByteEquality.removeLosslessCast(context.types, right) instanceof Column second
        && ByteEquality.hasByteEquality(
            context.types, context.types.getType(first), context.types.getType(second))) {
      return Stream.of(List.of(first, second), List.of(second, first))
          .filter(pair ->
              joinedAliases.contains(pair.getFirst().relation())
                  && pair.getLast().relation().equals(entry.alias()))
          .findFirst();
    }
    return Optional.empty();
  }

  /** A node applies no reductions. */
  private static List<Expression> removeKeyFilters(List<Expression> conjuncts) {
    return conjuncts.stream()
        .filter(conjunct -> !(conjunct instanceof Expression.KeyFilter))
        .toList();
  }
}
