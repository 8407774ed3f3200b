package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Types;
import java.util.List;
import java.util.Optional;

/** Rewrites the templates for row comparisons and boolean tests into plain expressions. */
final class Templates {
  private Templates() {}

  static Optional<Scalar> findExpansion(Template template) {
    List<Scalar> operands = template.operands();
    String text = String.join("?", template.texts());
    if (operands.size() == 1
        && operands.getFirst().type().equals(Types.BOOLEAN)
        && text.matches("\\(\\? IS (NOT )?(TRUE|FALSE)\\)")) {
      Scalar test =
          new Coalesce(
              List.of(
                  text.contains("TRUE") ? operands.getFirst() : new Not(operands.getFirst()),
                  Constant.FALSE),
              Types.BOOLEAN);
      return Optional.of(text.contains("NOT") ? new Not(test) : test);
    }
    String row = "ROW(?" + ", ?".repeat(Math.max(0, operands.size() / 2 - 1)) + ")";
    return List.of(
            Comparator.LESS,
            Comparator.LESS_OR_EQUAL,
            Comparator.GREATER,
            Comparator.GREATER_OR_EQUAL)
        .stream()
        .filter(comparator ->
            text.equals("(" + row + " " + comparator.getSymbol() + " " + row + ")")
                && template.routines().stream().allMatch(routine -> routine.schema() == null))
        .findFirst()
        .map(comparator -> expandRowComparison(comparator, operands));
  }

  /** The first pair of unequal fields decides. */
  private static Scalar expandRowComparison(Comparator comparator, List<Scalar> operands) {
    int fieldCount = operands.size() / 2;
    Comparator strict =
        comparator.getSymbol().startsWith("<") ? Comparator.LESS : Comparator.GREATER;
    Scalar expansion = new Comparison(comparator, operands.get(fieldCount - 1), operands.getLast());
    for (int index = fieldCount - 2; index >= 0; index--) {
      Scalar left = operands.get(index);
      Scalar right = operands.get(fieldCount + index);
      expansion =
          new Or(
              List.of(
                  new Comparison(strict, left, right),
                  new And(List.of(new Comparison(Comparator.EQUAL, left, right), expansion))));
    }
    return expansion;
  }
}
