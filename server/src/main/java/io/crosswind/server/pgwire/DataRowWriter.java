package io.crosswind.server.pgwire;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.postgres.MessageWriter;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.RowSink;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.session.Portal;
import java.nio.charset.StandardCharsets;

/** Writes a portal's rows as DataRow messages, or as the CopyData messages of a binary COPY. */
final class DataRowWriter implements RowSink {
  private static final byte[] COPY_SIGNATURE =
      "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  private final BackendWriter writer;
  private final Portal portal;
  private final BinaryFormat binaryFormat;
  private final Runnable headerWriter;
  private final boolean isCopy;
  private boolean needsCopySignature;

  /** {@code headerWriter} runs once the query is accepted. */
  DataRowWriter(
      BackendWriter writer, Portal portal, BinaryFormat binaryFormat, Runnable headerWriter) {
    this.writer = writer;
    this.portal = portal;
    this.binaryFormat = binaryFormat;
    this.headerWriter = headerWriter;
    isCopy = portal.getStatement() instanceof Statement.Copy;
    needsCopySignature = isCopy;
  }

  @Override
  public void startRows() {
    headerWriter.run();
  }

  @Override
  public void writeRows(Batch batch, int startRow, int endRow) {
    int columnCount = portal.getColumns().size();
    TextColumn[] columns = new TextColumn[columnCount];
    int[] skippedRowCounts = new int[columnCount];
    for (int index = 0; index < columnCount; index++) {
      ColumnVector column = batch.vectors().get(index);
      ResultColumn definition = portal.getBatchColumn(index);
      if (portal.isBinary(index) && !BinaryFormat.isText(definition.typeOid())) {
        columns[index] =
            binaryFormat.encodeColumn(definition, column, startRow, endRow, portal.getSettings());
        skippedRowCounts[index] = startRow;
      } else {
        columns[index] = column.toText();
      }
    }
    int signatureRow = needsCopySignature ? startRow : -1;
    needsCopySignature &= startRow == endRow;
    writer.sendRows(
        startRow,
        endRow,
        (message, row) -> {
          message.startMessage(isCopy ? 'd' : 'D');
          if (row == signatureRow) {
            writeCopySignature(message);
          }
          message.writeShort(columnCount);
          for (int index = 0; index < columnCount; index++) {
            message.writeValue(columns[index], row - skippedRowCounts[index]);
          }
        });
  }

  @Override
  public void finishRows() {
    if (isCopy) {
      MessageWriter message = writer.startMessage('d');
      if (needsCopySignature) {
        writeCopySignature(message);
      }
      message.writeShort(-1);
      writer.finishMessage();
      writer.writeEmptyMessage('c');
    }
  }

  /** Clients expect the signature, flags and extension length in the first row's message. */
  private static void writeCopySignature(MessageWriter message) {
    message.writeBytes(COPY_SIGNATURE).writeInt(0).writeInt(0);
  }
}
