package io.crosswind.server.pgwire;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.postgres.MessageWriter;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.parameter.SessionParameters;
import io.crosswind.server.sql.session.Notice;
import io.crosswind.server.sql.session.Session;
import io.crosswind.server.sql.session.TransactionStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the server's messages. I/O failures are thrown as UncheckedIOException. */
final class BackendWriter {
  private static final int FLUSH_BYTE_COUNT = 64 * 1024;

  private final MessageWriter output;

  private final Map<String, String> reportedParameters = new HashMap<>();
  private SessionParameters lastParameters = new SessionParameters(Map.of(), Map.of());

  BackendWriter(OutputStream stream) {
    output = new MessageWriter(stream);
  }

  /** Starts a message whose fields the caller writes, before {@link #finishMessage}. */
  MessageWriter startMessage(char type) {
    return output.startMessage(type);
  }

  /**
   * Sends a message for each row from {@code startRow} up to {@code endRow}. {@code formatter}
   * starts the message of a row and writes its fields.
   */
  void sendRows(int startRow, int endRow, ObjIntConsumer<MessageWriter> formatter) {
    for (int row = startRow; row < endRow; row++) {
      formatter.accept(output, row);
      finishMessage();
    }
    flush();
  }

  void finishMessage() {
    output.finishMessage();
    if (output.getBufferedByteCount() >= FLUSH_BYTE_COUNT) {
      flush();
    }
  }

  void writeEmptyMessage(char type) {
    startMessage(type);
    finishMessage();
  }

  void writeCommandComplete(String commandTag) {
    startMessage('C').writeString(commandTag);
    finishMessage();
  }

  void writeRowDescription(List<ResultColumn> columns, IntPredicate isBinary) {
    startMessage('T').writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      // The origin table and attribute number are 0, as for a computed column.
      output.writeString(column.name()).writeInt(0).writeShort(0);
      output
          .writeInt(column.typeOid())
          .writeShort(column.typeLength())
          .writeInt(column.typeModifier());
      output.writeShort(isBinary.test(index) ? 1 : 0);
    }
    finishMessage();
  }

  void writeParameterDescription(List<Integer> typeOids) {
    startMessage('t').writeShort(typeOids.size());
    typeOids.forEach(output::writeInt);
    finishMessage();
  }

  void sendNotice(Notice notice) {
    writeReport('N', notice.severity(), QueryError.of(notice.sqlState(), notice.message()));
    flush();
  }

  void writeError(QueryError error) {
    writeReport('E', "ERROR", error);
  }

  void sendFatalError(QueryError error) {
    writeReport('E', "FATAL", error);
    flush();
  }

  /** Reports the parameters that have changed, then ReadyForQuery. */
  void sendReady(SessionParameters parameters, TransactionStatus status) {
    if (!parameters.equals(lastParameters)) {
      lastParameters = parameters;
      parameters.getReportedValues().forEach(this::writeParameterIfChanged);
    }
    startMessage('Z')
        .writeByte(
            switch (status) {
              case IDLE -> 'I';
              case IN_BLOCK -> 'T';
              case FAILED -> 'E';
            });
    finishMessage();
    flush();
    output.shrinkBuffer();
  }

  void flush() {
    try {
      if (output.getBufferedByteCount() > 0) {
        output.flush();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void writeParameterIfChanged(String name, String value) {
    if (!value.equals(reportedParameters.put(name, value))) {
      startMessage('S').writeString(name).writeString(value);
      finishMessage();
    }
  }

  private void writeReport(char type, String severity, QueryError error) {
    startMessage(type);
    writeField('S', severity);
    writeField('V', severity);
    writeField('C', error.sqlState());
    writeField('M', error.message());
    writeField('D', error.detail());
    writeField('H', error.hint());
    writeField('P', error.position() > 0 ? Integer.toString(error.position()) : null);
    // pgjdbc prepares the statement again only if the error names this routine of PostgreSQL.
    writeField('R', error.equals(Session.RESULT_TYPE_CHANGED) ? "RevalidateCachedQuery" : null);
    output.writeByte(0);
    finishMessage();
  }

  private void writeField(char code, @Nullable String value) {
    if (value != null) {
      output.writeByte(code).writeString(value.replace('\0', '?'));
    }
  }
}
