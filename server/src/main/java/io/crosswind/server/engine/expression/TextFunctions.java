package io.crosswind.server.engine.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Functions of UTF-8 text whose results do not depend on a locale. */
final class TextFunctions {
  private TextFunctions() {}

  /** Appends the value of one row to {@code output}. */
  private interface ValueWriter {
    void writeValue(int row, TextColumnBuilder output);
  }

  static ColumnVector concatenate(ColumnVector left, ColumnVector right) {
    TextColumn first = left.toText();
    TextColumn second = right.toText();
    return createText(
        first.getRowCount(),
        Words.uniteNulls(first, second),
        (row, output) -> {
          output.appendBytes(first.getBytes(), first.getOffset(row), first.getLength(row));
          output.appendBytes(second.getBytes(), second.getOffset(row), second.getLength(row));
        });
  }

  static ColumnVector computeLengths(ColumnVector operand) {
    TextColumn text = operand.toText();
    return Words.createWords(
        VectorType.INTEGER, text.getRowCount(), text.getNulls(), row -> countCharacters(text, row));
  }

  static ColumnVector removePadding(ColumnVector operand) {
    TextColumn text = operand.toText();
    return createText(
        text.getRowCount(),
        text.getNulls(),
        (row, output) -> {
          int start = text.getOffset(row);
          int end = text.getOffset(row + 1);
          while (end > start && text.getBytes()[end - 1] == ' ') {
            end--;
          }
          output.appendBytes(text.getBytes(), start, end - start);
        });
  }

  /** {@code operands} are the text, the 1-based start and, optionally, the length. */
  static ColumnVector takeSubstrings(List<ColumnVector> operands) {
    TextColumn text = operands.getFirst().toText();
    long[] starts = Words.readWords(operands.get(1), VectorType.INTEGER);
    long[] lengths = Words.readWords(operands.getLast(), VectorType.INTEGER);
    boolean hasLength = operands.size() == 3;
    var nulls = new BitSet();
    operands.forEach(operand -> nulls.or(operand.getNulls()));
    return createText(
        starts.length,
        nulls,
        (row, output) -> {
          if (hasLength && lengths[row] < 0) {
            throw new QueryException("22011", "negative substring length not allowed");
          }
          appendCharacters(
              text,
              row,
              starts[row] - 1,
              hasLength ? starts[row] - 1 + lengths[row] : Integer.MAX_VALUE,
              output);
        });
  }

  /** Computes {@code left} or {@code right}. A negative count omits characters at the other end. */
  static ColumnVector takeEnds(ColumnVector operand, ColumnVector countOperand, boolean isLeft) {
    TextColumn text = operand.toText();
    long[] counts = Words.readWords(countOperand, VectorType.INTEGER);
    return createText(
        counts.length,
        Words.uniteNulls(text, countOperand),
        (row, output) -> {
          int count = (int) counts[row];
          if (isLeft) {
            appendCharacters(
                text, row, 0, count < 0 ? countCharacters(text, row) + count : count, output);
          } else {
            // PostgreSQL negates the count in 32 bits too.
            int start = count < 0 ? -count : (int) countCharacters(text, row) - count;
            appendCharacters(text, row, start, Integer.MAX_VALUE, output);
          }
        });
  }

  /** {@code pattern} must not end with the escape character. */
  static UnaryOperator<ColumnVector> createLike(String pattern, boolean isNegated) {
    byte[] patternBytes = pattern.getBytes(UTF_8);
    return operand -> {
      TextColumn text = operand.toText();
      return Words.createWords(
          VectorType.BOOLEAN,
          text.getRowCount(),
          text.getNulls(),
          row ->
              matchesPattern(
                          text.getBytes(),
                          text.getOffset(row),
                          text.getOffset(row + 1),
                          patternBytes)
                      == isNegated
                  ? 0
                  : 1);
    };
  }

  /** Returns whether all rows have one value, which is not empty. */
  static boolean isConstant(TextColumn text) {
    int length = text.getLength(0);
    int start = text.getOffset(0);
    int end = text.getOffset(text.getRowCount());
    return length > 0
        && IntStream.range(0, text.getRowCount()).allMatch(row -> text.getLength(row) == length)
        && Arrays.equals(
            text.getBytes(), start, end - length, text.getBytes(), start + length, end);
  }

  /** After a mismatch, the last {@code %} takes one more character. */
  private static boolean matchesPattern(byte[] bytes, int start, int end, byte[] pattern) {
    int index = start;
    int position = 0;
    int retryIndex = -1;
    int retryPosition = 0;
    while (index < end) {
      byte symbol = position < pattern.length ? pattern[position] : 0;
      int literalPosition = symbol == '\\' ? position + 1 : position;
      if (symbol == '%') {
        retryPosition = ++position;
        retryIndex = index;
        if (position == pattern.length) {
          return true;
        }
      } else if (symbol == '_') {
        index = skipCharacter(bytes, index, end);
        position++;
      } else if (symbol != 0 && pattern[literalPosition] == bytes[index]) {
        index++;
        position = literalPosition + 1;
      } else if (retryIndex < 0) {
        return false;
      } else {
        retryIndex = skipCharacter(bytes, retryIndex, end);
        index = retryIndex;
        position = retryPosition;
      }
    }
    while (position < pattern.length && pattern[position] == '%') {
      position++;
    }
    return position == pattern.length;
  }

  /** Appends the characters from the 0-based {@code first} up to {@code limit}. */
  private static void appendCharacters(
      TextColumn text, int row, long first, long limit, TextColumnBuilder output) {
    byte[] bytes = text.getBytes();
    int valueEnd = text.getOffset(row + 1);
    int start = text.getOffset(row);
    long position = 0;
    for (; position < first && start < valueEnd; position++) {
      start = skipCharacter(bytes, start, valueEnd);
    }
    int end = start;
    for (; position < limit && end < valueEnd; position++) {
      end = skipCharacter(bytes, end, valueEnd);
    }
    output.appendBytes(bytes, start, end - start);
  }

  private static int skipCharacter(byte[] bytes, int index, int end) {
    int next = index + 1;
    while (next < end && isContinuation(bytes[next])) {
      next++;
    }
    return next;
  }

  private static long countCharacters(TextColumn text, int row) {
    int count = 0;
    for (int index = text.getOffset(row); index < text.getOffset(row + 1); index++) {
      count += isContinuation(text.getBytes()[index]) ? 0 : 1;
    }
    return count;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }

  private static TextColumn createText(int rowCount, BitSet nulls, ValueWriter writer) {
    var output = new TextColumnBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (nulls.get(row)) {
        output.addString(null);
      } else {
        writer.writeValue(row, output);
        output.finishValue();
      }
    }
    return output.build();
  }
}
