package io.crosswind.planner.cardinality;

import com.google.common.primitives.Ints;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cost.WorkFormulas;
import java.util.OptionalDouble;
import java.util.Set;

/** Recognizes the expressions whose values are short however long their operands are. */
public final class NarrowValues {
  /** From this text width on, a column is worth reducing or reading late. */
  public static final double MIN_WIDE_BYTE_COUNT = 200;

  private static final Set<String> PREFIX_FUNCTIONS = Set.of("left", "right");
  private static final Set<String> SUBSTRING_FUNCTIONS = Set.of("substr", "substring");

  /** They return a hash, or one field of a document. */
  private static final Set<String> SHORT_FUNCTIONS =
      Set.of(
          "md5",
          "sha256",
          "->>",
          "#>>",
          "->",
          "#>",
          "jsonb_typeof",
          "jsonb_extract_path_text",
          "split_part");

  private static final double SHORT_BYTE_COUNT = 32;

  private NarrowValues() {}

  /** Returns the text width of {@code scalar} if it does not depend on that of its operands. */
  public static OptionalDouble estimateWidth(Scalar scalar) {
    if (scalar instanceof Comparison || scalar instanceof NullTest) {
      return OptionalDouble.of(1);
    }
    if (!(scalar instanceof Call(var routine, var arguments, var type))) {
      return OptionalDouble.empty();
    }
    if (Types.isOrderedScalar(type) && !Types.mayHoldText(type) && !type.name().equals("bytea")) {
      return OptionalDouble.of(WorkFormulas.estimateTextWidth(type, null));
    }
    if (SHORT_FUNCTIONS.contains(routine.name())) {
      return OptionalDouble.of(SHORT_BYTE_COUNT);
    }
    boolean endsWithLength =
        PREFIX_FUNCTIONS.contains(routine.name())
            || (SUBSTRING_FUNCTIONS.contains(routine.name()) && arguments.size() == 3);
    Integer length =
        endsWithLength && arguments.getLast() instanceof Constant(String text, _) && text != null
            ? Ints.tryParse(text)
            : null;
    return length != null && length >= 0 ? OptionalDouble.of(length) : OptionalDouble.empty();
  }
}
