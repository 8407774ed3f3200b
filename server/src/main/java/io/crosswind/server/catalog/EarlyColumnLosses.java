package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Finds the columns that partitions lost before their first import, of which {@link KnownColumns}
 * has no record. See journal/bugs/bug-column-lost-before-the-first-import.md.
 */
final class EarlyColumnLosses {
  private final Collection<StoredPartition> partitions;
  private final Map<String, SourceState> states;
  private final BiPredicate<String, String> lacksColumn;

  /** By logical column, in order of appearance, the partitions that have it. */
  private final Map<String, List<StoredPartition>> owners = new LinkedHashMap<>();

  private final Map<String, ColumnSlots> slotsBySource = new HashMap<>();

  /** {@code lacksColumn} tells whether nothing says what a logical column is at a source. */
  EarlyColumnLosses(
      Collection<StoredPartition> partitions,
      Map<String, SourceState> states,
      BiPredicate<String, String> lacksColumn) {
    this.partitions = partitions;
    this.states = states;
    this.lacksColumn = lacksColumn;
    for (StoredPartition partition : partitions) {
      for (String name : partition.fields().keySet()) {
        owners.computeIfAbsent(name, _ -> new ArrayList<>()).add(partition);
      }
    }
  }

  /** Returns the partitions that have lost a column, by source, each with an error for it. */
  Map<String, StoredPartition> markLostColumns(String logicalTable) {
    Map<String, StoredPartition> marked = new HashMap<>();
    owners.forEach((name, candidates) -> {
      if (candidates.size() == partitions.size()) {
        return;
      }
      candidates.stream()
          .filter(owner -> isOriginalColumn(owner, name))
          .findFirst()
          .ifPresent(owner -> {
            for (StoredPartition partition : partitions) {
              String source = partition.stored().source();
              if (lacksColumn.test(source, name) && hasLostColumn(partition, owner, name)) {
                marked.put(
                    source,
                    marked
                        .getOrDefault(source, partition)
                        .withLostColumns(logicalTable, Map.of(name, name)));
              }
            }
          });
    });
    return marked;
  }

  /** Returns whether the number of {@code owner}'s column is dropped or has another name there. */
  private boolean hasLostColumn(StoredPartition partition, StoredPartition owner, String name) {
    int number = getSlots(owner).getNumber(name);
    ColumnSlots slots = getSlots(partition);
    return slots.isDropped(number)
        || slots
            .findColumn(number)
            .filter(other ->
                other.type().equals(getSlots(owner).findColumn(number).orElseThrow().type())
                    && isOriginalColumn(partition, other.name())
                    && lacksColumn.test(owner.stored().source(), other.name())
                    && isPreferredName(name, other.name()))
            .isPresent();
  }

  /** Of a renamed column's two names, the table has the more common one, or else the first. */
  private boolean isPreferredName(String name, String otherName) {
    int difference =
        requireNonNull(owners.get(name)).size() - requireNonNull(owners.get(otherName)).size();
    List<String> names = List.copyOf(owners.keySet());
    return difference == 0 ? names.indexOf(name) < names.indexOf(otherName) : difference > 0;
  }

  /**
   * Returns whether {@code partition} has stored the column under its name since its first import.
   */
  private boolean isOriginalColumn(StoredPartition partition, String name) {
    StoredPartition.Field field = partition.fields().get(name);
    return field != null
        && name.equals(field.storedName())
        && !getState(partition)
            .bindings()
            .knownColumns()
            .isAddedAfter(partition.stored().name(), name, 0);
  }

  private ColumnSlots getSlots(StoredPartition partition) {
    return slotsBySource.computeIfAbsent(
        partition.stored().source(),
        _ -> ColumnSlots.read(partition.stored(), getState(partition)));
  }

  private SourceState getState(StoredPartition partition) {
    return requireNonNull(states.get(partition.stored().source()));
  }
}
