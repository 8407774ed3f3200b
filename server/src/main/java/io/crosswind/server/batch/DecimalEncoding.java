package io.crosswind.server.batch;

import io.crosswind.server.value.Decimals;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Integers and decimals, as unscaled values and scales. */
final class DecimalEncoding implements TextEncoding {
  @Override
  public @Nullable Consumer<SectionWriter> tryEncode(TextColumn column, int[] rows) {
    var text = new DecimalText();
    if (!text.parseValue(column, rows[0])) {
      return null;
    }
    long[] values = new long[rows.length];
    long[] scales = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      if (!text.parseValue(column, rows[index])) {
        return null;
      }
      values[index] = text.getUnscaledValue();
      scales[index] = text.getScale();
    }
    return writer -> {
      writer.writeLongs(values);
      writer.writeLongs(scales);
    };
  }

  @Override
  public void decodeValues(SectionReader reader, byte[] bytes, int[] ends) {
    long[] values = reader.readLongs(ends.length);
    long[] scales = reader.readLongs(ends.length);
    int end = 0;
    for (int index = 0; index < ends.length; index++) {
      end = Decimals.print(values[index], (int) scales[index], bytes, end);
      ends[index] = end;
    }
  }
}
