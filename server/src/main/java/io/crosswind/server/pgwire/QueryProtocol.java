package io.crosswind.server.pgwire;

import com.google.common.collect.MapMaker;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.postgres.MessageWriter;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.RowSink;
import io.crosswind.server.sql.parser.CopyOptions;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.parser.StatementParser;
import io.crosswind.server.sql.session.Portal;
import io.crosswind.server.sql.session.PreparedStatement;
import io.crosswind.server.sql.session.Session;
import io.crosswind.server.sql.session.SessionObjects;
import io.crosswind.server.sql.session.TransactionStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the messages of the simple and the extended query protocol for one session. */
final class QueryProtocol {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryProtocol.class);

  private final Session session;
  private final SessionActivity activity;
  private final SessionObjects objects;
  private final MessageQueue messages;
  private final BackendWriter writer;
  private final BinaryFormat binaryFormat;
  private final InsertBatch inserts;

  /** By the identity of each prepared statement, which its portals share, the start of its text. */
  private final Map<Statement, String> statementTexts = new MapMaker().weakKeys().makeMap();

  private boolean isRequestOpen;
  private boolean isSkippingToSync;
  private boolean followsExecute;

  QueryProtocol(
      Session session,
      SessionActivity activity,
      MessageQueue messages,
      BackendWriter writer,
      BinaryFormat binaryFormat) {
    this.session = session;
    this.activity = activity;
    this.messages = messages;
    this.writer = writer;
    this.binaryFormat = binaryFormat;
    objects = session.getObjects();
    inserts = new InsertBatch(session, writer);
  }

  /**
   * Executes one message; false for Terminate. Throws QueryException only if the connection must
   * end.
   */
  boolean processMessage(FrontendMessage message) throws IOException {
    char type = message.getType();
    if (type == 'X') {
      return false;
    }
    if ("QPBDECHSFdcf".indexOf(type) < 0) {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION, "invalid frontend message type %d".formatted((int) type));
    }
    // A client may send the rest of a COPY that has failed.
    if ((isSkippingToSync && type != 'S') || "dcf".indexOf(type) >= 0) {
      flushPendingError();
      return true;
    }
    // As in PostgreSQL, Close, Flush and Sync start neither a statement nor a transaction.
    if ("CHS".indexOf(type) < 0) {
      startStatement();
      followsExecute = type == 'E';
    }
    try {
      dispatchInOrder(message);
    } catch (UncheckedIOException failure) {
      throw failure;
    } catch (RuntimeException failure) {
      QueryError error = QueryError.fromThrowable(failure);
      if (!(failure instanceof QueryException)) {
        LOGGER.error("Executing a client message failed", failure);
      }
      session.abortStatement();
      writer.writeError(error);
      isSkippingToSync = true;
    }
    if (type == 'S' || type == 'Q' || type == 'F') {
      isSkippingToSync = false;
      isRequestOpen = false;

      activity.finishRequest();
      writer.sendReady(session.getParameters(), session.getStatus());
    }
    if (!isRequestOpen) {
      objects.releaseCatalog();
    }
    flushPendingError();
    return true;
  }

  private void startStatement() {
    if (!isRequestOpen) {
      isRequestOpen = true;
      session.startRequest();
    } else if (followsExecute) {
      // The client may have paused within its pipeline.
      session.startStatement();
    }
  }

  /** An error shares a packet with ReadyForQuery if the client's Sync has already arrived. */
  private void flushPendingError() {
    if (isSkippingToSync && !messages.hasMessage()) {
      writer.flush();
    }
  }

  /** Only Bind, Describe and Execute may pass deferred inserts, and their errors never do. */
  private void dispatchInOrder(FrontendMessage message) throws IOException {
    if ("BDE".indexOf(message.getType()) < 0) {
      inserts.flush();
    }
    try {
      dispatchMessage(message);
    } catch (QueryException failure) {
      inserts.flush();
      throw failure;
    }
  }

  private void dispatchMessage(FrontendMessage message) throws IOException {
    switch (message.getType()) {
      case 'Q' -> executeSimpleQuery(message.readString());
      case 'P' -> parseStatement(message);
      case 'B' -> bindPortal(message);
      case 'D' -> describeObject(message);
      case 'E' -> executePortal(message);
      case 'C' -> closeObject(message);
      case 'H' -> {
        // The client may pause now, and the pause must not count as query time.
        isRequestOpen = false;
        if (!messages.hasMessage()) {
          activity.pauseRequest();
        }
        writer.flush();
      }
      case 'F' ->
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED, "the function call protocol is not supported");
      default -> session.finishRequest(); // Sync.
    }
  }

  private void executeSimpleQuery(String sql) {
    List<SqlFragment> statements = StatementParser.splitStatements(sql);
    if (statements.isEmpty()) {
      session.finishRequest();
      writer.writeEmptyMessage('I');
    }
    session.checkSyntaxBeforeCommit(sql, statements);
    for (int index = 0; index < statements.size(); index++) {
      activity.startStatement(statements.get(index).sql());
      String commandTag =
          executeSimpleStatement(StatementParser.parseStatement(statements.get(index)), true);
      // The last tag tells the client that the implicit transaction has committed.
      if (index == statements.size() - 1) {
        session.finishRequest();
      }
      writer.writeCommandComplete(commandTag);
    }
    objects.closePortal("");
  }

  /**
   * Returns the command tag. If {@code mayRepeat}, a query whose result columns changed at a source
   * runs once more.
   */
  private String executeSimpleStatement(Statement statement, boolean mayRepeat) {
    Portal portal =
        session.bindPortal("", session.prepareStatement(statement, List.of()), List.of(), null);
    var sink =
        new DeferredRowSink(
            createSink(
                portal,
                () ->
                    objects
                        .describeToClient(portal)
                        .ifPresent(
                            columns -> writer.writeRowDescription(columns, portal::isBinary))));
    try {
      return session
          .executePortal(portal, Long.MAX_VALUE, false, sink, this::openCopyData)
          .orElseThrow();
    } catch (QueryException failure) {
      if (!mayRepeat
          || sink.hasStarted()
          || failure.getError().kind() != QueryError.Kind.SCHEMA_CHANGED
          || !(statement instanceof Statement.WithQuery
              || (statement instanceof Statement.Fetch fetch
                  && session.tryReopenCursor(fetch.cursor())))) {
        throw failure;
      }
      objects.closePortal("");
      return executeSimpleStatement(statement, false);
    }
  }

  private void parseStatement(FrontendMessage message) {
    String name = message.readString();
    if (name.isEmpty()) {
      objects.removeStatement(name);
    }
    String sql = message.readString();
    activity.startStatement(sql);
    Statement statement = StatementParser.parseSingleStatement(sql);
    statementTexts.put(statement, SessionActivity.truncateSql(sql));
    objects.addStatement(
        name, session.prepareStatement(statement, message.readList(message::readInt)));
    writer.writeEmptyMessage('1');
  }

  private void bindPortal(FrontendMessage message) {
    String portalName = message.readString();
    PreparedStatement prepared = objects.getStatement(message.readString());
    inserts.flushUnlessExtendedBy(prepared.statement());
    List<Boolean> formats = message.readFormats();
    List<byte @Nullable []> values = message.<byte @Nullable []>readList(message::readValue);
    List<Integer> typeOids = session.resolveParameterTypes(prepared);
    if (values.size() != typeOids.size()
        || (formats.size() > 1 && formats.size() != values.size())) {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters and %d formats, but the statement requires %d"
              .formatted(values.size(), formats.size(), typeOids.size()));
    }
    List<@Nullable String> texts =
        binaryFormat.decodeParameters(
            typeOids, values, formats, session.getParameters().toSettings());
    session.bindPortal(portalName, prepared, texts, message.readFormats());
    inserts.writeResponse(() -> writer.writeEmptyMessage('2'));
  }

  private void describeObject(FrontendMessage message) {
    if (readIsStatement(message)) {
      inserts.flush();
      PreparedStatement prepared = objects.getStatement(message.readString());
      Optional<List<ResultColumn>> columns = objects.describeToClient(prepared);
      writer.writeParameterDescription(prepared.parameterTypeOids());
      writeDescription(columns, _ -> false);
    } else {
      Portal portal = objects.getPortal(message.readString());
      inserts.flushUnlessExtendedBy(portal.getStatement());
      Optional<List<ResultColumn>> columns = objects.describeToClient(portal);
      inserts.writeResponse(() -> writeDescription(columns, portal::isBinary));
    }
  }

  private void writeDescription(Optional<List<ResultColumn>> columns, IntPredicate isBinary) {
    columns.ifPresentOrElse(
        present -> writer.writeRowDescription(present, isBinary),
        () -> writer.writeEmptyMessage('n'));
  }

  private void executePortal(FrontendMessage message) throws IOException {
    Portal portal = objects.getPortal(message.readString());
    int rowLimit = message.readInt();
    activity.startStatement(
        statementTexts.getOrDefault(
            portal.getStatement(),
            portal.getStatement() instanceof Statement.WithQuery cursor
                ? cursor.query().sql()
                : ""));
    if (inserts.tryDefer(portal)) {
      return;
    }
    // Outside a transaction block, Sync closes the portal, so the rows past the limit are not
    // needed.
    boolean isFinalRead =
        rowLimit > 0
            && session.getStatus() == TransactionStatus.IDLE
            && messages.peekMessage().getType() == 'S';
    Optional<String> commandTag =
        session.executePortal(
            portal,
            rowLimit > 0 ? rowLimit : Long.MAX_VALUE,
            isFinalRead,
            createSink(portal, () -> {}),
            this::openCopyData);
    if (portal.getStatement() instanceof Statement.Empty) {
      writer.writeEmptyMessage('I');
    } else {
      commandTag.ifPresentOrElse(writer::writeCommandComplete, () -> writer.writeEmptyMessage('s'));
    }
  }

  private void closeObject(FrontendMessage message) {
    if (readIsStatement(message)) {
      objects.removeStatement(message.readString());
    } else {
      objects.closePortal(message.readString());
    }
    writer.writeEmptyMessage('3');
  }

  private static boolean readIsStatement(FrontendMessage message) {
    char kind = message.readCharacter();
    if (kind != 'S' && kind != 'P') {
      throw new QueryException(
          SqlState.PROTOCOL_VIOLATION,
          "invalid object kind %d: expected S or P".formatted((int) kind));
    }
    return kind == 'S';
  }

  private RowSink createSink(Portal portal, Runnable descriptionWriter) {
    if (!(portal.getStatement() instanceof Statement.Copy copy)) {
      return new DataRowWriter(writer, portal, binaryFormat, descriptionWriter);
    }
    boolean isBinary = copy.options().format() == CopyOptions.Format.BINARY;
    Runnable responseWriter = () -> writeCopyResponse('H', portal.getColumns().size(), isBinary);
    return isBinary
        ? new DataRowWriter(writer, portal, binaryFormat, responseWriter)
        : new CopyTextWriter(writer, portal.getColumns(), copy.options(), responseWriter);
  }

  private InputStream openCopyData(
      int columnCount, boolean isBinary, CancellationToken cancellation) {
    writeCopyResponse('G', columnCount, isBinary);
    writer.flush();
    return new CopyDataReader(messages, cancellation);
  }

  private void writeCopyResponse(char type, int columnCount, boolean isBinary) {
    int formatCode = isBinary ? 1 : 0;
    MessageWriter response =
        writer.startMessage(type).writeByte(formatCode).writeShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      response.writeShort(formatCode);
    }
    writer.finishMessage();
  }
}
