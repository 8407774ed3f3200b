package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.context.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.CommonTable;
import io.crosswind.planner.sql.Query.SetOperation;
import io.crosswind.planner.sql.Query.With;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Gives each reader of a WITH query its own copy, so that its filters and keys reach the tables.
 * The copies have the same rows because the query is deterministic and each source has one
 * snapshot.
 */
public final class CommonTableCopier {
  /** Bounds the growth of the query, which is exponential in the depth of its WITH queries. */
  private static final int MAX_COPIED_ENTRY_COUNT = 24;

  private final QueryContext context;
  private int copiedEntryCount;

  public CommonTableCopier(QueryContext context) {
    this.context = context;
  }

  /** Returns empty if no WITH query with several readers can be copied. */
  public Optional<Query> copyCommonTables(Query query) {
    if (!context.isEnabled(Rewrite.SUBQUERY_FLATTENING)) {
      return Optional.empty();
    }
    Query copied = copyInQuery(query);
    return copiedEntryCount == 0 ? Optional.empty() : Optional.of(copied);
  }

  private Query copyInQuery(Query query) {
    Query result = Trees.mapSubqueries(query, this::copyInQuery);
    for (int index =
            result instanceof With with && !with.isRecursive() ? with.tables().size() - 1 : -1;
        index >= 0;
        index--) {
      CommonTable table = ((With) result).tables().get(index);
      int referenceCount = Blocks.countReferences(result, table);
      int entryCount = referenceCount * Expressions.listEntries(table.query()).size();
      if (referenceCount > 1
          && !table.isMaterialized()
          && copiedEntryCount + entryCount <= MAX_COPIED_ENTRY_COUNT
          && isDeterministic(table.query())
          && !Blocks.hasGuardedReader(
              result, new FromEntry.CommonTableReference(table.name()), context.types)) {
        copiedEntryCount += entryCount;
        result =
            Blocks.replaceReferences(result, table, () -> context.renameEntries(table.query()));
      }
    }
    return result;
  }

  private boolean isDeterministic(Query query) {
    List<Boolean> results = new ArrayList<>();
    Trees.rewriteBlocks(
        query,
        select -> {
          List<Expression> distinctOn = select.distinctOn();
          List<Expression> keys =
              select.grouping() != null
                  ? select.grouping().keys()
                  : distinctOn != null ? select.targets() : List.of();
          results.add(
              select.limit() == null
                  && (distinctOn == null || distinctOn.isEmpty())
                  && keys.stream()
                      .map(context.types::getType)
                      .allMatch(context.types::isByteComparable)
                  && select.from().stream()
                      .noneMatch(entry ->
                          entry.relation() instanceof Table table && !isRepeatable(table)));
          return select;
        });
    return !results.contains(false)
        && !hasWithOrDistinctSet(query)
        && !context.functions.isVolatile(query)
        && !Expressions.contains(
            query, node -> node instanceof Call call && dependsOnRowOrder(call));
  }

  /** A view may call a volatile function, or return other rows of a tie each time. */
  private boolean isRepeatable(Table table) {
    return table.sample() == null
        && context.getPartitions(table.name()).values().stream()
            .allMatch(partition ->
                partition.traits().isDeterministic() && !partition.traits().readsClock());
  }

  private static boolean hasWithOrDistinctSet(Query query) {
    List<Boolean> results =
        new ArrayList<>(
            List.of(
                query instanceof With
                    || (query instanceof SetOperation set && !set.operator().equals("UNION ALL"))));
    Trees.mapSubqueries(
        query,
        child -> {
          results.add(hasWithOrDistinctSet(child));
          return child;
        });
    return results.contains(true);
  }

  private boolean dependsOnRowOrder(Call call) {
    if (call.window() != null) {
      return true;
    }
    if (!context.functions.isAggregate(call)) {
      return false;
    }
    ValueType type = context.types.getType(call);
    return switch (call.name()) {
      case "count", "bool_and", "bool_or" -> false;
      case "sum", "avg" -> call.isDistinct() || !Types.isExactNumber(type);
      case "min", "max" ->
          !context.types.isByteComparable(context.types.getType(call.arguments().getFirst()));
      default -> true;
    };
  }
}
