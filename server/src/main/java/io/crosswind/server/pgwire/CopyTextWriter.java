package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.postgres.MessageWriter;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.RowSink;
import io.crosswind.server.sql.parser.CopyOptions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Writes the rows of COPY TO STDOUT in text or CSV format, byte for byte as PostgreSQL does. */
final class CopyTextWriter implements RowSink {
  private static final byte[] END_MARKER = {'\\', '.'};

  private final BackendWriter writer;
  private final List<ResultColumn> columns;
  private final CopyOptions options;
  private final Runnable headerWriter;
  private final boolean isCsv;
  private final byte[] nullText;
  private final boolean[] isQuoteForced;

  /** By unsigned byte: in text, what follows its backslash; in CSV, non-zero if it needs quotes. */
  private final byte[] specialBytes = new byte[256];

  CopyTextWriter(
      BackendWriter writer,
      List<ResultColumn> columns,
      CopyOptions options,
      Runnable headerWriter) {
    this.writer = writer;
    this.columns = columns;
    this.options = options;
    this.headerWriter = headerWriter;
    isCsv = options.format() == CopyOptions.Format.CSV;
    nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    List<String> names = columns.stream().map(ResultColumn::name).toList();
    Set<String> forcedNames = options.forceQuoteColumns();
    for (String name : forcedNames) {
      if (!name.equals("*") && !names.contains(name)) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(name));
      }
    }
    isQuoteForced = new boolean[names.size()];
    for (int index = 0; index < isQuoteForced.length; index++) {
      isQuoteForced[index] = forcedNames.contains("*") || forcedNames.contains(names.get(index));
    }
    specialBytes[options.delimiter()] = options.delimiter();
    String special = isCsv ? "\n\r" + (char) options.quote() : "\b\f\n\r\t\013\\";
    for (int index = 0; index < special.length(); index++) {
      specialBytes[special.charAt(index)] = (byte) "bfnrtv\\".charAt(index);
    }
  }

  @Override
  public void startRows() {
    headerWriter.run();
    if (options.hasHeader()) {
      MessageWriter message = writer.startMessage('d');
      for (int index = 0; index < columns.size(); index++) {
        byte[] name = columns.get(index).name().getBytes(StandardCharsets.UTF_8);
        writeDelimiter(message, index);
        writeValue(message, name, 0, name.length, false);
      }
      message.writeByte('\n');
      writer.finishMessage();
    }
  }

  @Override
  public void writeRows(Batch batch, int startRow, int endRow) {
    TextColumn[] values = batch.columns().toArray(TextColumn[]::new);
    writer.sendRows(
        startRow,
        endRow,
        (message, row) -> {
          message.startMessage('d');
          for (int index = 0; index < isQuoteForced.length; index++) {
            TextColumn column = values[index];
            writeDelimiter(message, index);
            if (column.isNull(row)) {
              message.writeBytes(nullText);
            } else {
              writeValue(
                  message,
                  column.getBytes(),
                  column.getOffset(row),
                  column.getOffset(row + 1),
                  isQuoteForced[index]);
            }
          }
          message.writeByte('\n');
        });
  }

  @Override
  public void finishRows() {
    writer.writeEmptyMessage('c');
  }

  private void writeDelimiter(MessageWriter message, int columnIndex) {
    if (columnIndex > 0) {
      message.writeByte(options.delimiter());
    }
  }

  private void writeValue(
      MessageWriter message, byte[] bytes, int start, int end, boolean isForced) {
    if (!isCsv) {
      int runStart = start;
      for (int index = findSpecialByte(bytes, start, end);
          index < end;
          index = findSpecialByte(bytes, runStart, end)) {
        message.writeBytes(bytes, runStart, index - runStart);
        message.writeByte('\\').writeByte(specialBytes[bytes[index]]);
        runStart = index + 1;
      }
      message.writeBytes(bytes, runStart, end - runStart);
    } else if (isForced || needsQuotes(bytes, start, end)) {
      message.writeByte(options.quote());
      for (int index = start; index < end; index++) {
        if (bytes[index] == options.quote() || bytes[index] == options.escape()) {
          message.writeByte(options.escape());
        }
        message.writeByte(bytes[index]);
      }
      message.writeByte(options.quote());
    } else {
      message.writeBytes(bytes, start, end - start);
    }
  }

  private boolean needsQuotes(byte[] bytes, int start, int end) {
    return findSpecialByte(bytes, start, end) < end
        || Arrays.equals(bytes, start, end, nullText, 0, nullText.length)
        || (isQuoteForced.length == 1
            && Arrays.equals(bytes, start, end, END_MARKER, 0, END_MARKER.length));
  }

  private int findSpecialByte(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && specialBytes[bytes[index] & 0xff] == 0) {
      index++;
    }
    return index;
  }
}
