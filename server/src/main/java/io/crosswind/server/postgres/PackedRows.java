package io.crosswind.server.postgres;

import com.google.common.base.Splitter;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.UuidVector;
import io.crosswind.server.batch.Vectors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a server send a SELECT's rows as batches of columns, in the same order. PostgreSQL's protocol
 * has no compression, and adds 7 bytes to each row and 4 to each value: a {@code bigint} key takes
 * 19 bytes there, and about 3 here if it is close to the one before. See
 * journal/source-packed-rows.md.
 */
public final class PackedRows {
  private static final int BATCH_BYTE_COUNT = 1 << 16;

  /** What a value counts toward a batch, apart from the length of a text or a numeric. */
  private static final int VALUE_BYTE_COUNT = 8;

  private enum Encoding {
    /**
     * An array of each integer's XOR with the one before, which unlike a difference cannot
     * overflow.
     */
    XOR_ARRAY,
    /**
     * The binary values that are not NULL, and in a second column the numbers of the other rows.
     */
    BINARY,
    /** An array of the values. */
    ARRAY
  }

  /** The values become a typed vector if {@code isTyped}, as {@link RowReader} would read them. */
  private record Column(VectorType type, Encoding encoding, boolean isTyped) {}

  private final List<Column> columns;

  private PackedRows(List<Column> columns) {
    this.columns = columns;
  }

  /** Returns the format for a result of {@code types}; empty if one of them cannot be packed. */
  public static Optional<PackedRows> findFormat(List<ValueType> types, SessionSettings settings) {
    List<Boolean> isBinary = RowReader.selectBinaryColumns(types, settings);
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < isBinary.size(); index++) {
      VectorType type = VectorType.of(types.get(index));
      Encoding encoding =
          switch (type) {
            case INTEGER -> Encoding.XOR_ARRAY;
            case TIMESTAMP, TIMESTAMPTZ, UUID ->
                isBinary.get(index) ? Encoding.BINARY : Encoding.ARRAY;
            default -> Encoding.ARRAY;
          };
      columns.add(new Column(type, encoding, isBinary.get(index)));
    }
    // A SELECT has at most 1,664 columns.
    return columns.isEmpty()
            || columns.size() > 100
            || columns.stream().anyMatch(column -> column.type() == VectorType.OPAQUE)
        ? Optional.empty()
        : Optional.of(new PackedRows(columns));
  }

  /**
   * Returns the command that passes the rows of {@code sql} to {@code output}. It must run under
   * {@code search_path = pg_catalog}.
   *
   * <p>The aggregates must see each batch's rows in order. A sort would not keep it, so the batches
   * are grouped by an {@code xid}, which PostgreSQL can only hash.
   */
  public Command createCommand(String comment, String sql, Consumer<Batch> output) {
    List<String> names = new ArrayList<>();
    List<String> values = new ArrayList<>();
    List<String> sizes = new ArrayList<>();
    List<String> aggregates = new ArrayList<>(List.of("min(n)", "count(*)"));
    for (Column column : columns) {
      String name = "c" + names.size();
      names.add(name);
      values.add(
          column.encoding() == Encoding.XOR_ARRAY
              ? "%1$s::int8 # coalesce(lag(%1$s::int8) OVER w, 0) %1$s".formatted(name)
              : name);
      if (column.encoding() == Encoding.BINARY) {
        aggregates.add("string_agg(%s(%s), '')".formatted(getSendFunction(column.type()), name));
        aggregates.add("(array_agg(n) FILTER (WHERE %s IS NULL))::text".formatted(name));
      } else {
        aggregates.add("array_agg(%s)::text".formatted(name));
        if (column.type() == VectorType.DECIMAL || column.type().isTextual()) {
          String function = column.type().isTextual() ? "octet_length" : "pg_column_size";
          sizes.add("coalesce(%s(%s), 0)".formatted(function, name));
        }
      }
    }
    String byteCount =
        "%d * row_number() OVER w".formatted(VALUE_BYTE_COUNT * columns.size())
            + (sizes.isEmpty() ? "" : " + sum(%s) OVER w".formatted(String.join(" + ", sizes)));
    String packedSql =
        ("%sSELECT %s FROM (SELECT row_number() OVER w n, %s b, %s"
                + " FROM (SELECT * FROM (%s\n) s OFFSET 0) s (%s) WINDOW w AS (ROWS UNBOUNDED PRECEDING)) s"
                + " GROUP BY (b / %d)::text::xid ORDER BY 1")
            .formatted(
                comment,
                String.join(", ", aggregates),
                byteCount,
                String.join(", ", values),
                sql,
                String.join(", ", names),
                BATCH_BYTE_COUNT);
    long[] previousIntegers = new long[columns.size()];
    return Command.of(packedSql)
        .withBinaryColumns(Collections.nCopies(aggregates.size(), true))
        .withOutput(packed -> {
          for (int row = 0; row < packed.rowCount(); row++) {
            output.accept(unpackBatch(packed.vectors(), row, previousIntegers));
          }
        });
  }

  private static String getSendFunction(VectorType type) {
    return switch (type) {
      case TIMESTAMP -> "timestamp_send";
      case TIMESTAMPTZ -> "timestamptz_send";
      default -> "uuid_send";
    };
  }

  private Batch unpackBatch(List<ColumnVector> packed, int row, long[] previousIntegers) {
    long firstRowNumber = ((LongVector) packed.get(0)).getValues()[row];
    int rowCount = Math.toIntExact(((LongVector) packed.get(1)).getValues()[row]);
    List<ColumnVector> vectors = new ArrayList<>();
    int packedIndex = 2;
    for (Column column : columns) {
      TextColumn values = packed.get(packedIndex++).toText();
      if (column.encoding() == Encoding.BINARY) {
        BitSet nulls =
            parseNulls(packed.get(packedIndex++).toText().getString(row), firstRowNumber);
        var bytes =
            ByteBuffer.wrap(values.getBytes(), values.getOffset(row), values.getLength(row));
        vectors.add(readBinary(column.type(), bytes, nulls, rowCount));
        continue;
      }
      TextColumn elements = ArrayLiterals.decodeElements(values, row, rowCount);
      ColumnVector vector = column.isTyped() ? Vectors.convert(elements, column.type()) : elements;
      if (column.encoding() == Encoding.XOR_ARRAY) {
        long[] integers = ((LongVector) vector).getValues();
        long previous = previousIntegers[vectors.size()];
        for (int index = 0; index < rowCount; index++) {
          previous = vector.getNulls().get(index) ? 0 : previous ^ integers[index];
          integers[index] = previous;
        }
        previousIntegers[vectors.size()] = previous;
        vector = new LongVector(VectorType.INTEGER, integers, vector.getNulls());
      }
      vectors.add(vector);
    }
    return new Batch(rowCount, vectors);
  }

  private static BitSet parseNulls(@Nullable String rowNumbers, long firstRowNumber) {
    var nulls = new BitSet();
    if (rowNumbers != null) {
      for (String number :
          Splitter.on(',').split(rowNumbers.substring(1, rowNumbers.length() - 1))) {
        nulls.set(Math.toIntExact(Long.parseLong(number) - firstRowNumber));
      }
    }
    return nulls;
  }

  private static ColumnVector readBinary(
      VectorType type, ByteBuffer bytes, BitSet nulls, int rowCount) {
    if (type != VectorType.UUID) {
      long[] words = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        words[row] = nulls.get(row) ? 0 : bytes.getLong();
      }
      return new LongVector(type, words, nulls);
    }
    byte[] uuids = new byte[bytes.remaining()];
    bytes.get(uuids);
    return UuidVector.ofBytes(uuids, rowCount, nulls);
  }
}
