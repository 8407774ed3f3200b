package io.crosswind.server.sql.session;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.view.SavedView;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.sql.parameter.SessionParameters;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.temporary.SequenceState;
import io.crosswind.server.sql.temporary.TemporaryTable;
import io.crosswind.server.sql.temporary.TemporaryTables;
import io.crosswind.server.sql.view.PendingViews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A session's transaction block and savepoints, and the parameter values, temporary tables and
 * changes of views that they scope. Outside a block, the statements up to the next synchronization
 * point form an implicit transaction.
 */
final class Transaction {
  private static final int MAX_SAVEPOINT_COUNT = 10_000;
  private static final int SAVEPOINT_BYTE_COUNT = 200;

  /**
   * @param effective the values in force, SET LOCAL included
   * @param pending the values that remain after COMMIT
   */
  private record Values(
      SessionParameters effective,
      SessionParameters pending,
      TemporaryTables tables,
      PendingViews views) {
    Values advanceSequences(Map<UUID, SequenceState> statesByStorageId) {
      return new Values(effective, pending, tables.advanceSequences(statesByStorageId), views);
    }
  }

  private record Savepoint(String name, Values values, long number, long byteCount) {}

  private final List<Savepoint> savepoints = new ArrayList<>();

  private final TransactionClock clock = new TransactionClock();

  private final Consumer<Notice> notices;
  private final SessionObjects objects;
  private final Consumer<PendingViews> viewCommitter;
  private final Predicate<String> isConfiguredName;
  private final MemoryAccount tableMemory;
  private long chargedByteCount;
  private long createdSavepointCount;
  private Values committed;
  private Values values;
  private TransactionStatus status = TransactionStatus.IDLE;

  /** If {@code viewCommitter} throws, the transaction is rolled back. */
  Transaction(
      SessionParameters parameters,
      MemoryAccount tableMemory,
      Consumer<Notice> notices,
      SessionObjects objects,
      Consumer<PendingViews> viewCommitter,
      Predicate<String> isConfiguredName) {
    this.isConfiguredName = isConfiguredName;
    this.tableMemory = tableMemory;
    this.notices = notices;
    this.objects = objects;
    this.viewCommitter = viewCommitter;
    committed = new Values(parameters, parameters, TemporaryTables.EMPTY, PendingViews.EMPTY);
    values = committed;
  }

  TransactionClock getClock() {
    return clock;
  }

  TransactionStatus getStatus() {
    return status;
  }

  SessionParameters getParameters() {
    return values.effective();
  }

  void changeParameters(UnaryOperator<SessionParameters> change, boolean isLocal) {
    values =
        new Values(
            change.apply(values.effective()),
            isLocal ? values.pending() : change.apply(values.pending()),
            values.tables(),
            values.views());
  }

  /** Returns whether the client has made this transaction read-only. */
  boolean isReadOnly() {
    String readOnly = getParameters().findAssignedValue(SessionParameters.READ_ONLY);
    return "on"
        .equals(
            readOnly == null
                ? committed.effective().findAssignedValue(SessionParameters.DEFAULT_READ_ONLY)
                : readOnly);
  }

  void setReadOnly(boolean isReadOnly) {
    changeParameters(
        parameters -> parameters.withValue(SessionParameters.READ_ONLY, isReadOnly ? "on" : "off"),
        true);
  }

  TemporaryTables getTables() {
    return values.tables();
  }

  /** Throws SQLSTATE 53200 if the user has no memory for them. */
  void changeTables(TemporaryTables tables) {
    changeValues(new Values(values.effective(), values.pending(), tables, values.views()));
  }

  /** A rollback does not restore the values of sequences. */
  void advanceSequences(List<SequenceState> states) {
    if (states.isEmpty()) {
      return;
    }
    Map<UUID, SequenceState> statesByStorageId = Maps.uniqueIndex(states, SequenceState::storageId);
    values = values.advanceSequences(statesByStorageId);
    committed = committed.advanceSequences(statesByStorageId);
    savepoints.replaceAll(savepoint ->
        new Savepoint(
            savepoint.name(),
            savepoint.values().advanceSequences(statesByStorageId),
            savepoint.number(),
            savepoint.byteCount()));
  }

  PendingViews getViews() {
    return values.views();
  }

  /** Throws SQLSTATE 53200 if the user has no memory for them. */
  void changeViews(PendingViews views) {
    changeValues(new Values(values.effective(), values.pending(), values.tables(), views));
  }

  /** Returns what the analysis of {@code sql} must know of this transaction. */
  QueryContext createContext(String sql, boolean isInsert) {
    return new QueryContext(
        values.views().listDefinitions(isConfiguredName),
        values.views().listAbsentNames(),
        values.tables().listMentionedTables(sql),
        isInsert,
        Map.of(),
        List.of(),
        /* isTableInput= */ false,
        /* includesText= */ false);
  }

  /** Counts every savepoint since the session started. */
  long countCreatedSavepoints() {
    return createdSavepointCount;
  }

  /** Charges the memory of every version that a rollback can restore, too. */
  private void changeValues(Values current) {
    Set<TemporaryTable> tables = Sets.newIdentityHashSet();
    Set<SavedView> views = Sets.newIdentityHashSet();
    Stream.concat(Stream.of(current, committed), savepoints.stream().map(Savepoint::values))
        .forEach(version -> {
          tables.addAll(version.tables().tablesByName().values());
          views.addAll(version.views().savedViews().values());
        });
    long byteCount =
        TemporaryTable.countSharedBytes(tables)
            + views.stream().mapToLong(SavedView::countCharacters).sum();
    tableMemory.addBytes(byteCount - chargedByteCount);
    chargedByteCount = byteCount;
    values = current;
  }

  /** Ends the session, which rolls back an open transaction. */
  void close() {
    tableMemory.close();
    endTransaction(false);
  }

  void requireNotFailed(Statement statement) {
    if (status == TransactionStatus.FAILED
        && !(statement instanceof Statement.End
            || statement instanceof Statement.RollbackTo
            || statement instanceof Statement.Empty)) {
      throw new QueryException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void requireBlock(String command) {
    if (status == TransactionStatus.IDLE) {
      throw new QueryException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  /** Returns the command tag. */
  String executeControl(Statement.TransactionControl statement) {
    return switch (statement) {
      case Statement.Begin(String commandTag, String readOnly) -> {
        if (status != TransactionStatus.IDLE) {
          sendWarning(
              SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        status = TransactionStatus.IN_BLOCK;
        clock.startTransaction();
        if (readOnly != null) {
          setReadOnly(readOnly.equals("on"));
        }
        yield commandTag;
      }
      case Statement.End(boolean isCommit, boolean isChained) -> endBlock(isCommit, isChained);
      case Statement.Savepoint(String name) -> {
        requireBlock("SAVEPOINT");
        addSavepoint(name);
        yield "SAVEPOINT";
      }
      case Statement.Release(String name) -> {
        requireBlock("RELEASE SAVEPOINT");
        removeSavepoints(findSavepointIndex(name), savepoints.size());
        yield "RELEASE";
      }
      case Statement.RollbackTo(String name) -> {
        requireBlock("ROLLBACK TO SAVEPOINT");
        removeSavepoints(findSavepointIndex(name) + 1, savepoints.size());
        objects.closePortalsAfterSavepoint(savepoints.getLast().number());
        values = savepoints.getLast().values();
        status = TransactionStatus.IN_BLOCK;
        yield "ROLLBACK";
      }
    };
  }

  void commitImplicitTransaction() {
    if (status == TransactionStatus.IDLE) {
      endTransaction(true);
    }
  }

  void abortStatement() {
    if (status == TransactionStatus.IDLE) {
      endTransaction(false);
    } else {
      status = TransactionStatus.FAILED;
      boolean wasReadOnly = isReadOnly();
      values = savepoints.isEmpty() ? committed : savepoints.getLast().values();
      setReadOnly(wasReadOnly);
    }
  }

  private String endBlock(boolean isCommit, boolean isChained) {
    if (isChained) {
      requireBlock("AND CHAIN");
    } else if (status == TransactionStatus.IDLE) {
      sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    boolean isCommitted = isCommit && status != TransactionStatus.FAILED;
    status = TransactionStatus.IDLE;
    boolean wasReadOnly = isReadOnly();
    endTransaction(isCommitted);
    if (isChained) {
      clock.startTransaction();
      setReadOnly(wasReadOnly);
    }
    status = isChained ? TransactionStatus.IN_BLOCK : TransactionStatus.IDLE;
    return isCommitted ? "COMMIT" : "ROLLBACK";
  }

  private void endTransaction(boolean isCommitted) {
    if (isCommitted && !values.views().isEmpty()) {
      try {
        viewCommitter.accept(values.views());
      } catch (RuntimeException failure) {
        endTransaction(false);
        throw failure;
      }
    }
    if (isCommitted) {
      committed =
          new Values(
              values.pending(),
              values.pending(),
              values.tables().applyCommitActions(),
              PendingViews.EMPTY);
    }

    values = committed;
    clock.endTransaction();
    removeSavepoints(0, savepoints.size());
    if (chargedByteCount > 0) {
      changeValues(committed);
    }
    objects.closeTransactionPortals(isCommitted);
  }

  /** Charges the savepoint, and the parameters that the previous one does not retain too. */
  private void addSavepoint(String name) {
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      removeSavepoints(0, 1);
    }
    Set<SessionParameters> parameters = Sets.newIdentityHashSet();
    parameters.addAll(List.of(values.effective(), values.pending()));
    if (!savepoints.isEmpty()) {
      parameters.remove(savepoints.getLast().values().effective());
      parameters.remove(savepoints.getLast().values().pending());
    }
    long byteCount =
        SAVEPOINT_BYTE_COUNT
            + parameters.stream().mapToLong(SessionParameters::estimateByteCount).sum();
    tableMemory.addBytes(byteCount);
    savepoints.add(new Savepoint(name, values, ++createdSavepointCount, byteCount));
  }

  private void removeSavepoints(int startIndex, int endIndex) {
    List<Savepoint> removed = savepoints.subList(startIndex, endIndex);
    removed.forEach(savepoint -> tableMemory.addBytes(-savepoint.byteCount()));
    removed.clear();
  }

  private int findSavepointIndex(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new QueryException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION,
        "savepoint \"%s\" does not exist".formatted(name));
  }

  private void sendWarning(String sqlState, String message) {
    notices.accept(new Notice("WARNING", sqlState, message));
  }
}
