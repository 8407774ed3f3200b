package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.fragment.Fragment;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.optimizer.step.TableModel;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a source's part of a fragment into ranges of row addresses, which run as separate stages
 * under one snapshot.
 *
 * <p>The ranges partition every address, whatever the statistics say, and the fragment distributes
 * over UNION ALL of its one table, so the chunks together return the fragment's rows. The ranges
 * depend on the table alone, so that plans with different reductions share them.
 */
final class ScanChunks {
  /** 64 MiB, which an idle server scans in 0.1 to 1 s. */
  private static final long MIN_CHUNK_PAGE_COUNT = 8_192;

  private static final int MAX_CHUNK_COUNT = 32;
  private static final int MAX_FRAGMENT_STAGE_COUNT = 256;

  /** Shorter stages lose more to the exported snapshot than they can gain. */
  private static final double MIN_SCAN_SECONDS = 0.3;

  /** A scan is split only if the work that each chunk repeats adds at most this fraction. */
  private static final double MAX_REPEATED_WORK_FRACTION = 0.3;

  /** Earlier versions read the whole table for each range. */
  private static final int MIN_MAJOR_VERSION = 14;

  private ScanChunks() {}

  /** Returns one condition for each chunk; empty if the step cannot be split at {@code source}. */
  static List<Expression> listRangeConditions(QueryContext context, Step step, String source) {
    FromEntry entry =
        context.isEnabled(Rewrite.CHUNKING)
            ? findChunkableEntry(context, step.getFragment())
            : null;
    if (entry == null || !(entry.relation() instanceof Table table)) {
      return List.of();
    }
    SourceTable partition = context.getPartition(table.name(), source);
    SourceProfile profile = context.request.catalog().sources().get(source);
    if (!partition.isHeap() || profile == null || profile.majorVersion() < MIN_MAJOR_VERSION) {
      return List.of();
    }
    List<String> boundaries =
        context.isRandom()
            ? listTestBoundaries(context)
            : listBoundaries(partition, step.getFragment().sources().size());
    Column address = new Column(entry.alias(), "ctid");
    List<Expression> conditions = new ArrayList<>();
    for (int index = 0; index <= boundaries.size() && !boundaries.isEmpty(); index++) {
      List<Expression> bounds = new ArrayList<>();
      if (index > 0) {
        bounds.add(new Operator(">=", address, new Constant(boundaries.get(index - 1), "tid")));
      }
      if (index < boundaries.size()) {
        bounds.add(new Operator("<", address, new Constant(boundaries.get(index), "tid")));
      }
      conditions.add(Expressions.combineConjuncts(bounds));
    }
    return conditions;
  }

  /**
   * Returns whether the step reads its whole table. A selective index scan is not split, nor is a
   * clustered range: its first chunks would return all rows, and be mistaken for an underestimate.
   */
  static boolean isLongScan(QueryContext context, Step step) {
    TableModel model = step.vertex().largestTable();
    if (model == null || context.isRandom()) {
      return context.isRandom() && step.key() % 2 == 0;
    }
    double scanSeconds =
        WorkFormulas.estimateScanSeconds(model.rowCount, (double) model.table.pageCount(), 0);
    return Math.max(step.prior().idleSeconds(), step.expected().idleSeconds()) >= MIN_SCAN_SECONDS
        && step.prior().idleSeconds() >= scanSeconds
        && model.accessSeconds >= scanSeconds
        && !model.hasClusteredRange()
        && !hasIndexedKeyFilter(step, model)
        && estimateRepeatedSeconds(step, model)
            <= MAX_REPEATED_WORK_FRACTION * step.prior().idleSeconds();
  }

  /** Each chunk parses and hashes all parameters, and returns its own row for each group. */
  private static double estimateRepeatedSeconds(Step step, TableModel model) {
    int chunkCount = Math.max(1, countChunks(model.table, step.getFragment().sources().size()));
    double parameterSeconds = 0;
    for (Step input : step.inputs().values()) {
      parameterSeconds +=
          estimateParameterSeconds(input.rows().rowCount(), input.rows().columns().size());
    }
    for (Step.Keys keys : step.listSentKeys()) {
      parameterSeconds += estimateParameterSeconds(keys.getValues().distinctCount(), 1);
    }
    double groupCount = step.getFragment().isPartialAggregate() ? step.prior().rowCount() : 0;
    double repeatedGroupCount =
        Math.max(
            0, Math.min(groupCount * chunkCount, model.rowCount * model.selectivity) - groupCount);
    return (chunkCount - 1) * parameterSeconds
        + WorkFormulas.estimateAggregateSeconds(0, repeatedGroupCount, 0)
        + WorkFormulas.estimateOutputSeconds(repeatedGroupCount, step.rows().columns().size());
  }

  private static double estimateParameterSeconds(double rowCount, int columnCount) {
    return WorkFormulas.estimateInputSeconds(rowCount, columnCount)
        + WorkFormulas.estimateJoinSeconds(rowCount, rowCount, 0);
  }

  /** Returns the body of a fragment for which {@link #listRangeConditions} is not empty. */
  static Query restrictBody(Fragment fragment, Expression condition) {
    Select select = (Select) fragment.body();
    return select.withWhere(Expressions.concat(select.where(), List.of(condition)));
  }

  private static boolean hasIndexedKeyFilter(Step step, TableModel model) {
    return Expressions.contains(
        step.getFragment().body(),
        node ->
            node instanceof Expression.KeyFilter(var id, var operand)
                && step.keys().containsKey(id)
                && Double.isFinite(model.estimateLookupSeconds(operand, 1, 1)));
  }

  /** Each chunk would repeat the work on a second table or a subquery, so there may be none. */
  private static @Nullable FromEntry findChunkableEntry(QueryContext context, Fragment fragment) {
    if (!(fragment.body() instanceof Select select)
        || select.limit() != null
        || !select.orderBy().isEmpty()
        || select.hasFullJoin()
        || !(fragment.isPartialAggregate() || context.functions.isRowPreserving(select))
        || Expressions.contains(select, Expression.Sublink.class::isInstance)) {
      return null;
    }
    List<FromEntry> entries =
        select.from().stream()
            .filter(entry -> !(entry.relation() instanceof FragmentReference))
            .toList();
    return entries.size() == 1
            && entries.getFirst().isInner()
            && entries.getFirst().relation() instanceof Table table
            && table.sample() == null
        ? entries.getFirst()
        : null;
  }

  private static List<String> listBoundaries(SourceTable partition, int sourceCount) {
    int chunkCount = countChunks(partition, sourceCount);
    return IntStream.range(1, chunkCount)
        .mapToObj(index -> "(" + partition.pageCount() * index / chunkCount + ",0)")
        .toList();
  }

  private static int countChunks(SourceTable partition, int sourceCount) {
    return (int)
        Math.min(
            partition.pageCount() / MIN_CHUNK_PAGE_COUNT,
            Math.clamp(MAX_FRAGMENT_STAGE_COUNT / sourceCount, 1, MAX_CHUNK_COUNT));
  }

  /** Random plans split inside the first page, so that the smallest tables have chunks. */
  private static List<String> listTestBoundaries(QueryContext context) {
    return context.request.options().randomPlanSeed() % 2 == 0
        ? List.of("(0,4)")
        : List.of("(0,2)", "(0,9)");
  }
}
