package io.crosswind.planner.plan;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.schema.VectorType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the elements of arrays whose value is known before execution. */
public final class ConstantArrays {
  private static final int MAX_FLOAT_DIGIT_COUNT = 300;

  private ConstantArrays() {}

  /** Returns the text of each element, null for NULL, unless the array is NULL or not constant. */
  public static Optional<List<@Nullable String>> listElements(Scalar array) {
    if (array instanceof Scalar.Constant constant
        && constant.text() != null
        && constant.text().startsWith("{")) {
      return Optional.of(parseElements(constant.text()));
    }
    if (!(array instanceof Scalar.ArrayConstructor constructor)) {
      return Optional.empty();
    }
    List<@Nullable String> texts = new ArrayList<>();
    for (Scalar element : constructor.elements()) {
      if (!(removeWidening(element) instanceof Scalar.Constant constant)) {
        return Optional.empty();
      }
      texts.add(constant.text());
    }
    return Optional.of(texts);
  }

  /**
   * Returns the operand of a cast to a number type that parses the operand's text to the cast's
   * result.
   */
  static Scalar removeWidening(Scalar scalar) {
    if (!(scalar instanceof Scalar.Call call) || call.routine().syntax() != Routine.Syntax.CAST) {
      return scalar;
    }
    Scalar operand = call.arguments().getFirst();
    boolean isInteger = VectorType.of(operand.type()) == VectorType.INTEGER;
    boolean isWidening =
        switch (call.type().name()) {
          case "bigint", "numeric" -> isInteger;
          // A longer decimal may be beyond the range of a float.
          case "double precision" ->
              isInteger
                  || (VectorType.of(operand.type()) == VectorType.DECIMAL
                      && operand instanceof Scalar.Constant(String text, _)
                      && text != null
                      && text.length() < MAX_FLOAT_DIGIT_COUNT);
          default -> false;
        };
    return isWidening ? operand : scalar;
  }

  /** Parses PostgreSQL's output of an array of any dimensions, whose delimiter is a comma. */
  private static List<@Nullable String> parseElements(String text) {
    List<@Nullable String> elements = new ArrayList<>();
    int index = 0;
    while (index < text.length()) {
      var element = new StringBuilder();
      if (text.charAt(index) == '"') {
        for (index++; text.charAt(index) != '"'; index++) {
          index += text.charAt(index) == '\\' ? 1 : 0;
          element.append(text.charAt(index));
        }
        elements.add(element.toString());
      } else {
        while ("{},".indexOf(text.charAt(index)) < 0) {
          element.append(text.charAt(index++));
        }
        if (!element.isEmpty()) {
          elements.add("NULL".contentEquals(element) ? null : element.toString());
        }
      }
      index++;
    }
    return elements;
  }
}
