package io.crosswind.server.operator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Scalar;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.DecimalText;
import io.crosswind.server.batch.TextColumn;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link Scalar} for each row of a batch. Not thread-safe. */
final class ScalarEvaluator {
  private static final int MAX_SMALL_SCALE = 18;

  /** The limits of PostgreSQL's {@code numeric}. */
  private static final int MAX_SCALE = 16_383;

  private static final int MAX_INTEGER_DIGIT_COUNT = 131_072;
  private static final int DATE_LENGTH = 10;

  private final Scalar scalar;
  private final DecimalText text = new DecimalText();
  private final byte[] date = "0000-01-01".getBytes(StandardCharsets.US_ASCII);

  /** Values that fit a {@code long}. A negative scale marks a row that needs the general path. */
  private record SmallNumbers(long[] unscaledValues, int[] scales) {
    SmallNumbers(int rowCount) {
      this(new long[rowCount], new int[rowCount]);
    }
  }

  ScalarEvaluator(Scalar scalar) {
    this.scalar = scalar;
  }

  TextColumn evaluateBatch(Batch batch) {
    if (scalar instanceof Scalar.Column(int index)) {
      return batch.columns().get(index);
    }
    List<Batch> results = new ArrayList<>();
    BatchBuilder output = BatchBuilder.createUnlimited(1, results::add);
    if (scalar instanceof Scalar.PeriodStart(int columnIndex, boolean keepsMonth)) {
      for (int row = 0; row < batch.rowCount(); row++) {
        writePeriodStart(batch.columns().get(columnIndex), row, keepsMonth, output);
        output.finishRow();
      }
    } else {
      SmallNumbers numbers = evaluateSmall(scalar, batch);
      for (int row = 0; row < batch.rowCount(); row++) {
        if (numbers.scales()[row] >= 0) {
          text.writeValue(numbers.unscaledValues()[row], numbers.scales()[row], output, 0);
        } else {
          output.setString(0, evaluateGeneral(scalar, batch, row));
        }
        output.finishRow();
      }
    }
    output.flush();
    return results.getFirst().columns().getFirst();
  }

  /** Keeps NULL, the infinities, and the years before 1 and after 9999 as they are. */
  private void writePeriodStart(
      TextColumn column, int row, boolean keepsMonth, BatchBuilder output) {
    byte[] bytes = column.getBytes();
    int start = column.getOffset(row);
    int length = column.getLength(row);
    if (length >= DATE_LENGTH && bytes[start + 4] == '-' && bytes[start + length - 1] != 'C') {
      System.arraycopy(bytes, start, date, 0, keepsMonth ? "0000-01".length() : "0000".length());
      output.setValue(0, date, 0, DATE_LENGTH);
    } else {
      output.copyValue(0, column, row);
    }
  }

  private SmallNumbers evaluateSmall(Scalar node, Batch batch) {
    if (node instanceof Scalar.Arithmetic(String symbol, Scalar left, Scalar right)) {
      SmallNumbers numbers = evaluateSmall(left, batch);
      combineSmall(symbol.charAt(0), numbers, evaluateSmall(right, batch));
      return numbers;
    }
    var numbers = new SmallNumbers(batch.rowCount());
    if (node instanceof Scalar.Decimal(String decimal)) {
      var value = new BigDecimal(decimal);
      boolean isSmall = value.precision() <= MAX_SMALL_SCALE && value.scale() <= MAX_SMALL_SCALE;
      Arrays.fill(numbers.unscaledValues(), value.unscaledValue().longValue());
      Arrays.fill(numbers.scales(), isSmall ? value.scale() : -1);
      return numbers;
    }
    TextColumn column = batch.columns().get(((Scalar.Column) node).index());
    for (int row = 0; row < batch.rowCount(); row++) {
      numbers.scales()[row] = text.parseValue(column, row) ? text.getScale() : -1;
      numbers.unscaledValues()[row] = text.getUnscaledValue();
    }
    return numbers;
  }

  /** Replaces {@code left} with the result. */
  private static void combineSmall(char symbol, SmallNumbers left, SmallNumbers right) {
    long[] values = left.unscaledValues();
    int[] scales = left.scales();
    for (int row = 0; row < values.length; row++) {
      int leftScale = scales[row];
      int rightScale = right.scales()[row];
      int scale = symbol == '*' ? leftScale + rightScale : Math.max(leftScale, rightScale);
      scales[row] = -1;
      if (leftScale < 0 || rightScale < 0 || scale > MAX_SMALL_SCALE) {
        continue;
      }
      try {
        if (symbol == '*') {
          values[row] = Math.multiplyExact(values[row], right.unscaledValues()[row]);
        } else {
          long first = DecimalText.addDigits(values[row], scale - leftScale);
          long second = DecimalText.addDigits(right.unscaledValues()[row], scale - rightScale);
          values[row] =
              symbol == '+' ? Math.addExact(first, second) : Math.subtractExact(first, second);
        }
        scales[row] = scale;
      } catch (ArithmeticException _) {
        // The row keeps its negative scale.
      }
    }
  }

  private static @Nullable String evaluateGeneral(Scalar node, Batch batch, int row) {
    if (node instanceof Scalar.Arithmetic(String symbol, Scalar left, Scalar right)) {
      String first = evaluateGeneral(left, batch, row);
      String second = evaluateGeneral(right, batch, row);
      return first == null || second == null
          ? null
          : combineGeneral(symbol.charAt(0), first, second);
    }
    return node instanceof Scalar.Decimal(String decimal)
        ? decimal
        : batch.columns().get(((Scalar.Column) node).index()).getString(row);
  }

  private static String combineGeneral(char symbol, String first, String second) {
    if (!isFinite(first) || !isFinite(second)) {
      // NaN and the infinities follow IEEE 754, and only the sign of a finite operand matters.
      double left = isFinite(first) ? new BigDecimal(first).signum() : Double.parseDouble(first);
      double right =
          isFinite(second) ? new BigDecimal(second).signum() : Double.parseDouble(second);
      return Double.toString(
          symbol == '*' ? left * right : symbol == '+' ? left + right : left - right);
    }
    var left = new BigDecimal(first);
    var right = new BigDecimal(second);
    BigDecimal result =
        symbol == '*'
            ? left.multiply(right)
            : symbol == '+' ? left.add(right) : left.subtract(right);
    if (result.precision() - result.scale() > MAX_INTEGER_DIGIT_COUNT) {
      throw new QueryException("22003", "value overflows numeric format");
    }
    return result
        .setScale(Math.min(result.scale(), MAX_SCALE), RoundingMode.HALF_UP)
        .toPlainString();
  }

  private static boolean isFinite(String number) {
    return Character.isDigit(number.charAt(number.length() - 1));
  }
}
