package io.crosswind.planner.algebra;

import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Template;
import java.util.List;
import java.util.OptionalInt;

/** The expressions over an {@link InputArray} other than a comparison with its elements. */
public final class InputArrays {
  private static final List<String> NULL_SEARCH_TEXTS =
      List.of("(pg_catalog.array_position(", ", NULL) IS NOT NULL)");

  private InputArrays() {}

  /** Returns whether {@code array} has a NULL element. */
  public static Template createNullSearch(InputArray array) {
    return new Template(NULL_SEARCH_TEXTS, List.of(array), List.of(), Types.BOOLEAN);
  }

  public static boolean isNullSearch(Scalar scalar) {
    return scalar instanceof Template template && template.texts().equals(NULL_SEARCH_TEXTS);
  }

  /** Returns the element at the 1-based {@code subscript}, which is NULL past the array's end. */
  public static Template createElement(InputArray array, int subscript) {
    return new Template(
        List.of("(", ")[" + subscript + "]"),
        List.of(array),
        List.of(),
        Types.getElementType(array.type()));
  }

  /** Returns the subscript if {@code scalar} is a result of {@link #createElement}. */
  public static OptionalInt findSubscript(Scalar scalar) {
    return scalar instanceof Template(var texts, var operands, _, _)
            && operands.size() == 1
            && operands.getFirst() instanceof InputArray
            && texts.getLast().matches("\\)\\[\\d+]")
        ? OptionalInt.of(Integer.parseInt(texts.getLast().replaceAll("\\D", "")))
        : OptionalInt.empty();
  }
}
