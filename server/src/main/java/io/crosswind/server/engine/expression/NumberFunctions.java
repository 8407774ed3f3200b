package io.crosswind.server.engine.expression;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Floats;
import io.crosswind.server.value.Numerics;
import io.crosswind.server.value.ValueErrors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Arithmetic and rounding of integers, decimals and floats. */
final class NumberFunctions {
  private NumberFunctions() {}

  static BinaryOperator<ColumnVector> createArithmetic(JavaFunction function, Scalar.Call call) {
    VectorType resultType = VectorType.of(call.type());
    if (resultType == VectorType.DECIMAL) {
      return switch (function) {
        case ADD -> combineDecimals(Decimals::add, Numerics::add);
        case SUBTRACT -> combineDecimals(Decimals::subtract, Numerics::subtract);
        case MULTIPLY -> combineDecimals(Decimals::multiply, Numerics::multiply);
        case DIVIDE -> combineDecimals((_, _) -> Decimals.NOT_PACKED, Numerics::divide);
        default -> combineDecimals((_, _) -> Decimals.NOT_PACKED, Numerics::computeRemainder);
      };
    }
    if (resultType == VectorType.INTEGER) {
      return createIntegerArithmetic(function, IntegerType.of(call.type()));
    }
    DoubleBinaryOperator operator =
        switch (function) {
          case ADD -> Floats::add;
          case SUBTRACT -> (left, right) -> Floats.add(left, -right);
          case MULTIPLY -> Floats::multiply;
          default -> Floats::divide;
        };
    return combineWords(
        call,
        (left, right) ->
            Words.toFloatWord(
                operator.applyAsDouble(
                    Double.longBitsToDouble(left), Double.longBitsToDouble(right)),
                resultType));
  }

  /** Returns {@code NEGATE}, {@code ABS} or a rounding, whose scale is a constant. */
  static UnaryOperator<ColumnVector> createUnaryFunction(JavaFunction function, Scalar.Call call) {
    VectorType type = VectorType.of(call.type());
    if (type == VectorType.INTEGER) {
      IntegerType width = IntegerType.of(call.type());
      LongUnaryOperator operator =
          function == JavaFunction.ABS ? Math::absExact : Math::negateExact;
      return operand ->
          reportOverflow(
              width,
              () ->
                  Words.mapWords(
                      operand, type, type, value -> width.checkRange(operator.applyAsLong(value))));
    }
    if (type.isFloat()) {
      DoubleUnaryOperator operator =
          switch (function) {
            case NEGATE -> value -> -value;
            case ABS -> Math::abs;
            case ROUND -> Math::rint;
            case FLOOR -> Math::floor;
            case CEILING -> Math::ceil;
            default -> value -> value >= 0 ? Math.floor(value) : Math.ceil(value);
          };
      return operand -> Words.mapFloats(operand, type, type, operator);
    }
    int scale =
        call.arguments().size() == 1
            ? 0
            : Integer.parseInt(JavaFunction.getConstantText(call.arguments().getLast()));
    return switch (function) {
      case NEGATE -> operand -> Words.mapDecimals(operand, Decimals::negate, Numerics::negate);
      case ABS ->
          operand ->
              Words.mapDecimals(
                  operand,
                  word -> word < 0 ? Decimals.negate(word) : word,
                  value ->
                      Numerics.compare(value, BigDecimal.ZERO) < 0
                          ? Numerics.negate(value)
                          : value);
      case ROUND ->
          operand ->
              Words.mapDecimals(
                  operand,
                  word -> Decimals.round(word, scale),
                  value -> Numerics.round(value, scale, RoundingMode.HALF_UP));
      default -> {
        RoundingMode mode =
            function == JavaFunction.FLOOR
                ? RoundingMode.FLOOR
                : function == JavaFunction.CEILING ? RoundingMode.CEILING : RoundingMode.DOWN;
        yield operand ->
            Words.mapDecimals(
                operand, _ -> Decimals.NOT_PACKED, value -> Numerics.round(value, scale, mode));
      }
    };
  }

  /** The operands and the result of {@code call} must always fit into words. */
  static BinaryOperator<ColumnVector> combineWords(Scalar.Call call, LongBinaryOperator operator) {
    return combineWords(
        VectorType.of(call.arguments().getFirst().type()),
        VectorType.of(call.arguments().getLast().type()),
        VectorType.of(call.type()),
        operator);
  }

  private static BinaryOperator<ColumnVector> combineWords(
      VectorType leftType,
      VectorType rightType,
      VectorType resultType,
      LongBinaryOperator operator) {
    return (left, right) -> {
      long[] leftWords = Words.readWords(left, leftType);
      long[] rightWords = Words.readWords(right, rightType);
      return Words.createWords(
          resultType,
          leftWords.length,
          Words.uniteNulls(left, right),
          row -> operator.applyAsLong(leftWords[row], rightWords[row]));
    };
  }

  private static BinaryOperator<ColumnVector> createIntegerArithmetic(
      JavaFunction function, IntegerType width) {
    LongBinaryOperator operator =
        switch (function) {
          case ADD -> (left, right) -> width.checkRange(Math.addExact(left, right));
          case SUBTRACT -> (left, right) -> width.checkRange(Math.subtractExact(left, right));
          case MULTIPLY -> (left, right) -> width.checkRange(Math.multiplyExact(left, right));
          case DIVIDE ->
              (left, right) -> width.checkRange(Math.divideExact(left, checkDivisor(right)));
          default -> (left, right) -> left % checkDivisor(right);
        };
    BinaryOperator<ColumnVector> combiner =
        combineWords(VectorType.INTEGER, VectorType.INTEGER, VectorType.INTEGER, operator);
    return (left, right) -> reportOverflow(width, () -> combiner.apply(left, right));
  }

  private static BinaryOperator<ColumnVector> combineDecimals(
      LongBinaryOperator packed, BinaryOperator<Number> exact) {
    return (leftOperand, rightOperand) -> {
      ColumnVector left = Vectors.convert(leftOperand, VectorType.DECIMAL);
      ColumnVector right = Vectors.convert(rightOperand, VectorType.DECIMAL);
      return Words.createDecimals(
          left.getRowCount(),
          Words.uniteNulls(left, right),
          left instanceof LongVector first && right instanceof LongVector second
              ? row -> packed.applyAsLong(first.getValues()[row], second.getValues()[row])
              : _ -> Decimals.NOT_PACKED,
          row -> exact.apply(Words.readNumeric(left, row), Words.readNumeric(right, row)));
    };
  }

  private static ColumnVector reportOverflow(
      IntegerType width, Supplier<ColumnVector> computation) {
    try {
      return computation.get();
    } catch (ArithmeticException _) {
      throw width.createRangeError();
    }
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw ValueErrors.createDivisionByZero();
    }
    return divisor;
  }
}
