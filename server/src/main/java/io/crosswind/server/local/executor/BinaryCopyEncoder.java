package io.crosswind.server.local.executor;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ShortCopies;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.postgres.BinaryEncoder;
import io.crosswind.server.postgres.BinaryType;
import io.crosswind.server.postgres.Command;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Writes batches in the binary format of COPY, which PostgreSQL loads without parsing values. */
final class BinaryCopyEncoder {
  /** The signature, the flags and the length of the header's extension. */
  private static final byte[] HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  private static final byte[] TRAILER = {-1, -1};
  private static final int BUFFER_BYTE_COUNT = 64 * 1024;

  private final Command.CopyWriter writer;
  private final List<BinaryType> types;
  private final byte[] bytes = new byte[BUFFER_BYTE_COUNT];
  private final ByteBuffer buffer = ByteBuffer.wrap(bytes);

  BinaryCopyEncoder(Command.CopyWriter writer, List<BinaryType> types) {
    this.writer = writer;
    this.types = types;
    buffer.put(HEADER);
  }

  void writeBatch(Batch batch) {
    TextColumn[] columns = new TextColumn[types.size()];
    Arrays.setAll(
        columns,
        column -> BinaryEncoder.encodeValues(types.get(column), batch.vectors().get(column)));
    for (int row = 0; row < batch.rowCount(); row++) {
      ensureSpace(Short.BYTES);
      buffer.putShort((short) columns.length);
      for (TextColumn column : columns) {
        int length = column.getLength(row);
        ensureSpace(Integer.BYTES);
        buffer.putInt(length == 0 && column.isNull(row) ? -1 : length);
        writeBytes(column.getBytes(), column.getOffset(row), length);
      }
    }
  }

  void finish() {
    writeBytes(TRAILER, 0, TRAILER.length);
    ensureSpace(BUFFER_BYTE_COUNT);
  }

  private void writeBytes(byte[] source, int offset, int length) {
    for (int written = 0; written < length; ) {
      ensureSpace(1);
      int count = Math.min(length - written, buffer.remaining());
      buffer.position(
          ShortCopies.appendBytes(source, offset + written, count, bytes, buffer.position()));
      written += count;
    }
  }

  private void ensureSpace(int byteCount) {
    if (buffer.remaining() < byteCount) {
      writer.writeBytes(bytes, 0, buffer.position());
      buffer.clear();
    }
  }
}
