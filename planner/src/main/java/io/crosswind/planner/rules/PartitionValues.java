package io.crosswind.planner.rules;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.constant.ConstantEvaluator;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.ValueType;
import java.util.BitSet;
import java.util.List;

/**
 * Numbers the proven values of all partitions of a table, and remembers which of them pass each
 * comparison, so that pruning by a repeated constant evaluates none. Thread-safe.
 */
final class PartitionValues {
  private static final Cache<LogicalTable, PartitionValues> CACHE =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private static final int MAX_CACHED_BYTE_COUNT = 1 << 20;
  private static final int ENTRY_BYTE_COUNT = 200;

  private record Test(Comparator comparator, ValueType type, Constant right) {}

  private final List<String> values;

  /** The number of each partition's first value, and then the count of all values. */
  private final int[] offsets;

  private final Cache<Test, BitSet> results =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_BYTE_COUNT)
          .<Test, BitSet>weigher((test, bits) ->
              ENTRY_BYTE_COUNT
                  + String.valueOf(test.right().text()).length()
                  + bits.size() / Byte.SIZE)
          .executor(Runnable::run)
          .build();

  private PartitionValues(LogicalTable table) {
    values = table.partitions().stream().flatMap(each -> each.values().stream()).toList();
    offsets = new int[table.partitions().size() + 1];
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] = offsets[index - 1] + table.partitions().get(index - 1).values().size();
    }
  }

  static PartitionValues of(LogicalTable table) {
    return CACHE.get(table, PartitionValues::new);
  }

  BitSet selectAll() {
    var bits = new BitSet(values.size());
    bits.set(0, values.size());
    return bits;
  }

  /** Returns the values of {@code type} that may pass the comparison. The result is shared. */
  BitSet selectValues(Comparator comparator, ValueType type, Constant right) {
    return results.get(new Test(comparator, type, right), this::evaluateTest);
  }

  private BitSet evaluateTest(Test test) {
    var bits = new BitSet(values.size());
    for (int index = 0; index < values.size(); index++) {
      var left = new Constant(values.get(index), test.type());
      bits.set(
          index,
          !Boolean.FALSE.equals(ConstantEvaluator.compare(test.comparator(), left, test.right())));
    }
    return bits;
  }

  /** Returns whether the partition has one of the {@code selected} values, or no proven ones. */
  boolean mayHaveValue(int partitionIndex, BitSet selected) {
    int startOffset = offsets[partitionIndex];
    int endOffset = offsets[partitionIndex + 1];
    for (int offset = startOffset; offset < endOffset; offset++) {
      if (selected.get(offset)) {
        return true;
      }
    }
    return startOffset == endOffset;
  }
}
