package io.crosswind.planner.plan;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Rewrites the syntax that the algebra keeps as templates into scalars that Java evaluates. */
public final class JavaTemplates {
  private JavaTemplates() {}

  /** Returns an equivalent scalar, in which an operand may occur twice. */
  public static Optional<Scalar> lowerTemplate(Scalar.Template template) {
    // Nested templates would double their operands at each level.
    if (template.operands().isEmpty()
        || template.operands().stream()
            .anyMatch(operand -> Scalars.contains(operand, Scalar.Template.class::isInstance))) {
      return Optional.empty();
    }
    Scalar first = template.operands().getFirst();
    Scalar last = template.operands().getLast();
    return Optional.ofNullable(
        switch (String.join("?", template.texts())) {
          case "NULLIF(?, ?)" ->
              choose(
                  new Scalar.Comparison(Scalar.Comparator.EQUAL, first, last),
                  new Scalar.Constant(null, template.type()),
                  first,
                  template);
          case "GREATEST(?, ?)" -> chooseExtreme(Scalar.Comparator.GREATER_OR_EQUAL, template);
          case "LEAST(?, ?)" -> chooseExtreme(Scalar.Comparator.LESS_OR_EQUAL, template);
          case "(? IS TRUE)" -> testTruth(first, Scalar.Constant.TRUE);
          case "(? IS FALSE)" -> testTruth(first, Scalar.Constant.FALSE);
          case "(? IS NOT TRUE)" -> new Scalar.Not(testTruth(first, Scalar.Constant.TRUE));
          case "(? IS NOT FALSE)" -> new Scalar.Not(testTruth(first, Scalar.Constant.FALSE));
          default -> null;
        });
  }

  /**
   * Returns {@code x = ANY (ARRAY[a, b])} as {@code x = a OR x = b}, unless the array is constant.
   */
  public static Optional<Scalar> lowerMembershipTest(Scalar.ArrayComparison comparison) {
    if (comparison.comparator() != Scalar.Comparator.EQUAL
        || !comparison.isAny()
        || !(comparison.array() instanceof Scalar.ArrayConstructor(var elements, var type))
        || Scalars.listVariables(comparison.array()).isEmpty()
        || elements.size() > JoinKeys.MAX_ALTERNATIVE_COUNT
        // Nested tests would multiply their operand at each level.
        || Scalars.contains(comparison.left(), Scalar.ArrayComparison.class::isInstance)
        || elements.stream()
            .anyMatch(each ->
                Types.isArray(each.type())
                    || !Objects.equals(each.type().collation(), type.collation())
                    || Scalars.needsGuard(each))) {
      return Optional.empty();
    }
    return Optional.of(
        Scalars.disjoin(
            elements.stream()
                .map(
                    each -> new Scalar.Comparison(Scalar.Comparator.EQUAL, comparison.left(), each))
                .toList()));
  }

  /** Ignores a NULL operand, and keeps the first of two equal ones. */
  private static Scalar chooseExtreme(Scalar.Comparator comparator, Scalar.Template template) {
    Scalar first = template.operands().getFirst();
    Scalar last = template.operands().getLast();
    return choose(
        new Scalar.Or(
            List.of(
                new Scalar.Comparison(comparator, first, last), new Scalar.NullTest(last, true))),
        first,
        last,
        template);
  }

  private static Scalar choose(
      Scalar condition, Scalar result, Scalar otherResult, Scalar.Template template) {
    return new Scalar.Case(List.of(condition), List.of(result, otherResult), template.type());
  }

  private static Scalar testTruth(Scalar operand, Scalar.Constant value) {
    return new Scalar.Comparison(Scalar.Comparator.NOT_DISTINCT, operand, value);
  }
}
