package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.fragment.Fragment;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.optimizer.step.TableModel;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the gateway run a source's part of a fragment in ranges of row addresses. The fragment
 * distributes over UNION ALL of its one table, so the chunks together return the fragment's rows.
 */
final class ScanChunks {
  private static final int MIN_CHUNK_COUNT = 32;

  /** Shorter stages lose more to the exported snapshot than they can gain. */
  private static final double MIN_SCAN_SECONDS = 0.3;

  /** A scan is split only if the work that each chunk repeats adds at most this fraction. */
  private static final double MAX_REPEATED_WORK_FRACTION = 0.3;

  /** Earlier versions read the whole table for each range. */
  private static final int MIN_MAJOR_VERSION = 14;

  private ScanChunks() {}

  record Scan(String alias, SourceTable partition, Operation.Chunking chunking) {
    Query restrictBody(Fragment fragment, int parameterCount) {
      Select select = (Select) fragment.body();
      Column address = new Column(alias, "ctid");
      return select.withWhere(
          Expressions.concat(
              select.where(),
              List.of(
                  new Operator(
                      ">=",
                      address,
                      Expression.Template.ofText("$" + (parameterCount + 1) + "::tid")),
                  new Operator(
                      "<",
                      address,
                      Expression.Template.ofText("$" + (parameterCount + 2) + "::tid")))));
    }

    /** {@code work} will be scaled by {@code size}. */
    WorkEstimate.Work markChunked(WorkEstimate.Work work, double size) {
      return work.withPageReads(List.of(PageReads.ofScan(partition, true).scalePages(1 / size)));
    }
  }

  /** Returns null if the step cannot be split at {@code source}. */
  static @Nullable Scan findScan(QueryContext context, Step step, String source) {
    FromEntry entry =
        context.isEnabled(Rewrite.CHUNKING)
            ? findChunkableEntry(context, step.getFragment())
            : null;
    if (entry == null || !(entry.relation() instanceof Table table)) {
      return null;
    }
    SourceTable partition = context.getPartition(table.name(), source);
    SourceProfile profile = context.request.catalog().sources().get(source);
    if (!partition.isHeap() || profile == null || profile.majorVersion() < MIN_MAJOR_VERSION) {
      return null;
    }
    return new Scan(
        entry.alias(),
        partition,
        new Operation.Chunking(
            partition.name(),
            partition.pageCount(),
            (int) computeMaxChunkCount(step),
            context.isRandom() ? listTestBoundaries(context) : List.of()));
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
        && computeMaxChunkCount(step)
            >= Math.min(MIN_CHUNK_COUNT, Math.max(2, model.table.pageCount() / 8_192));
  }

  /** Each chunk parses and hashes all parameters, and returns its own row for each group. */
  private static double computeMaxChunkCount(Step step) {
    double seconds = WorkFormulas.STATEMENT_SECONDS;
    for (Step input : step.inputs().values()) {
      seconds += estimateParameterSeconds(input.rows().rowCount(), input.rows().columns().size());
    }
    for (Step.Keys keys : step.listSentKeys()) {
      seconds += estimateParameterSeconds(keys.getValues().distinctCount(), 1);
    }
    double groupCount = step.getFragment().isPartialAggregate() ? step.prior().rowCount() : 0;
    seconds +=
        WorkFormulas.estimateAggregateSeconds(0, groupCount, 0)
            + WorkFormulas.estimateOutputSeconds(groupCount, step.rows().columns().size());
    return 1 + MAX_REPEATED_WORK_FRACTION * step.prior().idleSeconds() / seconds;
  }

  private static double estimateParameterSeconds(double rowCount, int columnCount) {
    return WorkFormulas.estimateInputSeconds(rowCount, columnCount)
        + WorkFormulas.estimateJoinSeconds(rowCount, rowCount, 0);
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

  /** Random plans split inside the first page, so that the smallest tables have chunks. */
  private static List<String> listTestBoundaries(QueryContext context) {
    return context.request.options().randomPlanSeed() % 2 == 0
        ? List.of("(0,4)")
        : List.of("(0,2)", "(0,9)");
  }
}
