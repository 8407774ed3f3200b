package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.step.RowEstimate.ValueEstimate;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Query.SetOperation;
import io.crosswind.planner.sql.Query.Values;
import io.crosswind.planner.sql.Query.With;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Estimates the rows and the work of a fragment's body from statistics. */
public final class QueryEstimator {
  private static final double UNKNOWN_ROW_COUNT = 100;

  private final QueryContext context;
  private final IdentityHashMap<Select, BlockModel> blockModels = new IdentityHashMap<>();
  private final Map<Map.Entry<String, List<Expression>>, TableModel> tableModels = new HashMap<>();

  public QueryEstimator(QueryContext context) {
    this.context = context;
  }

  /** For a body with partitioned tables, the estimate is for the largest partition. */
  public RowEstimate estimateQuery(Query query, StepInputs inputs, double outerRowCount) {
    return switch (query) {
      case Select select ->
          new BlockEstimator(this, getModel(select), inputs).estimateBlock(select, outerRowCount);
      case Values(var rows) ->
          new RowEstimate(
              rows.size(),
              Collections.nCopies(query.getColumnCount(), ValueEstimate.of(rows.size(), 8)),
              0);
      case SetOperation operation ->
          operation.branches().stream()
              .map(branch -> estimateQuery(branch, inputs, outerRowCount))
              .reduce(QueryEstimator::uniteEstimates)
              .orElseThrow();
      case With with -> {
        RowEstimate body = estimateQuery(with.body(), inputs, outerRowCount);
        double seconds =
            with.tables().stream()
                .mapToDouble(table -> estimateQuery(table.query(), inputs, outerRowCount).seconds())
                .sum();
        yield new RowEstimate(body.rowCount(), body.columns(), body.seconds() + seconds);
      }
    };
  }

  private static RowEstimate uniteEstimates(RowEstimate first, RowEstimate second) {
    List<ValueEstimate> columns = new ArrayList<>();
    for (int i = 0; i < first.columns().size(); i++) {
      ValueEstimate left = first.columns().get(i);
      ValueEstimate right = second.columns().get(i);
      double distinctCount = left.distinctCount() + right.distinctCount();
      columns.add(
          new ValueEstimate(
              distinctCount,
              left.maxDistinctCount() + right.maxDistinctCount(),
              Math.max(distinctCount, Math.max(left.domainSize(), right.domainSize())),
              Math.max(left.widthBytes(), right.widthBytes())));
    }
    return new RowEstimate(
        first.rowCount() + second.rowCount(), columns, first.seconds() + second.seconds());
  }

  /** Estimates an entry that is not a table. The time to load a fragment is not included. */
  RowEstimate estimateEntry(FromEntry entry, StepInputs inputs, double outerRowCount) {
    return switch (entry.relation()) {
      case Derived(var query) -> estimateQuery(query, inputs, outerRowCount);
      case FragmentReference(var id) -> {
        RowEstimate input = inputs.getFragment(id);
        yield new RowEstimate(
            input.rowCount(),
            input.columns(),
            WorkFormulas.estimateScanSeconds(input.rowCount(), 0, 0));
      }
      default -> new RowEstimate(UNKNOWN_ROW_COUNT, List.of(), 0);
    };
  }

  /**
   * Returns the table with the most rows among those that the block {@code body} reads directly.
   */
  @Nullable TableModel findLargestTable(Query body) {
    if (!(body instanceof Select select)) {
      return null;
    }
    return getModel(select).entries.stream()
        .map(entry ->
            entry.definition().relation() instanceof Derived(var query)
                ? findLargestTable(query)
                : entry.table())
        .filter(Objects::nonNull)
        .max(Comparator.comparingDouble(table -> table.rowCount))
        .orElse(null);
  }

  /** Returns the largest domain of an operand that {@code keySourceId} filters in {@code body}. */
  double findOperandDomainSize(Query body, int keySourceId) {
    if (!(body instanceof Select select)) {
      return Double.MAX_VALUE;
    }
    double domainSize = 0;
    for (BlockModel.Entry entry : getModel(select).entries) {
      for (KeyFilter filter : entry.keyFilters()) {
        if (filter.keySourceId() == keySourceId && entry.table() != null) {
          domainSize =
              Math.max(domainSize, entry.table().estimateValues(filter.operand()).domainSize());
        }
      }
    }
    return domainSize == 0 ? Double.MAX_VALUE : domainSize;
  }

  private BlockModel getModel(Select select) {
    return blockModels.computeIfAbsent(
        select, _ -> new BlockModel(context, select, this::getTableModel));
  }

  private TableModel getTableModel(FromEntry entry, List<Expression> filters) {
    TableName name = ((Table) entry.relation()).name();
    return tableModels.computeIfAbsent(
        Map.entry(entry.alias(), filters),
        _ -> new TableModel(context, name, context.listSources(entry.alias(), name), filters));
  }

  boolean isAggregate(Call call) {
    return context.functions.isAggregate(call);
  }

  boolean isRangeFilter(KeyFilter filter) {
    return !context.listKeySources().get(filter.keySourceId()).symbol().equals("=");
  }
}
