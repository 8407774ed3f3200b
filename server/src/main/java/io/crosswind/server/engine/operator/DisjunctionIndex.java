package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.engine.runtime.TaskRunner;
import java.util.BitSet;
import java.util.List;

/**
 * One hash table for each operand of a join's disjunction, over the same rows. A pair is found
 * once, by the first operand in whose keys it is equal. Thread-safe.
 */
final class DisjunctionIndex {
  private final boolean isTableLeft;
  private final List<Index> indexes;

  /** Receives a pair, and returns whether {@code row} needs further ones. */
  interface PairConsumer {
    boolean acceptPair(int row, int tableRow);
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
    indexes =
        definition.alternatives().stream()
            .map(definition::createIndexDefinition)
            .map(each ->
                new Index(
                    each,
                    new JoinTable(runner, each, isTableLeft, List.of(rows)),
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
        for (int link = table.slots[slots[row]]; link != 0; link = table.links[link - 1]) {
          if (probe.isEqual(row, link - 1)
              && !isEqualBefore(probes, position, row, link - 1)
              && !consumer.acceptPair(row, link - 1)) {
            break;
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
