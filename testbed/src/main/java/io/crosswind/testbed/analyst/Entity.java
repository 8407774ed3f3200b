package io.crosswind.testbed.analyst;

import com.google.common.base.Splitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table of an {@link AnalystSchema}.
 *
 * @param referencedEntity the master data that each row references, with Zipf frequencies
 * @param selfReferenceColumn the column that holds the key of another row of this table
 * @param arrayColumn the column that holds an array of keys of the schema's root event
 */
record Entity(
    String name,
    Columns columns,
    Location location,
    Cardinality cardinality,
    @Nullable Entity referencedEntity,
    @Nullable String selfReferenceColumn,
    @Nullable String arrayColumn) {

  /** The names of the columns that every table has; {@code label} is unique text. */
  record Columns(String key, String label, String category, String amount, String time) {}

  /** Where a table is stored. Tables with the same location share their sources. */
  enum Location {
    FIRST_REGION,
    SECOND_REGION,
    THIRD_REGION,
    FOURTH_REGION,
    FIFTH_REGION,
    FIRST_PARTITIONING,
    SECOND_PARTITIONING;

    boolean isPartitioned() {
      return this == FIRST_PARTITIONING || this == SECOND_PARTITIONING;
    }
  }

  /** How many rows a table has. */
  sealed interface Cardinality {}

  /** Master data of the same size at every scale. */
  record Fixed(int rowCount) implements Cardinality {}

  /** Master data that grows by one block of rows for each tenth of a scale unit. */
  record Scaled(int blockRowCount) implements Cardinality {}

  /** The event that all others descend from. It occurs at a constant rate. */
  record RootEvent() implements Cardinality {}

  /** An event with {@code slotCount} candidates per parent, each present with that probability. */
  record ChildEvent(Entity parent, int slotCount, double slotProbability) implements Cardinality {}

  /** {@code columnNames} lists the components of {@link Columns}, separated by spaces. */
  static Entity create(String name, String columnNames, Location location, Cardinality size) {
    List<String> names = Splitter.on(' ').splitToList(columnNames);
    var columns = new Columns(names.get(0), names.get(1), names.get(2), names.get(3), names.get(4));
    return new Entity(name, columns, location, size, null, null, null);
  }

  Entity withReference(Entity value) {
    return new Entity(
        name, columns, location, cardinality, value, selfReferenceColumn, arrayColumn);
  }

  Entity withSelfReference(String value) {
    return new Entity(name, columns, location, cardinality, referencedEntity, value, arrayColumn);
  }

  Entity withArray(String value) {
    return new Entity(
        name, columns, location, cardinality, referencedEntity, selfReferenceColumn, value);
  }

  boolean isEvent() {
    return cardinality instanceof RootEvent || cardinality instanceof ChildEvent;
  }

  @Nullable Entity findParent() {
    return cardinality instanceof ChildEvent child ? child.parent() : null;
  }

  /** Returns whether a row has an index on its label. Detail rows have none. */
  boolean hasLabelIndex() {
    return !(cardinality instanceof ChildEvent child) || child.slotCount() <= 2;
  }
}
