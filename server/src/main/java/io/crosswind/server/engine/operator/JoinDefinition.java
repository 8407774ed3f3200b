package io.crosswind.server.engine.operator;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.RowCollector;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A join of two inputs. A column index counts the left input's columns first.
 *
 * @param isNullSafe for each key, whether NULL matches NULL
 * @param range null if the join has keys or no bounds
 * @param alternatives if there are any, the join has no keys, and a match is equal in one of them
 * @param residual the rest of the condition, over the columns of both inputs; null if there is none
 * @param usedColumns the columns that the residual or the output reads
 * @param types the storage type of each column
 */
public record JoinDefinition(
    List<KeyColumn> leftKeys,
    List<KeyColumn> rightKeys,
    List<Boolean> isNullSafe,
    @Nullable RangeCondition range,
    List<KeyAlternative> alternatives,
    @Nullable RowFilter residual,
    List<Integer> outputColumns,
    Set<Integer> usedColumns,
    List<VectorType> types,
    int leftColumnCount) {

  /** The keys of one operand of a disjunction. */
  public record KeyAlternative(List<KeyColumn> leftKeys, List<KeyColumn> rightKeys) {}

  /** The kinds of rows that a join returns. */
  public enum Output {
    PAIRS,
    MATCHED_LEFT,
    UNMATCHED_LEFT,
    UNMATCHED_RIGHT;

    public static Set<Output> listOutputs(Relation.JoinKind kind) {
      return switch (kind) {
        case INNER -> Set.of(PAIRS);
        case LEFT -> Set.of(PAIRS, UNMATCHED_LEFT);
        case FULL -> Set.of(PAIRS, UNMATCHED_LEFT, UNMATCHED_RIGHT);
        case SEMI -> Set.of(MATCHED_LEFT);
        case ANTI -> Set.of(UNMATCHED_LEFT);
      };
    }
  }

  /**
   * Returns the definition of a table that indexes the rows by {@code alternative}, and stores
   * none.
   */
  JoinDefinition createIndexDefinition(KeyAlternative alternative) {
    return new JoinDefinition(
        alternative.leftKeys(),
        alternative.rightKeys(),
        Collections.nCopies(alternative.leftKeys().size(), false),
        null,
        List.of(),
        null,
        List.of(),
        Set.of(),
        types,
        leftColumnCount);
  }

  /** Returns the memory of a table of {@code batch}, with the index of each alternative. */
  long estimateTableBytes(Batch batch, boolean isLeft) {
    return RowCollector.estimateWorkingSet(batch)
        + alternatives.stream()
            .map(each -> isLeft ? each.leftKeys() : each.rightKeys())
            .distinct()
            .mapToLong(keys ->
                RowCollector.estimateIndexBytes(
                    batch.selectColumns(keys.stream().map(KeyColumn::index).toList())))
            .sum();
  }

  List<KeyColumn> getKeys(boolean isLeft) {
    return isLeft ? leftKeys : rightKeys;
  }

  /** Returns the rows of one input that match nothing because a key is NULL. */
  BitSet findNullKeys(Batch batch, boolean isLeft) {
    return Keys.findNullRows(
        batch,
        IntStream.range(0, isNullSafe.size())
            .filter(index -> !isNullSafe.get(index))
            .mapToObj(getKeys(isLeft)::get)
            .toList());
  }
}
