package io.crosswind.server.batch;

import com.google.common.base.Preconditions;
import io.crosswind.planner.schema.VectorType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Converts batches to and from bytes. A text column takes the first encoding that fits all its
 * values. See journal/batch-encoding.md.
 */
public final class BatchCodec {
  /** Version 1 has only text columns. From version 2 on, each column starts with its type. */
  private static final int FORMAT_VERSION = 2;

  /** The encoded form holds indexes into this list. */
  private static final List<VectorType> COLUMN_TYPES =
      List.of(
          VectorType.TEXT,
          VectorType.BOOLEAN,
          VectorType.INTEGER,
          VectorType.DECIMAL,
          VectorType.FLOAT4,
          VectorType.FLOAT8,
          VectorType.DATE,
          VectorType.TIMESTAMP,
          VectorType.TIMESTAMPTZ,
          VectorType.INTERVAL);

  /** The encoded form holds indexes into this list. */
  private static final List<ColumnEncoding> ENCODINGS =
      List.of(
          new DecimalEncoding(),
          new TimestampEncoding(),
          new DictionaryEncoding(),
          new PlainEncoding(),
          new UuidEncoding());

  private static final int UUID_ENCODING = 4;

  /** Indexes into {@link #ENCODINGS}, in the order of preference. The last fits any values. */
  private static final int[] PREFERRED_ENCODINGS = {0, 1, 2, UUID_ENCODING, 3};

  /** With fewer values, an encoding's header outweighs its gain. */
  private static final int MIN_ENCODED_VALUE_COUNT = 4;

  private BatchCodec() {}

  /**
   * Encodes a batch. {@code level} is the zstd level; 0 copies the values as they are, unless the
   * batch has a compressed form.
   */
  public static byte[] encodeBatch(Batch batch, int level) {
    if (batch.compressedForm() != null) {
      return batch.compressedForm();
    }
    try (var writer = new SectionWriter(level)) {
      writer.writeLong(FORMAT_VERSION);
      writer.writeLong(batch.rowCount());
      writer.writeLong(batch.columns().size());
      for (ColumnVector vector : batch.vectors()) {
        switch (vector) {
          case UuidVector uuids when uuids.getTextByteCount() > 0 -> {
            writer.writeLong(COLUMN_TYPES.indexOf(VectorType.TEXT));
            writer.writeBits(uuids.getNulls());
            writer.writeLong(uuids.getTextByteCount());
            writer.writeLong(UUID_ENCODING);
            UuidEncoding.writeValues(uuids, writer);
          }
          case TextColumn _, DictionaryVector _, UuidVector _ -> {
            writer.writeLong(COLUMN_TYPES.indexOf(VectorType.TEXT));
            encodeColumn(vector.toText(), batch.rowCount(), level, writer);
          }
          case LongVector words -> {
            writer.writeLong(COLUMN_TYPES.indexOf(words.getType()));
            writer.writeBits(words.getNulls());
            WordEncoding.writeValues(words, level, writer);
          }
        }
      }
      return writer.toByteArray();
    }
  }

  public static Batch decodeBatch(byte[] encoded) {
    try (var reader = new SectionReader(encoded)) {
      int version = reader.readInt();
      Preconditions.checkArgument(
          version >= 1 && version <= FORMAT_VERSION,
          "the batch has format version %s; the latest known is %s",
          version,
          FORMAT_VERSION);
      int rowCount = reader.readInt();
      List<ColumnVector> columns = new ArrayList<>();
      for (int remaining = reader.readInt(); remaining > 0; remaining--) {
        VectorType type = version == 1 ? VectorType.TEXT : COLUMN_TYPES.get(reader.readInt());
        BitSet nulls = reader.readBits();
        columns.add(
            type == VectorType.TEXT
                ? decodeColumn(reader, rowCount, nulls)
                : WordEncoding.readValues(reader, type, rowCount, nulls));
      }
      var batch = new Batch(rowCount, columns);
      return 2L * encoded.length < batch.getByteCount()
          ? new Batch(rowCount, columns, encoded)
          : batch;
    }
  }

  private static void encodeColumn(
      TextColumn column, int rowCount, int level, SectionWriter writer) {
    var nulls = new BitSet();
    int[] rows = new int[rowCount];
    int valueCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (column.isNull(row)) {
        nulls.set(row);
      } else {
        rows[valueCount++] = row;
      }
    }
    writer.writeBits(nulls);
    if (valueCount == 0) {
      return;
    }
    rows = valueCount == rowCount ? rows : Arrays.copyOf(rows, valueCount);
    writer.writeLong(column.getOffset(rowCount) - column.getOffset(0));
    boolean isPlain = level == 0 || valueCount < MIN_ENCODED_VALUE_COUNT;
    for (int rank = isPlain ? PREFERRED_ENCODINGS.length - 1 : 0; ; rank++) {
      int index = PREFERRED_ENCODINGS[rank];
      Consumer<SectionWriter> values = ENCODINGS.get(index).tryEncode(column, rows);
      if (values != null) {
        writer.writeLong(index);
        values.accept(writer);
        return;
      }
    }
  }

  private static ColumnVector decodeColumn(SectionReader reader, int rowCount, BitSet nulls) {
    if (nulls.cardinality() == rowCount) {
      return Vectors.createNulls(VectorType.TEXT, rowCount);
    }
    int byteCount = reader.readInt();
    return ENCODINGS.get(reader.readInt()).decodeColumn(reader, rowCount, nulls, byteCount);
  }
}
