package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.source.SourceSchema.TableOid;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The column numbers of a stored table. A rename keeps a column's number, and a dropped column's is
 * never assigned again, so they show what happened before the first import.
 *
 * @param numbers one for each of {@code columns}; their positions if the source has no numbers
 */
record ColumnSlots(List<Column> columns, List<Integer> numbers, int lastNumber) {
  static ColumnSlots read(SourceTable stored, SourceState state) {
    List<Column> columns = stored.columns();
    for (TableOid id : requireNonNull(state.schema()).tableOids()) {
      if (id.name().equals(stored.name()) && id.columnNumbers().size() == columns.size()) {
        return new ColumnSlots(columns, id.columnNumbers(), id.lastColumnNumber());
      }
    }
    return new ColumnSlots(columns, IntStream.rangeClosed(1, columns.size()).boxed().toList(), 0);
  }

  /** Requires that the table has the column {@code name}. */
  int getNumber(String name) {
    return numbers.get(columns.stream().map(Column::name).toList().indexOf(name));
  }

  Optional<Column> findColumn(int number) {
    int index = numbers.indexOf(number);
    return index < 0 ? Optional.empty() : Optional.of(columns.get(index));
  }

  boolean isDropped(int number) {
    return number <= lastNumber && !numbers.contains(number);
  }
}
