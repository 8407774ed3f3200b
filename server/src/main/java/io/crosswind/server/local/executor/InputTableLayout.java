package io.crosswind.server.local.executor;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.postgres.ArrayLiterals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of the table that holds a stage's input. A stored row must fit into a page, and
 * PostgreSQL moves only large values out of line. The later columns of a wide input are therefore
 * stored together, in arrays of text.
 */
final class InputTableLayout {
  private static final int MAX_ROW_BYTE_COUNT = 7_900;

  /** Includes alignment. Only {@code name} can be larger. */
  private static final int MAX_INLINE_VALUE_BYTE_COUNT = 32;

  private static final int NAME_BYTE_COUNT = 64;

  /** With these, even 1,664 columns of type {@code name} fit. */
  private static final int PLAIN_COLUMN_COUNT = 64;

  private static final int COLUMNS_PER_ARRAY = 16;

  private final List<ValueType> types;

  /**
   * The input's column indexes in the table's order, of which {@link #plainCount} are not packed.
   */
  private final List<Integer> storedOrder;

  private final int plainCount;

  /** Each of {@code lookupColumns} is to be indexed, and therefore is not packed. */
  InputTableLayout(List<ValueType> types, List<List<Integer>> lookupColumns) {
    this.types = types;
    boolean isPacked =
        types.stream().mapToInt(InputTableLayout::getMaxInlineByteCount).sum() > MAX_ROW_BYTE_COUNT;
    plainCount = isPacked ? PLAIN_COLUMN_COUNT : types.size();
    storedOrder =
        Stream.concat(
                isPacked ? lookupColumns.stream().flatMap(List::stream) : Stream.empty(),
                IntStream.range(0, types.size()).boxed())
            .distinct()
            .toList();
  }

  List<ValueType> listStoredTypes() {
    List<ValueType> storedTypes =
        new ArrayList<>(Lists.transform(storedOrder.subList(0, plainCount), types::get));
    storedTypes.addAll(
        Collections.nCopies(
            Math.ceilDiv(types.size() - plainCount, COLUMNS_PER_ARRAY), Types.arrayOf(Types.TEXT)));
    return storedTypes;
  }

  List<Integer> toStoredColumns(List<Integer> lookupColumns) {
    return lookupColumns.stream().map(storedOrder::indexOf).toList();
  }

  /** Converts rows of the input to rows of {@link #listStoredTypes}. */
  Batch packColumns(Batch input) {
    Batch batch = input.selectColumns(storedOrder);
    List<ColumnVector> vectors = new ArrayList<>(batch.vectors().subList(0, plainCount));
    for (List<TextColumn> columns :
        Lists.partition(batch.columns().subList(plainCount, types.size()), COLUMNS_PER_ARRAY)) {
      vectors.add(formatArrays(List.copyOf(columns), batch.rowCount()));
    }
    return new Batch(batch.rowCount(), vectors);
  }

  /** Returns a FROM item with the input's columns. */
  String formatFromItem(String table) {
    if (plainCount == types.size()) {
      return table;
    }
    var columns = new StringJoiner(", ", "(SELECT ", " FROM " + table + ")");
    for (int column = 0; column < types.size(); column++) {
      int packedIndex = storedOrder.indexOf(column) - plainCount;
      ValueType type = types.get(column);
      String value =
          packedIndex < 0
              ? "c" + (plainCount + packedIndex)
              : "c%d[%d]::%s%s"
                  .formatted(
                      plainCount + packedIndex / COLUMNS_PER_ARRAY,
                      1 + packedIndex % COLUMNS_PER_ARRAY,
                      type.name(),
                      StageStatement.formatCollation(type));
      columns.add(value + " AS c" + column);
    }
    return columns.toString();
  }

  private static int getMaxInlineByteCount(ValueType type) {
    return switch (VectorType.of(type)) {
      case BOOLEAN, INTEGER, FLOAT4, FLOAT8, DATE, TIMESTAMP, TIMESTAMPTZ -> Long.BYTES;
      default ->
          type.name().equals("name") || Types.isUserDefined(type)
              ? NAME_BYTE_COUNT
              : MAX_INLINE_VALUE_BYTE_COUNT;
    };
  }

  private static ColumnVector formatArrays(List<TextColumn> columns, int rowCount) {
    return Vectors.createFromText(
        VectorType.OPAQUE,
        rowCount,
        row ->
            ArrayLiterals.encodeStrings(
                columns.stream().map(column -> column.getString(row)).toList()));
  }
}
