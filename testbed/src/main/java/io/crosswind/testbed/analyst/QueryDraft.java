package io.crosswind.testbed.analyst;

import static java.util.stream.Collectors.joining;

import io.crosswind.testbed.analyst.RowModel.Row;
import io.crosswind.testbed.workload.Distributions;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The random choices of one query. Methods named {@code choose} decide its shape, and methods named
 * {@code draw} its literals, from separate generators, so that a shape can recur with new literals.
 */
record QueryDraft(
    RowModel model,
    List<JoinPath> paths,
    QueryClass queryClass,
    RandomGenerator shapeRandom,
    RandomGenerator literalRandom) {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  <T> T chooseElement(List<T> options) {
    return options.get(shapeRandom.nextInt(options.size()));
  }

  String chooseText(String... options) {
    return chooseElement(List.of(options));
  }

  boolean chooseBoolean(double probability) {
    return Distributions.drawBoolean(shapeRandom, probability);
  }

  int chooseIndex(int firstIndex, int lastIndex) {
    return shapeRandom.nextInt(firstIndex, lastIndex + 1);
  }

  JoinPath choosePath() {
    return choosePath(_ -> true);
  }

  /** Only a lookup starts at master data. Every eligible first table is equally likely. */
  JoinPath choosePath(Predicate<JoinPath> filter) {
    List<JoinPath> eligible =
        paths.stream()
            .filter(path -> queryClass == QueryClass.LOOKUP || path.getEntity(0).isEvent())
            .filter(filter)
            .toList();
    Entity first =
        chooseElement(eligible.stream().map(path -> path.getEntity(0)).distinct().toList());
    return chooseElement(
        eligible.stream().filter(path -> path.getEntity(0).equals(first)).toList());
  }

  JoinPath chooseEventPath() {
    return choosePath(path -> path.getEntity(0).isEvent());
  }

  JoinPath choosePathFrom(Entity first) {
    return choosePath(path -> path.getEntity(0).equals(first));
  }

  Row drawRow(Entity entity) {
    return model.drawRow(entity, literalRandom);
  }

  String drawKey(Entity entity) {
    return formatKeyLiteral(entity, drawRow(entity).ordinal());
  }

  /** Returns a pasted list: up to 60 keys of events, or up to 6 of master data. */
  List<String> drawKeys(Entity entity) {
    return Stream.generate(() -> model.formatKey(entity, drawRow(entity).ordinal()))
        .limit(literalRandom.nextInt(3, entity.isEvent() ? 61 : 7))
        .toList();
  }

  /** Returns {@link #drawKeys} as literals, each between {@code prefix} and {@code suffix}. */
  String drawKeyLiterals(Entity entity, String prefix, String suffix) {
    return drawKeys(entity).stream()
        .map(key -> prefix + model.schema().keyType.formatLiteral(key) + suffix)
        .collect(joining(", "));
  }

  String drawCategory() {
    return "'" + Distributions.drawSkewed(literalRandom, RowModel.CATEGORIES) + "'";
  }

  int drawAmount() {
    return literalRandom.nextInt(50, 900);
  }

  String formatKeyLiteral(Entity entity, long ordinal) {
    return model.schema().keyType.formatLiteral(model.formatKey(entity, ordinal));
  }

  static String formatTimestamp(LocalDateTime time) {
    return "timestamp '" + TIMESTAMP_FORMAT.format(time) + "'";
  }
}
