package io.crosswind.server.batch;

import io.crosswind.server.value.Uuids;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** UUIDs, as their 16 bytes. Compressing their text takes about 19. */
final class UuidEncoding implements ColumnEncoding {
  @Override
  public @Nullable Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows) {
    UuidVector uuids = UuidVector.tryConvert(column);
    return uuids == null ? null : writer -> writeValues(uuids, writer);
  }

  static void writeValues(UuidVector uuids, SectionWriter writer) {
    byte[] bytes = uuids.toBytes();
    writer.writeSection(bytes, 0, bytes.length);
  }

  @Override
  public ColumnVector decodeColumn(
      SectionReader reader, int rowCount, BitSet nulls, int byteCount) {
    byte[] bytes = new byte[Uuids.BYTE_COUNT * (rowCount - nulls.cardinality())];
    reader.readSection(bytes);
    return UuidVector.ofBytes(bytes, rowCount, nulls);
  }
}
