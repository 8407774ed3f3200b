package io.crosswind.server.engine.expression;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The expressions that evaluate an operand for only some rows. */
final class Conditionals {
  private Conditionals() {}

  /** The values of a result, collected for disjoint sets of rows. */
  private static final class ResultParts {
    private final List<ColumnVector> parts = new ArrayList<>();
    private final int[] positions;
    private int valueCount;

    ResultParts(int rowCount) {
      positions = new int[rowCount];
    }

    /** {@code values} has one value for each of {@code rows}. It replaces earlier ones. */
    void setValues(int[] rows, ColumnVector values) {
      parts.add(values);
      for (int row : rows) {
        positions[row] = valueCount++;
      }
    }

    ColumnVector mergeParts() {
      return parts.size() == 1
          ? parts.getFirst()
          : Vectors.concatenate(parts).gather(positions, positions.length);
    }
  }

  /** Returns OR if {@code decisiveValue} is 1, and AND if it is 0. */
  static VectorExpression createConnective(List<VectorExpression> operands, long decisiveValue) {
    return batch -> {
      long[] results = new long[batch.rowCount()];
      Arrays.fill(results, 1 - decisiveValue);
      var nulls = new BitSet();
      int[] rows = Vectors.listRows(0, results.length);
      int count = rows.length;
      for (int index = 0; index < operands.size() && count > 0; index++) {
        ColumnVector operand = operands.get(index).evaluate(RowFilter.viewRows(batch, rows, count));
        long[] values = Words.readWords(operand, VectorType.BOOLEAN);
        count = 0;
        for (int position = 0; position < values.length; position++) {
          int row = rows[position];
          if (operand.isNull(position)) {
            nulls.set(row);
            results[row] = 0;
          } else if (values[position] == decisiveValue) {
            nulls.clear(row);
            results[row] = decisiveValue;
            continue;
          }
          rows[count++] = row;
        }
      }
      return new LongVector(VectorType.BOOLEAN, results, nulls);
    };
  }

  /** {@code results} has one more element than {@code conditions}. */
  static VectorExpression createCase(
      List<VectorExpression> conditions, List<VectorExpression> results) {
    return batch -> {
      var parts = new ResultParts(batch.rowCount());
      int[] remaining = Vectors.listRows(0, batch.rowCount());
      for (int index = 0; index < results.size() && remaining.length > 0; index++) {
        int[] matching = remaining;
        if (index < conditions.size()) {
          long[] values =
              Words.readWords(
                  evaluateRows(conditions.get(index), batch, remaining), VectorType.BOOLEAN);
          matching = selectRows(remaining, values, 1);
          remaining = selectRows(remaining, values, 0);
        }
        if (matching.length > 0) {
          parts.setValues(matching, evaluateRows(results.get(index), batch, matching));
        }
      }
      return parts.mergeParts();
    };
  }

  static VectorExpression createCoalesce(List<VectorExpression> operands) {
    return batch -> {
      var parts = new ResultParts(batch.rowCount());
      int[] remaining = Vectors.listRows(0, batch.rowCount());
      for (int index = 0; index < operands.size() && remaining.length > 0; index++) {
        int[] rows = remaining;
        ColumnVector values = evaluateRows(operands.get(index), batch, rows);
        parts.setValues(rows, values);
        remaining = values.getNulls().stream().map(position -> rows[position]).toArray();
      }
      return parts.mergeParts();
    };
  }

  private static ColumnVector evaluateRows(VectorExpression expression, Batch batch, int[] rows) {
    return expression.evaluate(RowFilter.viewRows(batch, rows, rows.length));
  }

  private static int[] selectRows(int[] rows, long[] values, long selectedValue) {
    int[] selected = new int[rows.length];
    int count = 0;
    for (int position = 0; position < rows.length; position++) {
      selected[count] = rows[position];
      count += values[position] == selectedValue ? 1 : 0;
    }
    return Arrays.copyOf(selected, count);
  }
}
