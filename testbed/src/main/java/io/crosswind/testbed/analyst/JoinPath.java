package io.crosswind.testbed.analyst;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Distinct tables, each joined to the one before it. Their aliases are {@code a}, {@code b} and so
 * on.
 *
 * @param joinColumns element {@code i - 1} is the column that tables {@code i - 1} and {@code i}
 *     share
 */
record JoinPath(List<Entity> entities, List<String> joinColumns) {
  private static final int MIN_LOCATION_COUNT = 3;
  private static final int MAX_TABLE_COUNT = 5;

  /** Returns every path that starts at a table that grows, and visits at least three locations. */
  static List<JoinPath> listPaths(AnalystSchema schema) {
    return schema.entities.stream()
        .filter(entity -> !(entity.cardinality() instanceof Entity.Fixed))
        .flatMap(entity -> new JoinPath(List.of(entity), List.of()).streamExtensions(schema))
        .filter(path ->
            path.entities.stream().map(Entity::location).distinct().count() >= MIN_LOCATION_COUNT)
        .toList();
  }

  private Stream<JoinPath> streamExtensions(AnalystSchema schema) {
    if (entities.size() == MAX_TABLE_COUNT) {
      return Stream.of(this);
    }
    return Stream.concat(
        Stream.of(this),
        schema.entities.stream()
            .filter(next -> !entities.contains(next))
            .flatMap(next -> findJoinColumn(next).map(column -> append(next, column)).stream())
            .flatMap(path -> path.streamExtensions(schema)));
  }

  /** Only the first table may be master data that is joined to the rows that reference it. */
  private Optional<String> findJoinColumn(Entity next) {
    Entity last = entities.getLast();
    Entity parent = last.findParent();
    if (next.equals(parent) || next.equals(last.referencedEntity())) {
      return Optional.of(next.columns().key());
    }
    if (last.equals(next.findParent())
        || (entities.size() == 1 && last.equals(next.referencedEntity()))) {
      return Optional.of(last.columns().key());
    }
    return parent != null && parent.equals(next.findParent())
        ? Optional.of(parent.columns().key())
        : Optional.empty();
  }

  private JoinPath append(Entity entity, String joinColumn) {
    var newEntities = new ArrayList<>(entities);
    var newColumns = new ArrayList<>(joinColumns);
    newEntities.add(entity);
    newColumns.add(joinColumn);
    return new JoinPath(List.copyOf(newEntities), List.copyOf(newColumns));
  }

  int getLastIndex() {
    return entities.size() - 1;
  }

  Entity getEntity(int index) {
    return entities.get(index);
  }

  /** Returns the column that joins table {@code index} to the table before it. */
  String getJoinColumn(int index) {
    return joinColumns.get(index - 1);
  }

  static String getAlias(int index) {
    return Character.toString('a' + index);
  }

  String formatTable(int index) {
    return getEntity(index).name() + " " + getAlias(index);
  }

  String formatKey(int index) {
    return getAlias(index) + "." + getEntity(index).columns().key();
  }

  String formatCategory(int index) {
    return getAlias(index) + "." + getEntity(index).columns().category();
  }

  String formatAmount(int index) {
    return getAlias(index) + "." + getEntity(index).columns().amount();
  }

  String formatTime(int index) {
    return getAlias(index) + "." + getEntity(index).columns().time();
  }

  /** Returns the side of table {@code index} in its join with the table before it. */
  String formatInnerColumn(int index) {
    return getAlias(index) + "." + getJoinColumn(index);
  }

  /** Returns the other side of that join. */
  String formatOuterColumn(int index) {
    return getAlias(index - 1) + "." + getJoinColumn(index);
  }

  String formatCondition(int index) {
    return formatInnerColumn(index) + " = " + formatOuterColumn(index);
  }

  /** Returns the clauses that join the tables from {@code firstIndex} on, with a leading space. */
  String formatJoins(String joinType, int firstIndex) {
    return IntStream.range(firstIndex, entities.size())
        .mapToObj(
            index -> " %s %s ON %s".formatted(joinType, formatTable(index), formatCondition(index)))
        .collect(joining());
  }

  /** Returns the inner join of the tables from {@code firstIndex} on. */
  String formatSuffix(int firstIndex) {
    return formatTable(firstIndex) + formatJoins("JOIN", firstIndex + 1);
  }
}
