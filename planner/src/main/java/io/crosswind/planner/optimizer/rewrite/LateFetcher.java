package io.crosswind.planner.optimizer.rewrite;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.SortKey;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.SublinkKind;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.CommonTableReference;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.CommonTable;
import io.crosswind.planner.sql.Query.Limit;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.With;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the first rows of a block on its narrow columns, and fetches the wide ones for those alone:
 *
 * <pre>
 * WITH first AS MATERIALIZED (SELECT t.key FROM t ... ORDER BY ... LIMIT n + offset)
 * SELECT t.wide FROM t ... WHERE t.key IN (SELECT key FROM first) ORDER BY ... OFFSET ... LIMIT n
 * </pre>
 *
 * <p>The filter keeps a superset of the first rows, so the key need not be unique across
 * partitions. It must not be NULL, which a primary key guarantees: each statement verifies its
 * tables' definitions. Both blocks read the same rows, because they read only plain tables, and
 * each source has one snapshot.
 */
public final class LateFetcher {
  /** Narrower columns cost less than a key that travels twice. */
  private static final double MIN_DEFERRED_WIDTH_BYTES = 64;

  private final QueryContext context;

  /** A subquery that is both a key and a target has to stay the same in both. */
  private final Map<Query, Query> rewrittenQueries = new HashMap<>();

  private boolean hasRewritten;

  public LateFetcher(QueryContext context) {
    this.context = context;
  }

  /** Returns empty if the rewrite applies to no block of {@code query}. */
  public Optional<Query> deferWideColumns(Query query) {
    Query rewritten = rewriteQuery(query);
    return hasRewritten ? Optional.of(rewritten) : Optional.empty();
  }

  private Query rewriteQuery(Query query) {
    Query rewritten = rewrittenQueries.get(query);
    if (rewritten == null) {
      rewritten = Trees.mapSubqueries(query, this::rewriteQuery);
      if (rewritten instanceof Select select && canReadTwice(select)) {
        rewritten = rewriteBlock(select);
      }
      rewrittenQueries.put(query, rewritten);
    }
    return rewritten;
  }

  private boolean canReadTwice(Select select) {
    return select.limit() != null
        && !select.orderBy().isEmpty()
        && !select.hasFullJoin()
        && context.functions.isRowPreserving(select)
        && select.from().stream()
            .allMatch(entry ->
                entry.relation() instanceof Table table
                    && table.sample() == null
                    && listPartitions(entry).stream().allMatch(SourceTable::isHeap))
        && Expressions.concat(Blocks.listJoinConjuncts(select), listSortExpressions(select))
            .stream()
            .noneMatch(Expressions::hasSublink)
        && Expressions.findFreeColumns(select).isEmpty()
        && !context.functions.isVolatile(select);
  }

  private Query rewriteBlock(Select select) {
    Limit limit = Objects.requireNonNull(select.limit());
    OptionalLong rowCount = Blocks.countLeadingRows(limit);
    List<List<Expression>> keys =
        select.from().stream().map(this::listKeyColumns).filter(key -> !key.isEmpty()).toList();
    if (rowCount.isEmpty() || keys.isEmpty()) {
      return select;
    }
    List<Expression> keyColumns = keys.stream().flatMap(List::stream).toList();
    Select narrow =
        Select.of(keyColumns, listRankingEntries(select), select.where())
            .withOrder(
                select.orderBy(),
                new Limit(
                    new Constant(Long.toString(rowCount.getAsLong()), "bigint"),
                    null,
                    limit.hasTies()));
    if (!context.isRandom() && estimateDeferredWidth(select, narrow) < MIN_DEFERRED_WIDTH_BYTES) {
      return select;
    }
    hasRewritten = true;
    CommonTable first =
        new CommonTable(
            context.aliases.createAlias("first"),
            IntStream.range(0, keyColumns.size()).mapToObj(index -> "c" + index).toList(),
            true,
            context.renameEntries(narrow),
            null);
    List<Expression> where = new ArrayList<>(select.where());
    for (List<Expression> key : keys) {
      FromEntry reader =
          FromEntry.of(
              context.aliases.createAlias("first"),
              new CommonTableReference(first.name()),
              first.columnNames());
      List<Expression> targets =
          Trees.mapList(key, column -> reader.listColumns().get(keyColumns.indexOf(column)));
      where.add(
          new Sublink(SublinkKind.ANY, "=", key, Select.of(targets, List.of(reader), List.of())));
    }
    With result = new With(false, List.of(first), select.withWhere(where));
    context.types.defineEntries(result);
    return result;
  }

  /** Omits the left joins that nothing depends on: each row yields at least one row of theirs. */
  private static List<FromEntry> listRankingEntries(Select select) {
    Set<String> usedAliases = new HashSet<>();
    Expressions.concat(select.where(), listSortExpressions(select))
        .forEach(expression -> usedAliases.addAll(Expressions.findFreeAliases(expression)));
    List<FromEntry> entries = new ArrayList<>();
    for (FromEntry entry : select.from().reversed()) {
      if (entry.isInner() || usedAliases.contains(entry.alias())) {
        entries.addFirst(entry);
        entry.on().forEach(conjunct -> usedAliases.addAll(Expressions.findFreeAliases(conjunct)));
      }
    }
    return entries;
  }

  /** Returns the columns that are in the primary key of each partition of an inner entry. */
  private List<Expression> listKeyColumns(FromEntry entry) {
    return entry.columnNames().stream()
        .filter(name ->
            entry.isInner()
                && listPartitions(entry).stream()
                    .allMatch(table -> table.primaryKey().contains(name)))
        .<Expression>map(name -> new Column(entry.alias(), name))
        .filter(column -> context.types.isByteComparable(context.types.getType(column)))
        .toList();
  }

  private double estimateDeferredWidth(Select select, Select narrow) {
    Set<Expression> deferredColumns = new HashSet<>();
    select.targets().forEach(target -> deferredColumns.addAll(Expressions.findFreeColumns(target)));
    Expressions.visit(narrow, deferredColumns::remove, _ -> {});
    double widthBytes = 0;
    for (FromEntry entry : select.from()) {
      SourceTable table = listPartitions(entry).iterator().next();
      for (String name : entry.columnNames()) {
        Column column = new Column(entry.alias(), name);
        if (deferredColumns.contains(column)) {
          widthBytes +=
              WorkFormulas.estimateTextWidth(
                  context.types.getType(column), table.columnStatistics().get(name));
        }
      }
    }
    return widthBytes;
  }

  private Collection<SourceTable> listPartitions(FromEntry entry) {
    return context.getPartitions(((Table) entry.relation()).name()).values();
  }

  private static List<Expression> listSortExpressions(Select select) {
    return select.orderBy().stream().map(SortKey::expression).toList();
  }
}
