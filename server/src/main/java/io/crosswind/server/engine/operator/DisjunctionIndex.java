package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.TaskRunner;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One hash table for each operand of a join's disjunction, over the same rows. A pair is found
 * once, by the first operand in whose keys it is equal. Thread-safe.
 */
final class DisjunctionIndex {
  private final boolean isTableLeft;
  private final List<Index> indexes;

  /** Receives pairs, and tells which rows of a semi or anti join need no more. */
  interface PairConsumer {
    boolean needsPairs(int row);

    /** Returns the next row of {@code tableRow}'s chain that needs pairs, or -1. */
    int findNextRow(JoinTable index, int tableRow);

    /** {@code earlierPairCount} counts the pairs of {@code row} in the current chain. */
    void acceptPair(int row, int tableRow, int earlierPairCount);
  }

  private record Index(JoinDefinition definition, JoinTable table, BitSet nullKeys) {}

  /** The keys of one batch for one index. */
  private record Probe(Index index, Keys keys, long[] codes, BitSet nullKeys) {
    boolean isEqual(int row, int tableRow) {
      return index.table.codes[tableRow] == codes[row]
          && !nullKeys.get(row)
          && !index.nullKeys.get(tableRow)
          && index.table.hasEqualKey(tableRow, keys, row);
    }
  }

  DisjunctionIndex(TaskRunner runner, JoinDefinition definition, boolean isTableLeft, Batch rows) {
    this.isTableLeft = isTableLeft;
    // The memory reservation grows with the rows' columns, so id IN (a, b, c) must index id once.
    Map<List<KeyColumn>, JoinTable> tablesByKeys = new HashMap<>();
    indexes =
        definition.alternatives().stream()
            .map(definition::createIndexDefinition)
            .map(each ->
                new Index(
                    each,
                    tablesByKeys.computeIfAbsent(
                        each.getKeys(isTableLeft),
                        _ -> new JoinTable(runner, each, isTableLeft, List.of(rows))),
                    each.findNullKeys(rows, isTableLeft)))
            .toList();
  }

  void findPairs(Batch batch, PairConsumer consumer) {
    List<Probe> probes = indexes.stream().map(index -> createProbe(index, batch)).toList();
    for (int position = 0; position < probes.size(); position++) {
      Probe probe = probes.get(position);
      JoinTable table = probe.index.table;
      int[] slots = table.findSlots(probe.codes);
      for (int row = probe.nullKeys.nextClearBit(0);
          row < slots.length;
          row = probe.nullKeys.nextClearBit(row + 1)) {
        int pairCount = 0;
        for (int tableRow = table.slots[slots[row]] - 1;
            tableRow >= 0 && consumer.needsPairs(row);
            tableRow = consumer.findNextRow(table, tableRow)) {
          if (probe.isEqual(row, tableRow) && !isEqualBefore(probes, position, row, tableRow)) {
            consumer.acceptPair(row, tableRow, pairCount++);
          }
        }
      }
    }
  }

  private Probe createProbe(Index index, Batch batch) {
    Keys keys = Keys.encodeRows(batch, index.definition.getKeys(!isTableLeft));
    return new Probe(
        index, keys, keys.computeCodes(), index.definition.findNullKeys(batch, !isTableLeft));
  }

  private static boolean isEqualBefore(List<Probe> probes, int position, int row, int tableRow) {
    for (int earlier = 0; earlier < position; earlier++) {
      if (probes.get(earlier).isEqual(row, tableRow)) {
        return true;
      }
    }
    return false;
  }
}
