package io.crosswind.server.sql.parser;

import io.crosswind.server.lexer.SqlFragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement of a client. Only the private PostgreSQL parses the text of a query. */
public sealed interface Statement {
  /** A statement that contains a query. */
  sealed interface WithQuery extends Statement {
    SqlFragment query();
  }

  /** A statement that changes the state of the transaction. */
  sealed interface TransactionControl extends Statement {}

  /** A statement that changes parameters, cursors or prepared statements. */
  sealed interface StateChange extends Statement {}

  /** A statement that writes. Only temporary tables and saved views can be written. */
  sealed interface Write extends Statement {
    /** Returns the command's name, as in its tag. */
    String command();
  }

  /** A write of a temporary table. */
  sealed interface TableWrite extends Write {}

  /** {@code schema} is empty if the name is not qualified. */
  record RelationName(String schema, String name) {}

  /** What happens to a temporary table when a transaction commits. */
  enum CommitAction {
    PRESERVE_ROWS,
    DELETE_ROWS,
    DROP
  }

  /** {@code isTemporary} is whether the statement says TEMPORARY. */
  record NewTable(
      RelationName name, boolean isTemporary, boolean mayExist, CommitAction onCommit) {}

  record CreateTable(NewTable table, SqlFragment text) implements TableWrite {
    @Override
    public String command() {
      return "CREATE TABLE";
    }
  }

  record CreateTableAs(
      NewTable table,
      List<String> columns,
      String storageClause,
      SqlFragment query,
      boolean hasData)
      implements TableWrite, WithQuery {
    @Override
    public String command() {
      return "CREATE TABLE AS";
    }
  }

  /**
   * An INSERT whose rows come from a query.
   *
   * @param prefix the text before the source of the rows
   * @param query the statement without {@code conflictClause}
   */
  record InsertQuery(RelationName table, String prefix, SqlFragment query, String conflictClause)
      implements TableWrite, WithQuery {
    @Override
    public String command() {
      return "INSERT";
    }
  }

  /** INSERT of values, UPDATE, DELETE, ALTER TABLE, CREATE INDEX or ANALYZE, with no subquery. */
  record ChangeTable(String command, RelationName table, SqlFragment text) implements TableWrite {}

  record RenameTable(RelationName table, String newName, SqlFragment text) implements TableWrite {
    @Override
    public String command() {
      return "ALTER TABLE";
    }
  }

  record TruncateTables(List<RelationName> tables, boolean restartsIdentity) implements TableWrite {
    @Override
    public String command() {
      return "TRUNCATE TABLE";
    }
  }

  /** {@code columnCount} is 0 for all columns. */
  record CopyFrom(RelationName table, int columnCount, boolean isBinary, SqlFragment text)
      implements TableWrite {
    @Override
    public String command() {
      return "COPY FROM";
    }
  }

  record DropIndexes(List<RelationName> indexes, boolean mayBeMissing) implements TableWrite {
    @Override
    public String command() {
      return "DROP INDEX";
    }
  }

  record DropTables(List<RelationName> tables, boolean mayBeMissing) implements TableWrite {
    @Override
    public String command() {
      return "DROP TABLE";
    }
  }

  /** A write of the cluster's saved views. */
  sealed interface ViewWrite extends Write {}

  record CreateView(RelationName name, boolean mayReplace, List<String> columns, SqlFragment query)
      implements ViewWrite, WithQuery {
    @Override
    public String command() {
      return "CREATE VIEW";
    }
  }

  record DropViews(List<RelationName> views, boolean mayBeMissing, boolean isCascade)
      implements ViewWrite {
    @Override
    public String command() {
      return "DROP VIEW";
    }
  }

  record DiscardTables() implements TableWrite {
    @Override
    public String command() {
      return "DISCARD TEMP";
    }
  }

  record Empty() implements Statement {}

  /** A statement that concerns state which Crosswind does not have. */
  record NoOperation(String commandTag) implements StateChange {}

  record Select(SqlFragment query) implements WithQuery {}

  /**
   * A SELECT of only {@code set_config}, {@code current_setting} and {@code
   * pg_advisory_unlock_all}.
   */
  record CallFunctions(List<FunctionCall> calls) implements Statement {}

  record FunctionCall(String function, List<Argument> arguments, String columnName) {}

  /** A parameter's number, or 0 and a constant. */
  record Argument(String constant, int parameterNumber) {}

  record Explain(SqlFragment query, boolean isAnalyze, boolean isVerbose) implements WithQuery {}

  /**
   * COPY TO.
   *
   * @param table the quoted name of the table; null for a query
   * @param columns the column list; empty if there is none
   */
  record Copy(SqlFragment query, @Nullable String table, List<String> columns, CopyOptions options)
      implements WithQuery {}

  record Declare(SqlFragment query, String cursor, boolean isBinary, boolean isHeld)
      implements WithQuery {}

  /**
   * FETCH or MOVE, forward only. It first skips {@code offset} rows, which count from the cursor's
   * start if {@code isAbsolute}.
   */
  record Fetch(String cursor, long maxRowCount, boolean isMove, long offset, boolean isAbsolute)
      implements Statement {}

  /** Closes a cursor, or all if {@code cursor} is null. */
  record Close(@Nullable String cursor) implements StateChange {}

  /** Removes a prepared statement, or all if {@code name} is null. */
  record Deallocate(@Nullable String name) implements StateChange {}

  /** SET or RESET. A null {@code value} is the session's default. */
  record SetParameter(String name, @Nullable String value, boolean isLocal, String commandTag)
      implements StateChange {}

  record ResetAll() implements StateChange {}

  record DiscardAll() implements StateChange {}

  record Show(String name) implements Statement {}

  record ShowAll() implements Statement {}

  /** {@code readOnly} is "on", "off" or null for the default. */
  record Begin(String commandTag, @Nullable String readOnly) implements TransactionControl {}

  /** COMMIT or ROLLBACK. */
  record End(boolean isCommit, boolean isChained) implements TransactionControl {}

  record Savepoint(String name) implements TransactionControl {}

  record Release(String savepoint) implements TransactionControl {}

  record RollbackTo(String savepoint) implements TransactionControl {}
}
