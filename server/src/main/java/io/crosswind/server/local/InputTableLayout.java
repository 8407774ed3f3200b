package io.crosswind.server.local;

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

/**
 * The columns of the table that holds a stage's input of {@code types}. A stored row must fit into
 * a page, and PostgreSQL moves only large values out of line. The later columns of a wide input are
 * therefore stored together, in arrays of text.
 */
record InputTableLayout(List<ValueType> types) {
  private static final int MAX_ROW_BYTE_COUNT = 7_900;

  /** Includes alignment. Only {@code name} can be larger. */
  private static final int MAX_INLINE_VALUE_BYTE_COUNT = 32;

  private static final int NAME_BYTE_COUNT = 64;

  /** With these, even 1,664 columns of type {@code name} fit. */
  private static final int PLAIN_COLUMN_COUNT = 64;

  private static final int COLUMNS_PER_ARRAY = 16;

  List<ValueType> listStoredTypes() {
    int plainCount = countPlainColumns();
    List<ValueType> storedTypes = new ArrayList<>(types.subList(0, plainCount));
    storedTypes.addAll(
        Collections.nCopies(
            Math.ceilDiv(types.size() - plainCount, COLUMNS_PER_ARRAY), Types.arrayOf(Types.TEXT)));
    return storedTypes;
  }

  /** Converts rows of {@code types} to rows of {@link #listStoredTypes}. */
  Batch packColumns(Batch batch) {
    int plainCount = countPlainColumns();
    List<ColumnVector> vectors = new ArrayList<>(batch.vectors().subList(0, plainCount));
    for (List<TextColumn> columns :
        Lists.partition(batch.columns().subList(plainCount, types.size()), COLUMNS_PER_ARRAY)) {
      vectors.add(formatArrays(List.copyOf(columns), batch.rowCount()));
    }
    return new Batch(batch.rowCount(), vectors);
  }

  /** Returns a FROM item with the columns of {@code types}. */
  String formatFromItem(String table) {
    int plainCount = countPlainColumns();
    if (plainCount == types.size()) {
      return table;
    }
    var columns = new StringJoiner(", ", "(SELECT ", " FROM " + table + ")");
    for (int column = 0; column < types.size(); column++) {
      int packedIndex = column - plainCount;
      ValueType type = types.get(column);
      columns.add(
          packedIndex < 0
              ? "c" + column
              : "c%d[%d]::%s%s AS c%d"
                  .formatted(
                      plainCount + packedIndex / COLUMNS_PER_ARRAY,
                      1 + packedIndex % COLUMNS_PER_ARRAY,
                      type.name(),
                      StageStatement.formatCollation(type),
                      column));
    }
    return columns.toString();
  }

  private int countPlainColumns() {
    int maxByteCount =
        types.stream()
            .mapToInt(type ->
                type.name().equals("name") || Types.isUserDefined(type)
                    ? NAME_BYTE_COUNT
                    : MAX_INLINE_VALUE_BYTE_COUNT)
            .sum();
    return maxByteCount <= MAX_ROW_BYTE_COUNT ? types.size() : PLAIN_COLUMN_COUNT;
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
