package io.crosswind.server.postgres;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.UuidVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Interval;
import io.crosswind.server.value.Numerics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Collects the rows of a result into batches. A column in binary format becomes a typed vector. */
public final class RowReader {
  private static final int BYTEA_OID = 17;
  private static final int MAX_WORD_COUNT = 32_768;
  private static final int MAX_ROW_COUNT = 16_384;
  private static final int INITIAL_ROW_CAPACITY = 16;

  private final BinaryType[] types;

  /** For each column, its index among those of {@code textColumns}, or -1 if it is typed. */
  private final int[] textIndexes;

  private final BatchBuilder textColumns;
  private final Consumer<Batch> output;
  private final int maxRowCount;
  private final long[][] words;
  private final BitSet[] nulls;

  /** For each column, the text of the values that do not fit into a word, by row. */
  private final List<Map<Integer, String>> largeValues = new ArrayList<>();

  private int rowCapacity = INITIAL_ROW_CAPACITY;
  private int rowCount;
  private long largeByteCount;

  RowReader(List<CommandResult.Field> fields, List<Boolean> binaryColumns, Consumer<Batch> output) {
    this.output = output;
    types = new BinaryType[fields.size()];
    textIndexes = new int[fields.size()];
    words = new long[fields.size()][];
    nulls = new BitSet[fields.size()];
    int textCount = 0;
    for (int column = 0; column < types.length; column++) {
      types[column] =
          !binaryColumns.isEmpty() && binaryColumns.get(column)
              ? findType(fields.get(column))
              : BinaryType.TEXT;
      textIndexes[column] = types[column].vectorType.isTextual() ? textCount++ : -1;
      words[column] = new long[textIndexes[column] < 0 ? rowCapacity : 0];
      nulls[column] = new BitSet();
      largeValues.add(new HashMap<>());
    }
    maxRowCount =
        Math.clamp(MAX_WORD_COUNT / Math.max(1, types.length - textCount), 1, MAX_ROW_COUNT);
    textColumns = new BatchBuilder(textCount, this::emitBatch);
  }

  /**
   * Returns for each of {@code types} whether to request it in binary: whether Java prints its
   * values as PostgreSQL does under {@code settings}. An empty list requests text.
   */
  public static List<Boolean> selectBinaryColumns(List<ValueType> types, SessionSettings settings) {
    if (!settings.equals(settings.toPortable())) {
      return List.of();
    }
    return types.stream()
        .map(type -> {
          VectorType vectorType = VectorType.of(type);
          return type.name().equals("uuid")
              || (!vectorType.isTextual() && vectorType.isPrintable(settings));
        })
        .toList();
  }

  /** Appends the DataRow whose first value starts at {@code start}. */
  void readRow(ByteBuffer buffer, int start) {
    int offset = start;
    for (int column = 0; column < types.length; column++) {
      int length = buffer.getInt(offset);
      offset += Integer.BYTES;
      if (textIndexes[column] >= 0) {
        readText(column, buffer, offset, length);
      } else if (length < 0) {
        words[column][rowCount] = 0;
        nulls[column].set(rowCount);
      } else {
        words[column][rowCount] = readWord(column, buffer, offset);
      }
      offset += Math.max(0, length);
    }
    rowCount++;
    textColumns.finishRow();
    if (rowCount == maxRowCount || largeByteCount > (long) Long.BYTES * MAX_WORD_COUNT) {
      flush();
    } else if (rowCount == rowCapacity) {
      rowCapacity *= 4;
      Arrays.setAll(
          words, column -> Arrays.copyOf(words[column], textIndexes[column] < 0 ? rowCapacity : 0));
    }
  }

  void flush() {
    textColumns.flush();
  }

  private static BinaryType findType(CommandResult.Field field) {
    if (field.typeOid() == BYTEA_OID) {
      return BinaryType.TEXT; // The raw bytes, for PackedRows.
    }
    return BinaryType.findByOid(field.typeOid())
        .orElseThrow(() ->
            new QueryException(
                SqlState.DATATYPE_MISMATCH,
                "column \"%s\" has the type OID %d, which the plan does not expect"
                    .formatted(field.name(), field.typeOid())));
  }

  private void readText(int column, ByteBuffer buffer, int offset, int length) {
    if (length < 0) {
      textColumns.setNull(textIndexes[column]);

    } else {
      textColumns.setValue(
          textIndexes[column], buffer.array(), buffer.arrayOffset() + offset, length);
    }
  }

  private long readWord(int column, ByteBuffer buffer, int offset) {
    return switch (types[column]) {
      case BOOL -> buffer.get(offset);
      case INT2 -> buffer.getShort(offset);
      case INT4 -> buffer.getInt(offset);
      case FLOAT4 -> Double.doubleToLongBits(buffer.getFloat(offset));
      case DATE -> BinaryValues.readDate(buffer, offset);
      case NUMERIC -> {
        long packed = BinaryValues.readPackedDecimal(buffer, offset);
        yield packed == Decimals.NOT_PACKED
            ? keepText(column, Numerics.format(BinaryValues.readNumeric(buffer, offset)))
            : packed;
      }
      case INTERVAL -> {
        var interval =
            new Interval(
                buffer.getInt(offset + 12), buffer.getInt(offset + 8), buffer.getLong(offset));
        yield interval.pack() == Interval.NOT_PACKED
            ? keepText(column, interval.format())
            : interval.pack();
      }
      default -> buffer.getLong(offset);
    };
  }

  /** Returns the word that stands in for the value. */
  private long keepText(int column, String text) {
    largeValues.get(column).put(rowCount, text);
    largeByteCount += text.length();
    return 0;
  }

  private void emitBatch(Batch text) {
    List<ColumnVector> vectors = new ArrayList<>(types.length);
    for (int column = 0; column < types.length; column++) {
      ColumnVector vector =
          textIndexes[column] >= 0 ? text.vectors().get(textIndexes[column]) : takeVector(column);
      vectors.add(
          types[column] == BinaryType.UUID
              ? UuidVector.ofBytes(vector.toText().getBytes(), text.rowCount(), vector.getNulls())
              : vector);
    }
    rowCount = 0;
    largeByteCount = 0;
    output.accept(new Batch(text.rowCount(), vectors));
  }

  private ColumnVector takeVector(int column) {
    var vector =
        new LongVector(
            types[column].vectorType, Arrays.copyOf(words[column], rowCount), nulls[column]);
    nulls[column] = new BitSet();
    Map<Integer, String> large = largeValues.get(column);
    if (large.isEmpty()) {
      return vector;
    }
    TextColumn small = vector.toText();
    return Vectors.createFromText(
        VectorType.OPAQUE,
        rowCount,
        row -> large.containsKey(row) ? large.remove(row) : small.getString(row));
  }
}
