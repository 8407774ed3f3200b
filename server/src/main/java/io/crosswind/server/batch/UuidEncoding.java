package io.crosswind.server.batch;

import io.crosswind.server.value.Uuids;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** UUIDs, as their 16 bytes. Compressing their text takes about 19. */
final class UuidEncoding implements TextEncoding {

  @Override
  public @Nullable Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows) {
    if (column.getTextByteCount() != (long) Uuids.TEXT_LENGTH * rows.length) {
      return null;
    }
    byte[] bytes = new byte[Uuids.BYTE_COUNT * rows.length];
    for (int index = 0; index < rows.length; index++) {
      if (!Uuids.tryParse(
          column.getBytes(),
          column.getOffset(rows[index]),
          column.getLength(rows[index]),
          bytes,
          Uuids.BYTE_COUNT * index)) {
        return null;
      }
    }
    return writer -> writer.writeSection(bytes, 0, bytes.length);
  }

  @Override
  public void decodeValues(SectionReader reader, byte[] bytes, int[] ends) {
    byte[] values = new byte[Uuids.BYTE_COUNT * ends.length];
    reader.readSection(values);
    for (int index = 0; index < ends.length; index++) {
      Uuids.print(values, Uuids.BYTE_COUNT * index, bytes, Uuids.TEXT_LENGTH * index);
      ends[index] = Uuids.TEXT_LENGTH * (index + 1);
    }
  }
}
