package io.crosswind.planner.sql;

import io.crosswind.planner.sql.Expression.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query. Its output columns are positional; the FROM entry that reads it names them. */
public sealed interface Query {
  default int getColumnCount() {
    return switch (this) {
      case Select select -> select.targets().size();
      case SetOperation operation -> operation.branches().getFirst().getColumnCount();
      case Values values -> values.rows().getFirst().size();
      case With with -> with.body().getColumnCount();
    };
  }

  /**
   * A query block. {@code from} is a left-deep join; the conditions of inner joins are in {@code
   * where}. A block with a FULL entry has exactly two entries.
   *
   * @param where conjuncts
   * @param grouping null if the block has no GROUP BY, aggregate or HAVING
   * @param distinctOn null without DISTINCT, and empty for plain DISTINCT
   */
  record Select(
      List<Expression> targets,
      List<FromEntry> from,
      List<Expression> where,
      @Nullable Grouping grouping,
      @Nullable List<Expression> distinctOn,
      List<SortKey> orderBy,
      @Nullable Limit limit)
      implements Query {
    public static Select of(
        List<Expression> targets, List<FromEntry> from, List<Expression> where) {
      return new Select(targets, from, where, null, null, List.of(), null);
    }

    public Select withTargets(List<Expression> newTargets) {
      return new Select(newTargets, from, where, grouping, distinctOn, orderBy, limit);
    }

    public Select withFrom(List<FromEntry> newFrom) {
      return new Select(targets, newFrom, where, grouping, distinctOn, orderBy, limit);
    }

    public Select withWhere(List<Expression> newWhere) {
      return new Select(targets, from, newWhere, grouping, distinctOn, orderBy, limit);
    }

    public Select withGrouping(@Nullable Grouping newGrouping) {
      return new Select(targets, from, where, newGrouping, distinctOn, orderBy, limit);
    }

    public Select withDistinctOn(@Nullable List<Expression> newDistinctOn) {
      return new Select(targets, from, where, grouping, newDistinctOn, orderBy, limit);
    }

    public Select withOrder(List<SortKey> newOrderBy, @Nullable Limit newLimit) {
      return new Select(targets, from, where, grouping, distinctOn, newOrderBy, newLimit);
    }

    public boolean hasFullJoin() {
      return from.size() == 2 && from.get(1).joinType() == FromEntry.JoinType.FULL;
    }
  }

  /** A left-associative chain of one {@code operator}, such as {@code UNION ALL}. */
  record SetOperation(String operator, List<Query> branches) implements Query {}

  record Values(List<List<Expression>> rows) implements Query {}

  record With(boolean isRecursive, List<CommonTable> tables, Query body) implements Query {}

  /**
   * A WITH query, with a name that is unique in the statement.
   *
   * @param searchClauses the SEARCH and CYCLE clauses, whose columns follow {@code columnNames}
   */
  record CommonTable(
      String name,
      List<String> columnNames,
      boolean isMaterialized,
      Query query,
      @Nullable Expression searchClauses) {
    public CommonTable withQuery(Query newQuery) {
      return new CommonTable(name, columnNames, isMaterialized, newQuery, searchClauses);
    }
  }

  /**
   * GROUP BY and HAVING.
   *
   * @param keys may contain ROLLUP, CUBE and GROUPING SETS if {@code hasSets}
   * @param isDistinct whether it is GROUP BY DISTINCT
   * @param having conjuncts
   */
  record Grouping(
      List<Expression> keys, boolean hasSets, boolean isDistinct, List<Expression> having) {
    public static Grouping of(List<Expression> keys) {
      return new Grouping(keys, false, false, List.of());
    }

    public Grouping withKeys(List<Expression> newKeys) {
      return new Grouping(newKeys, hasSets, isDistinct, having);
    }

    public Grouping withHaving(List<Expression> newHaving) {
      return new Grouping(keys, hasSets, isDistinct, newHaving);
    }
  }

  record Limit(@Nullable Expression count, @Nullable Expression offset, boolean hasTies) {}
}
