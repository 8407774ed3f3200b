package io.crosswind.server.local.executor;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.postgres.Command;

/** Writes batches in the text format of COPY, through a buffer of constant size. */
public final class CopyEncoder {
  private static final int BUFFER_BYTE_COUNT = 64 * 1024;

  private final Command.CopyWriter writer;
  private byte[] buffer = new byte[0];
  private int length;

  public CopyEncoder(Command.CopyWriter writer) {
    this.writer = writer;
  }

  public void writeBatch(Batch rows) {
    Batch batch = rows.toText();
    // An escape doubles a byte, and NULL with its separator takes 3 bytes.
    int capacity = (int) Math.min(BUFFER_BYTE_COUNT, 3 * batch.getByteCount() + 3);
    if (buffer.length < capacity) {
      buffer = new byte[capacity];
    }
    TextColumn[] columns = batch.columns().toArray(TextColumn[]::new);
    for (int row = 0; row < batch.rowCount(); row++) {
      for (TextColumn column : columns) {
        writeValue(column, row);
        buffer[length++] = '\t';
      }
      buffer[length - 1] = '\n';
    }
    flushBuffer();
  }

  /** Leaves space for the separator. */
  private void writeValue(TextColumn column, int row) {
    flushIfFull();
    if (column.isNull(row)) {
      buffer[length++] = '\\';
      buffer[length++] = 'N';
      return;
    }
    byte[] bytes = column.getBytes();
    for (int index = column.getOffset(row); index < column.getOffset(row + 1); index++) {
      flushIfFull();
      byte value = bytes[index];
      if (value == '\\' || value == '\t' || value == '\n' || value == '\r') {
        buffer[length++] = '\\';
        value = (byte) (value == '\t' ? 't' : value == '\n' ? 'n' : value == '\r' ? 'r' : '\\');
      }
      buffer[length++] = value;
    }
  }

  private void flushIfFull() {
    if (length + 3 > buffer.length) {
      flushBuffer();
    }
  }

  private void flushBuffer() {
    writer.writeBytes(buffer, 0, length);
    length = 0;
  }
}
