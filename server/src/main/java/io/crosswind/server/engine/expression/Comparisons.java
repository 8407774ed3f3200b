package io.crosswind.server.engine.expression;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.key.KeyTable;
import io.crosswind.server.engine.key.Keys;
import io.crosswind.server.value.DateTimes;
import io.crosswind.server.value.Decimals;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Comparisons of two vectors, and of a vector with a list of constants. */
final class Comparisons {
  private static final int LESS = 1;
  private static final int EQUAL = 2;
  private static final int GREATER = 4;

  private Comparisons() {}

  static BinaryOperator<ColumnVector> createComparison(Scalar.Comparison comparison) {
    VectorType leftType = VectorType.of(comparison.left().type());
    VectorType rightType = VectorType.of(comparison.right().type());
    int acceptedOrders =
        switch (comparison.comparator()) {
          case EQUAL, NOT_DISTINCT -> EQUAL;
          case NOT_EQUAL -> LESS | GREATER;
          case LESS -> LESS;
          case LESS_OR_EQUAL -> LESS | EQUAL;
          case GREATER -> GREATER;
          case GREATER_OR_EQUAL -> GREATER | EQUAL;
        };
    boolean isNullSafe = comparison.comparator() == Scalar.Comparator.NOT_DISTINCT;
    return (left, right) -> {
      long[] results =
          computeOrders(
              convertOperand(left, leftType, rightType),
              leftType,
              convertOperand(right, rightType, leftType),
              rightType);
      for (int row = 0; row < results.length; row++) {
        results[row] = (acceptedOrders >> (results[row] + 1)) & 1;
      }
      BitSet nulls = Words.uniteNulls(left, right);
      for (int row = nulls.nextSetBit(0); row >= 0; row = nulls.nextSetBit(row + 1)) {
        results[row] = isNullSafe && left.isNull(row) && right.isNull(row) ? 1 : 0;
      }
      return new LongVector(VectorType.BOOLEAN, results, isNullSafe ? new BitSet() : nulls);
    };
  }

  /** Returns {@code = ANY} of {@code elements} or, if {@code isNegated}, {@code <> ALL}. */
  static UnaryOperator<ColumnVector> createInList(
      List<@Nullable String> elements, VectorType type, boolean isNegated) {
    var table = new KeyTable();
    ColumnVector constants = Vectors.createFromText(type, elements.size(), elements::get);
    var _ = table.findIds(Keys.encodeValues(constants, type), true);
    boolean hasNull = !constants.getNulls().isEmpty();
    return operand -> {
      int[] ids = table.findIds(Keys.encodeValues(operand, type), false);
      var nulls = new BitSet();
      if (!elements.isEmpty()) {
        nulls.or(operand.getNulls());
      }
      for (int row = 0; hasNull && row < ids.length; row++) {
        if (ids[row] == KeyTable.ABSENT) {
          nulls.set(row);
        }
      }
      return Words.createWords(
          VectorType.BOOLEAN,
          ids.length,
          nulls,
          row -> (ids[row] == KeyTable.ABSENT) == isNegated ? 1 : 0);
    };
  }

  private static ColumnVector convertOperand(
      ColumnVector operand, VectorType type, VectorType otherType) {
    return type == VectorType.DATE && otherType != VectorType.DATE
        ? Words.mapWords(operand, type, otherType, DateTimes::convertForComparison)
        : Vectors.convert(operand, type);
  }

  /** Returns -1, 0 or 1 for each row. */
  private static long[] computeOrders(
      ColumnVector left, VectorType leftType, ColumnVector right, VectorType rightType) {
    long[] orders = new long[left.getRowCount()];
    if (left instanceof LongVector first
        && right instanceof LongVector second
        && !leftType.isFloat()) {
      long[] leftWords = first.getValues();
      long[] rightWords = second.getValues();
      boolean isDecimal = leftType == VectorType.DECIMAL;
      for (int row = 0; row < orders.length; row++) {
        orders[row] =
            isDecimal
                ? Decimals.compare(leftWords[row], rightWords[row])
                : Long.compare(leftWords[row], rightWords[row]);
      }
    } else if (leftType == VectorType.TEXT) {
      TextColumn first = left.toText();
      TextColumn second = right.toText();
      for (int row = 0; row < orders.length; row++) {
        orders[row] =
            Integer.signum(
                Arrays.compareUnsigned(
                    first.getBytes(),
                    first.getOffset(row),
                    first.getOffset(row + 1),
                    second.getBytes(),
                    second.getOffset(row),
                    second.getOffset(row + 1)));
      }
    } else {
      Keys first = Keys.encodeValues(left, leftType);
      Keys second = Keys.encodeValues(right, rightType);
      for (int row = 0; row < orders.length; row++) {
        orders[row] = first.compareRows(row, second, row);
      }
    }
    return orders;
  }
}
