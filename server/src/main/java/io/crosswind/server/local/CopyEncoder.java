package io.crosswind.server.local;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.postgres.Command;

/** Writes batches in the text format of COPY. */
final class CopyEncoder {
  private final Command.CopyWriter writer;
  private byte[] buffer = new byte[0];

  CopyEncoder(Command.CopyWriter writer) {
    this.writer = writer;
  }

  void writeBatch(Batch batch) {
    // An escape doubles a byte, and NULL with its separator takes 3 bytes.
    int maxLength = Math.toIntExact(3 * batch.getByteCount());
    if (buffer.length < maxLength) {
      buffer = new byte[maxLength];
    }
    TextColumn[] columns = batch.columns().toArray(TextColumn[]::new);
    int length = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      for (TextColumn column : columns) {
        length = writeValue(column, row, length);
        buffer[length++] = '\t';
      }
      buffer[length - 1] = '\n';
    }
    writer.writeBytes(buffer, 0, length);
  }

  private int writeValue(TextColumn column, int row, int start) {
    int end = start;
    if (column.isNull(row)) {
      buffer[end++] = '\\';
      buffer[end++] = 'N';
      return end;
    }
    byte[] bytes = column.getBytes();
    for (int index = column.getOffset(row); index < column.getOffset(row + 1); index++) {
      byte value = bytes[index];
      if (value == '\\' || value == '\t' || value == '\n' || value == '\r') {
        buffer[end++] = '\\';
        value = (byte) (value == '\t' ? 't' : value == '\n' ? 'n' : value == '\r' ? 'r' : '\\');
      }
      buffer[end++] = value;
    }
    return end;
  }
}
