package io.crosswind.server.sql.session;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.security.Client;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.evaluation.RowSink;
import io.crosswind.server.sql.evaluation.RowStream;
import io.crosswind.server.sql.parameter.SessionParameters;
import io.crosswind.server.sql.parser.CopyOptions;
import io.crosswind.server.sql.parser.CopyParser;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.parser.StatementParser;
import io.crosswind.server.sql.parser.TokenCursor;
import io.crosswind.server.sql.temporary.ImportedTypeOids;
import io.crosswind.server.sql.temporary.TableEditor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client's session: it prepares, binds and executes statements. */
public final class Session implements AutoCloseable {
  public static final QueryError RESULT_TYPE_CHANGED =
      QueryError.of(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");

  private final QueryDispatcher dispatcher;
  private final SessionRole role;
  private final SessionObjects objects;
  private final Transaction transaction;
  private final QueryStarter queryStarter;
  private final StateChanger stateChanger;
  private final Supplier<ViewWriter> viewWriter;
  private final TableWriter tableWriter;
  private final ImportedTypeOids importedTypeOids;
  private volatile CancellationToken request = new CancellationToken();
  private volatile @Nullable QueryError endReason;
  private long receivedNanos;

  /** {@code startupParameters} are applied like SET, and become the values that RESET restores. */
  public Session(
      QueryDispatcher dispatcher,
      Client client,
      int processId,
      List<Map.Entry<String, String>> startupParameters,
      Consumer<Notice> notices) {
    this.dispatcher = dispatcher;
    role = new SessionRole(dispatcher.getAccessControl(), client);
    objects = new SessionObjects(dispatcher.createMemoryAccount(client));
    SessionParameters initialParameters =
        dispatcher
            .createParameters(client, startupParameters)
            .withValue(SessionParameters.BACKEND_PID, Integer.toString(processId));

    viewWriter = () -> dispatcher.createViewWriter(role.resolveClient(getParameters()), notices);
    transaction =
        new Transaction(
            initialParameters,
            dispatcher.createMemoryAccount(client),
            notices,
            objects,
            pending -> viewWriter.get().commitViews(pending),
            dispatcher.createViewWriter(client, notices).views()::isConfigured);
    queryStarter = new QueryStarter(dispatcher, role, transaction, notices);
    stateChanger =
        new StateChanger(initialParameters, transaction, objects, role, dispatcher.getEvaluator());
    importedTypeOids = new ImportedTypeOids(dispatcher.getEvaluator());
    tableWriter =
        new TableWriter(
            transaction,
            dispatcher.getAccessControl().isServiceAccount(client),
            importedTypeOids,
            () ->
                new TableEditor(
                    dispatcher.getEvaluator(),
                    role.resolveClient(getParameters()).userName(),
                    getParameters(),
                    transaction.getClock().getTimes(),
                    request,
                    transaction::advanceSequences),
            () -> dispatcher.installLatestViews(getParameters(), request),
            () -> dispatcher.createMemoryAccount(client),
            notices);
  }

  public SessionObjects getObjects() {
    return objects;
  }

  public SessionParameters getParameters() {
    return transaction.getParameters();
  }

  public TransactionStatus getStatus() {
    return transaction.getStatus();
  }

  /** Starts the work up to the next synchronization point. Earlier cancellations are forgotten. */
  public void startRequest() {
    request = new CancellationToken();
    Optional.ofNullable(endReason).ifPresent(request::cancel);
    startStatement();
  }

  /** Cancels the current request and every later one. Thread-safe. */
  public void cancelAllRequests(QueryError reason) {
    endReason = reason;
    request.cancel(reason);
  }

  /** Cancels the current request, if there is one. Thread-safe. */
  public void cancelRequest() {
    request.cancel(LocalEvaluator.CANCELLED_BY_USER);
  }

  /** Commits an implicit transaction, which can fail if it has changed saved views. */
  public void finishRequest() {
    transaction.commitImplicitTransaction();
  }

  /**
   * As in PostgreSQL, a syntax error in {@code sql} prevents a COMMIT among its earlier {@code
   * statements}.
   */
  public void checkSyntaxBeforeCommit(String sql, List<SqlFragment> statements) {
    if (statements.reversed().stream()
        .skip(1)
        .anyMatch(text -> new TokenCursor(text).acceptAnyToken("commit", "end"))) {
      dispatcher
          .getEvaluator()
          .checkSyntax(sql.replaceFirst("^\uFEFF", " "), role.login().userName(), request);
    }
  }

  public void abortStatement() {
    transaction.abortStatement();
  }

  public PreparedStatement prepareStatement(Statement statement, List<Integer> parameterTypeOids) {
    transaction.requireNotFailed(statement);

    if (statement instanceof Statement.CallFunctions calls) {
      return new PreparedStatement(
          statement,
          SessionFunctions.inferParameterTypes(calls, parameterTypeOids),
          null,
          receivedNanos);
    }
    if (statement instanceof Statement.ChangeTable change) {
      return new PreparedStatement(
          statement,
          tableWriter.inferParameterTypes(change, parameterTypeOids),
          null,
          receivedNanos);
    }
    if (!(statement instanceof Statement.WithQuery withQuery)) {
      return new PreparedStatement(statement, parameterTypeOids, null, receivedNanos);
    }
    if (statement instanceof Statement.InsertQuery insert) {
      var _ = tableWriter.getTable(insert.table(), insert);
    }
    return analyzeStatement(
        withQuery,
        parameterTypeOids,
        getParameters(),
        transaction.getClock().getTimes(),
        transaction.createContext(
            withQuery.query().sql(), statement instanceof Statement.InsertQuery));
  }

  private PreparedStatement analyzeStatement(
      Statement.WithQuery statement,
      List<Integer> parameterTypeOids,
      SessionParameters parameters,
      QueryClock clock,
      QueryContext context) {
    Function<SqlFragment, AnalyzedQuery> analysis =
        text ->
            dispatcher
                .getRequests()
                .analyzeQuery(
                    role.resolveClient(parameters),
                    text,
                    parameterTypeOids,
                    parameters,
                    context,
                    request);
    SqlFragment queryText = statement.query();
    // The analysis of a transaction's first statement has its date.
    if (!clock.transactionTime().equals(clock.statementTime())) {
      int offset = queryText.characterOffset();
      var days =
          new RelativeDays(
              dispatcher.getEvaluator().getDatabase(),
              parameters.toSettings(),
              clock.transactionTime(),
              /* replacesNow= */ false);
      queryText =
          new SqlFragment(
              days.replaceInSql(
                  queryText.sql(), sql -> analysis.apply(new SqlFragment(sql, offset))),
              offset);
    }
    AnalyzedQuery query = analysis.apply(queryText);
    if (statement instanceof Statement.Copy copy) {
      SqlFragment text =
          CopyParser.resolveQuery(copy, query, transaction.getTables()::getGeneratedColumns);
      query = text.equals(copy.query()) ? query : analysis.apply(text);
    }
    return new PreparedStatement(
        statement,
        query.listClientParameterTypeOids(),
        query,
        dispatcher.pinViews(query, context),
        receivedNanos);
  }

  /**
   * Creates a portal.
   *
   * @param binaryFormats none for text, one for all columns or one for each column; null if the
   *     statement decides, as in the simple protocol
   */
  public Portal bindPortal(
      String name,
      PreparedStatement statement,
      List<@Nullable String> parameterValues,
      @Nullable List<Boolean> binaryFormats) {
    transaction.requireNotFailed(statement.statement());
    if (parameterValues.size() != statement.parameterTypeOids().size()) {
      throw new QueryException(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $%d".formatted(statement.parameterTypeOids().size()));
    }
    PreparedStatement prepared = refreshAnalysis(statement);
    List<ResultColumn> columns = objects.describeColumns(prepared).orElse(List.of());
    List<Boolean> formats = binaryFormats == null ? List.of() : binaryFormats;
    SessionParameters parameters = getParameters();
    if (prepared.statement() instanceof Statement.Copy copy) {
      columns = prepared.getQuery().columns();
      formats = List.of(copy.options().format() == CopyOptions.Format.BINARY);
    } else if (prepared.statement() instanceof Statement.TableWrite && prepared.query() != null) {
      parameters = OutputSettings.selectForStorage(prepared.getQuery(), parameters);
    } else if (prepared.statement() instanceof Statement.Fetch fetch) {
      Portal cursor = objects.getPortal(fetch.cursor());
      parameters = cursor.parameters;
      formats = binaryFormats == null ? List.of(cursor.isBinary(0)) : binaryFormats;
    }
    List<@Nullable String> allValues = new ArrayList<>(parameterValues);
    if (prepared.query() != null) {
      allValues.addAll(transaction.getTables().formatArrays(prepared.getQuery().temporaryTables()));
    }
    var portal =
        new Portal(
            prepared,
            allValues,
            parameters,
            transaction.getClock().getTimes(),
            columns,
            Portal.expandFormats(formats, columns));
    PortalFormats.chooseForStatement(portal, objects, dispatcher.getEvaluator().getCatalog());
    return addPortal(name, portal);
  }

  private Portal addPortal(String name, Portal portal) {
    portal.savepointCount = transaction.countCreatedSavepoints();
    objects.addPortal(name, portal);
    return portal;
  }

  /**
   * Runs a portal until it has sent {@code maxRowCount} rows, and returns the command tag; empty if
   * the portal is suspended.
   *
   * @param isFinalRead whether the portal is certain to be closed before another execution
   */
  public Optional<String> executePortal(
      Portal portal,
      long maxRowCount,
      boolean isFinalRead,
      RowSink clientSink,
      CopySource copySource) {
    request.throwIfCancelled();
    Statement statement = portal.getStatement();
    transaction.requireNotFailed(statement);
    SessionSettings settings = getParameters().toSettings();
    AnalyzedQuery query =
        (statement instanceof Statement.Fetch fetch ? objects.getPortal(fetch.cursor()) : portal)
            .prepared.query();
    RowSink sink =
        query == null
                || settings.toStageParameters().equals(portal.getSettings().toStageParameters())
            ? clientSink
            : new ReformattingSink(clientSink, portal, query, settings, dispatcher.getEvaluator());
    Optional<String> commandTag =
        switch (statement) {
          case Statement.Select _ -> executeSelect(portal, maxRowCount, isFinalRead, sink);
          case Statement.CallFunctions _ ->
              Optional.of(sendRows(portal, maxRowCount, sink))
                  .filter(rowCount -> rowCount < maxRowCount)
                  .map("SELECT %d"::formatted);
          case Statement.Copy _ -> Optional.of("COPY " + sendRows(portal, Long.MAX_VALUE, sink));
          case Statement.Explain _ ->
              Optional.of("EXPLAIN").filter(_ -> sendRows(portal, maxRowCount, sink) < maxRowCount);
          case Statement.Show _, Statement.ShowAll _ ->
              Optional.of("SHOW").filter(_ -> sendRows(portal, maxRowCount, sink) < maxRowCount);
          case Statement.Fetch fetch -> executeFetch(portal, fetch, maxRowCount, sink);
          case Statement.Declare declare -> Optional.of(declareCursor(portal, declare));
          case Statement.TransactionControl control ->
              Optional.of(transaction.executeControl(control));
          case Statement.StateChange change -> Optional.of(stateChanger.changeState(change));
          case Statement.TableWrite write ->
              Optional.of(
                  tableWriter.executeWrite(
                      write,
                      portal,
                      rows -> sendRows(portal, Long.MAX_VALUE, rows),
                      copySource,
                      request));
          case Statement.ViewWrite write ->
              Optional.of(viewWriter.get().executeWrite(write, portal, transaction, request));
          case Statement.Empty _ -> Optional.of("");
        };
    finishStatement();
    return commandTag;
  }

  /** Runs portals of one INSERT of values, all or none, and returns their command tags. */
  public List<String> executeInserts(List<Portal> portals) {
    request.throwIfCancelled();
    transaction.requireNotFailed(portals.getFirst().getStatement());
    List<String> commandTags =
        tableWriter.changeTable((Statement.ChangeTable) portals.getFirst().getStatement(), portals);
    finishStatement();
    return commandTags;
  }

  @Override
  public void close() {

    objects.closeAllPortals();
    objects.removeAllStatements();
    transaction.close();
  }

  /**
   * Sets {@code statement_timestamp()}, and starts the time that {@code statement_timeout} limits.
   */
  public void startStatement() {
    receivedNanos = System.nanoTime();
    transaction.getClock().startStatement();
  }

  /** The statements of one simple query have their own timeouts, and one timestamp. */
  private void finishStatement() {
    receivedNanos = System.nanoTime();
    transaction.getClock().finishStatement();
  }

  /**
   * Returns the current OIDs of the parameters' types. An imported type's OID changes if it is
   * created again.
   */
  public List<Integer> resolveParameterTypes(PreparedStatement prepared) {
    if (prepared.statement() instanceof Statement.ChangeTable) {
      return importedTypeOids.resolveOids(
          prepared.parameterTypeOids(), getParameters().getTimeoutMillis(), request);
    }
    List<Integer> typeOids = new ArrayList<>(prepared.parameterTypeOids());
    for (int index = 0; index < typeOids.size() && prepared.query() != null; index++) {
      ValueType type = prepared.getQuery().parameterTypes().get(index);
      if (Integer.compareUnsigned(typeOids.get(index), LocalEvaluator.FIRST_USER_OID) >= 0) {
        typeOids.set(
            index, dispatcher.getEvaluator().findTypeOid(type, getParameters().toSettings()));
      }
    }
    return typeOids;
  }

  /** Analyzes a statement of an earlier request again: the catalog or settings may have changed. */
  private PreparedStatement refreshAnalysis(PreparedStatement prepared) {
    if (prepared.query() == null || prepared.receivedNanos() == receivedNanos) {
      return prepared;
    }
    PreparedStatement refreshed =
        prepareStatement(prepared.statement(), resolveParameterTypes(prepared));
    if (!refreshed.getQuery().columns().equals(prepared.getQuery().columns())) {
      throw new QueryException(RESULT_TYPE_CHANGED);
    }
    return refreshed;
  }

  private Optional<String> executeSelect(
      Portal portal, long maxRowCount, boolean isFinalRead, RowSink sink) {
    long readLimit = maxRowCount;
    if (isFinalRead && portal.rows == null) {
      Optional<AnalyzedQuery> limitedQuery =
          dispatcher
              .getRequests()
              .addLimit(
                  role.resolveClient(portal.parameters),
                  portal.prepared.getQuery(),
                  maxRowCount,
                  portal.parameters,
                  portal.prepared.context(),
                  request);
      if (limitedQuery.isPresent()) {
        portal.startRows(
            queryStarter.startQuery(portal, limitedQuery.get(), receivedNanos, request));
        readLimit = Long.MAX_VALUE;
      }
    }
    long rowCount = sendRows(portal, readLimit, sink);
    return rowCount < maxRowCount ? Optional.of("SELECT " + rowCount) : Optional.empty();
  }

  private long sendRows(Portal portal, long maxRowCount, RowSink sink) {
    if (portal.rows == null) {
      portal.startRows(openRows(portal));
    }
    sink.startRows();
    long rowCount = Objects.requireNonNull(portal.rows).transferRows(maxRowCount, sink, request);
    portal.consumedRowCount += rowCount;
    sink.finishRows();
    return rowCount;
  }

  private RowStream openRows(Portal portal) {
    return switch (portal.getStatement()) {
      case Statement.CallFunctions calls ->
          SessionFunctions.evaluateCalls(
              calls,
              portal.parameterValues,
              stateChanger::changeState,
              name -> dispatcher.getEvaluator().readParameter(name, getParameters()));
      case Statement.Explain explain -> {
        QueryRequest query =
            queryStarter.createRequest(portal, portal.prepared.getQuery(), receivedNanos, request);
        List<String> lines =
            dispatcher.explainQuery(role.resolveClient(portal.parameters), query, explain, request);
        yield RowStream.ofRows(1, lines.stream().map(List::of).toList());
      }
      case Statement.Show(String name) ->
          RowStream.ofRows(
              1, List.of(List.of(dispatcher.getEvaluator().readParameter(name, getParameters()))));
      case Statement.ShowAll _ -> {
        List<List<String>> rows = new ArrayList<>();
        new TreeMap<>(getParameters().values())
            .forEach(
                (name, value) -> rows.add(List.of(SessionParameters.getDisplayName(name), value)));
        yield RowStream.ofRows(2, rows);
      }
      default ->
          queryStarter.startQuery(portal, portal.prepared.getQuery(), receivedNanos, request);
    };
  }

  private String declareCursor(Portal portal, Statement.Declare declare) {
    if (!declare.isHeld()) {
      transaction.requireBlock("DECLARE CURSOR");
    }
    PreparedStatement prepared = portal.prepared;
    var select =
        new PreparedStatement(
            new Statement.Select(declare.query()),
            prepared.parameterTypeOids(),
            prepared.query(),
            prepared.context(),
            receivedNanos);
    openCursor(declare.cursor(), select, portal, declare.isBinary()).isHeld = declare.isHeld();
    return "DECLARE CURSOR";
  }

  /** Starts {@code select} with the parameter values and settings of {@code origin}. */
  private Portal openCursor(
      String name, PreparedStatement select, Portal origin, boolean isBinary) {
    List<ResultColumn> columns = select.getQuery().columns();
    BitSet binaryColumns = Portal.expandFormats(List.of(isBinary), columns);
    Portal cursor =
        addPortal(
            name,
            new Portal(
                select,
                origin.parameterValues,
                origin.parameters,
                origin.clock,
                columns,
                binaryColumns));
    cursor.isCursor = true;
    PortalFormats.chooseForCursor(cursor, isBinary, dispatcher.getEvaluator().getCatalog());
    try {
      cursor.startRows(openRows(cursor));
    } catch (QueryException failure) {
      objects.closePortal(name);
      throw failure;
    }
    return cursor;
  }

  /** Analyzes and starts a cursor again after a schema change, unless it has returned a row. */
  public boolean tryReopenCursor(String name) {
    Portal previous = objects.getPortal(name);
    if (previous.rows == null || previous.rows.hasTransferredRows()) {
      return false;
    }
    objects.closePortal(name);
    PreparedStatement select =
        analyzeStatement(
            (Statement.Select) previous.getStatement(),
            previous.prepared.parameterTypeOids(),
            previous.parameters,
            previous.clock,
            previous.prepared.context());
    if (previous.isDescribed) {
      previous.checkColumns(select.getQuery().columns());
    }
    Portal cursor = openCursor(name, select, previous, previous.isBinary(0));
    cursor.isDescribed = previous.isDescribed;
    cursor.isHeld = previous.isHeld;
    cursor.isCommitted = previous.isCommitted;
    cursor.savepointCount = previous.savepointCount;
    return true;
  }

  private Optional<String> executeFetch(
      Portal portal, Statement.Fetch fetch, long maxRowCount, RowSink sink) {
    Portal cursor = objects.getPortal(fetch.cursor());
    if (!(cursor.getStatement() instanceof Statement.Select)) {
      throw new QueryException(
          SqlState.INVALID_CURSOR_NAME, "portal \"%s\" is not a cursor".formatted(fetch.cursor()));
    }

    if (portal.fetchedRowCount == 0) {
      long skippedRowCount = fetch.offset() - (fetch.isAbsolute() ? cursor.consumedRowCount : 0);
      if (skippedRowCount < 0) {
        throw StatementParser.createForwardOnlyError();
      }
      if (skippedRowCount > 0) {
        sendRows(cursor, skippedRowCount, (_, _, _) -> {});
      }
    }
    if (fetch.isMove()) {
      return Optional.of("MOVE " + sendRows(cursor, fetch.maxRowCount(), (_, _, _) -> {}));
    }
    portal.checkColumns(cursor.getColumns());
    long rowCount =
        sendRows(
            cursor,
            Math.min(maxRowCount, fetch.maxRowCount() - portal.fetchedRowCount),
            cursor.includesText
                ? new FormatSelectingSink(sink, portal, cursor.byteaColumns)
                : sink);
    portal.fetchedRowCount += rowCount;
    return rowCount < maxRowCount
        ? Optional.of("FETCH " + portal.fetchedRowCount)
        : Optional.empty();
  }
}
