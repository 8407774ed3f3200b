package io.crosswind.server.catalog;

import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the type that holds every value of two partitions' columns, and the SQL that yields it. */
record TypeWidening(TypeMerger types) {
  /** Modifiers that limit what is stored, and change neither a value's text nor its comparisons. */
  private static final Pattern LIMIT_MODIFIER_PATTERN =
      Pattern.compile(
          "(?<=^(?:character varying|bit varying|numeric|timestamp|time|interval))\\([-\\d,]+\\)");

  private static final List<String> INTEGERS = List.of("smallint", "integer", "bigint");

  /** Each type converts without loss to those after it. */
  private static final List<List<String>> CHAINS =
      List.of(
          List.of("smallint", "integer", "bigint", "numeric"),
          List.of("real", "double precision"),
          List.of("character varying", "text"),
          List.of("money", "numeric"));

  Optional<ValueType> findCommonType(ValueType first, ValueType second) {
    if (!Objects.equals(first.collation(), second.collation())) {
      return Optional.empty();
    }
    return findCommonName(first.name(), second.name())
        .map(name -> new ValueType(name, first.collation()));
  }

  boolean isInteger(ValueType type) {
    return INTEGERS.contains(reduceType(type.name()));
  }

  /** Returns {@code sql}, which has {@code type} at {@code source}, as a value of {@code wider}. */
  String formatCast(String sql, ValueType type, ValueType wider, String source) {
    if (type.name().equals(wider.name())
        || (removeLimit(type.name()).equals(wider.name()) && !type.name().startsWith("bit("))) {
      return sql;
    }
    if (types.findType(wider.name()).isEmpty()) {
      return sql + "::" + wider.name();
    }
    // An enum that the source lacks is never named there, and the stored labels are valid in it.
    String text = reduceType(type.name()).equals(wider.name()) ? "" : "::text";
    return types
        .findSourceName(wider.name(), source)
        .map(name -> sql + text + "::" + name)
        .orElse(sql);
  }

  /** A type that the source lacks is never named there, so text stands in for it. */
  String formatNull(ValueType type, String source) {
    String name =
        types.findType(type.name()).isEmpty()
            ? type.name()
            : types
                .findSourceName(type.name(), source)
                .orElse("text" + TypeMerger.getSuffix(type.name()));
    String collation = type.collation();
    // A cast to a domain would check NOT NULL. NULL compares alike under a collation that the
    // source may lack.
    boolean isDomain = !types.getBaseType(type.name()).equals(type.name()) && !name.endsWith("[]");
    return (isDomain ? "(NULL::%s[])[1]".formatted(name) : "NULL::" + name)
        + (collation == null || !collation.startsWith("pg_catalog.")
            ? ""
            : " COLLATE " + collation);
  }

  private Optional<String> findCommonName(String first, String second) {
    if (first.equals(second)) {
      return Optional.of(first);
    }
    String left = reduceType(first);
    String right = reduceType(second);
    String suffix = TypeMerger.getSuffix(left);
    if (!suffix.equals(TypeMerger.getSuffix(right))) {
      return Optional.empty();
    }
    List<String> pair = Stream.of(left, right).map(TypeMerger::removeSuffix).toList();
    if (left.equals(right)) {
      return Optional.of(left);
    }
    for (List<String> chain : CHAINS) {
      if (chain.containsAll(pair)) {
        return Optional.of(Collections.max(pair, Comparator.comparingInt(chain::indexOf)) + suffix);
      }
    }
    List<String> leftLabels = types.findType(left).map(UserType::labels).orElse(List.of());
    List<String> rightLabels = types.findType(right).map(UserType::labels).orElse(List.of());
    if (leftLabels.isEmpty() || rightLabels.isEmpty()) {
      return Optional.empty();
    }
    return TypeMerger.isSubsequence(rightLabels, leftLabels)
        ? Optional.of(left)
        : Optional.of(right).filter(_ -> TypeMerger.isSubsequence(leftLabels, rightLabels));
  }

  /** Returns the type without domains and limits. */
  private String reduceType(String name) {
    return removeLimit(types.getBaseType(name));
  }

  private static String removeLimit(String name) {
    return LIMIT_MODIFIER_PATTERN
        .matcher(name)
        .replaceFirst("")
        .replaceFirst("^character\\(\\d+\\)", "bpchar")
        .replaceFirst("^bit\\(\\d+\\)", "bit varying");
  }
}
