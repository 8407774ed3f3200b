package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.PartitionKey;
import io.crosswind.planner.plan.JavaSupport;
import io.crosswind.planner.plan.Partitioning;
import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.VectorType;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions the inputs of a join by hash, except for the keys that would overload a partition.
 * Their left rows are spread over all partitions, and their right rows are copied to each, so every
 * pair still meets exactly once. Statistics name the keys, and wrong ones cost only time.
 */
final class HotKeys {
  /** A key is hot if it has this fraction of the rows that an even split gives one partition. */
  private static final double MIN_PARTITION_FRACTION = 0.25;

  private static final int MAX_KEY_COUNT = 32;
  private static final Pattern INTEGER_FORM = Pattern.compile("-?\\d{1,18}");

  private HotKeys() {}

  /** Returns the reads of the left and the right input. */
  static List<Dataflow.Read> partitionInputs(
      PlanBuilder builder, long joinKey, JoinKind kind, KeyedInputs inputs, int partitionCount) {
    Variable leftKey = inputs.leftKeys().getFirst();
    ColumnStatistics statistics = inputs.left().getEstimate().findColumnStatistics(leftKey);
    double minFrequency = MIN_PARTITION_FRACTION / partitionCount;
    List<String> hotKeys = listKeys(statistics, leftKey, minFrequency);
    boolean isSkewed =
        !hotKeys.isEmpty() || (statistics != null && statistics.nullFraction() >= minFrequency);
    // A full join would return a copied row without a match once for each partition.
    if (kind == JoinKind.FULL || !builder.chooseFlag(Fingerprints.mix(joinKey, 2), isSkewed)) {
      return List.of(
          new Dataflow.Read(inputs.left(), PartitionKey.ofHash(inputs.leftKeys())),
          new Dataflow.Read(inputs.right(), PartitionKey.ofHash(inputs.rightKeys())));
    }
    List<String> keys = isSkewed ? hotKeys : listKeys(statistics, leftKey, 0);
    return List.of(
        new Dataflow.Read(
            inputs.left(),
            new PartitionKey(inputs.leftKeys(), Partitioning.Method.SPREAD_HOT_KEYS, keys)),
        new Dataflow.Read(
            inputs.right(),
            new PartitionKey(inputs.rightKeys(), Partitioning.Method.COPY_HOT_KEYS, keys)));
  }

  /**
   * Returns the common values whose text Java can read as the key's type, whatever casts lie
   * between.
   */
  private static List<String> listKeys(
      @Nullable ColumnStatistics statistics, Variable key, double minFrequency) {
    VectorType type = VectorType.of(key.type());
    return statistics == null
        ? List.of()
        : IntStream.range(0, statistics.mostCommonValues().size())
            .filter(index -> statistics.mostCommonFrequencies().get(index) >= minFrequency)
            .mapToObj(statistics.mostCommonValues()::get)
            .filter(text ->
                (type.isTextual()
                        && (type != VectorType.UUID
                            || JavaSupport.UUID_FORM.matcher(text).matches()))
                    || ((type == VectorType.INTEGER || type == VectorType.DECIMAL)
                        && INTEGER_FORM.matcher(text).matches()))
            .limit(MAX_KEY_COUNT)
            .toList();
  }
}
