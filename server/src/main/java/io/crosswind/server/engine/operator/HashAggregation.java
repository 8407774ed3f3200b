package io.crosswind.server.engine.operator;

import com.google.common.math.LongMath;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.engine.aggregate.Accumulator;
import io.crosswind.server.engine.aggregate.AggregateInput;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.expression.VectorExpression;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY. The keys are the first columns of the input and of the output, and each accumulator's
 * result follows them.
 *
 * @param plainInputs feed the accumulators that read every row
 * @param requiredGroups keys that yield a row even without input; null if there are none
 */
public record HashAggregation(
    StageContext context,
    RowSource input,
    List<VectorType> keyTypes,
    List<Supplier<Accumulator>> factories,
    List<AggregateInput> plainInputs,
    List<DistinctArgument> distinctArguments,
    @Nullable Batch requiredGroups)
    implements RowSource {
  private static final int PLAIN_FEED = 0;
  private static final int REQUIRED_GROUP_FEED = 1;
  private static final int FIRST_DISTINCT_FEED = 2;

  /**
   * An argument of which the given accumulators read each value once for each group.
   *
   * @param ranks if not null, the accumulators read and return ranks instead of values
   */
  public record DistinctArgument(
      VectorExpression argument,
      VectorType type,
      @Nullable RowFilter filter,
      @Nullable TextRanks ranks,
      List<Integer> accumulatorIndexes) {}

  @Override
  public void produceRows(Consumer<Batch> sink) {
    List<List<AggregateInput>> feeds = new ArrayList<>(List.of(plainInputs, List.of()));
    List<Aggregator> deduplicators = new ArrayList<>();
    for (DistinctArgument distinct : distinctArguments) {
      TextRanks ranks = distinct.ranks();
      VectorExpression value =
          batch ->
              ranks == null
                  ? batch.vectors().getLast()
                  : ranks.findRanks(batch.vectors().getLast());
      feeds.add(
          distinct.accumulatorIndexes().stream()
              .map(index -> new AggregateInput(index, value, null))
              .toList());
      deduplicators.add(
          new Aggregator(
              context,
              Stream.concat(keyTypes.stream(), Stream.of(distinct.type())).toList(),
              List.of(),
              List.of(List.of())));
    }
    try (var aggregator = new Aggregator(context, keyTypes, factories, feeds)) {
      if (requiredGroups != null) {
        aggregator.addRows(REQUIRED_GROUP_FEED, requiredGroups);
      }
      input.produceRows(batch -> {
        aggregator.addRows(PLAIN_FEED, batch);
        for (int index = 0; index < deduplicators.size(); index++) {
          addDistinctValues(batch, distinctArguments.get(index), deduplicators.get(index));
        }
      });
      listRanks().forEach(TextRanks::rankValues);
      for (int index = 0; index < deduplicators.size(); index++) {
        int feed = FIRST_DISTINCT_FEED + index;
        deduplicators.get(index).emitGroups(batch -> aggregator.addRows(feed, batch));
        deduplicators.get(index).close();
      }
      aggregator.emitGroups(batch -> sink.accept(replaceRanks(batch)));
    } finally {
      deduplicators.forEach(Aggregator::close);
      listRanks().forEach(TextRanks::close);
    }
  }

  @Override
  public long getMaxRowCount() {
    return LongMath.saturatedAdd(
        keyTypes.isEmpty() ? 0 : input.getMaxRowCount(),
        requiredGroups == null ? 0 : requiredGroups.rowCount());
  }

  private List<TextRanks> listRanks() {
    return distinctArguments.stream()
        .map(DistinctArgument::ranks)
        .filter(Objects::nonNull)
        .toList();
  }

  private Batch replaceRanks(Batch groups) {
    List<ColumnVector> vectors = new ArrayList<>(groups.vectors());
    for (DistinctArgument distinct : distinctArguments) {
      TextRanks ranks = distinct.ranks();
      if (ranks != null) {
        distinct
            .accumulatorIndexes()
            .forEach(index ->
                vectors.set(
                    keyTypes.size() + index,
                    ranks.findValues(vectors.get(keyTypes.size() + index))));
      }
    }
    return new Batch(groups.rowCount(), vectors);
  }

  private void addDistinctValues(Batch batch, DistinctArgument distinct, Aggregator deduplicator) {
    Batch rows = batch;
    if (distinct.filter() != null) {
      int[] selected = distinct.filter().selectRows(batch);
      rows = RowFilter.viewRows(batch, selected, selected.length);
    }
    if (rows.rowCount() > 0) {
      ColumnVector values = distinct.argument().evaluate(rows);
      if (distinct.ranks() != null) {
        distinct.ranks().addValues(values);
      }
      deduplicator.addRows(
          0,
          new Batch(rows.rowCount(), rows.vectors().subList(0, keyTypes.size()))
              .appendColumns(List.of(values)));
    }
  }
}
