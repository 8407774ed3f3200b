package io.crosswind.server.postgres;

import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites a connection's pipelines so that each ends inside a transaction block. A pooler
 * reassigns a backend only outside of one, so the connection keeps its backend, with its settings,
 * prepared statements and process ID. The transaction between two pipelines has no snapshot and no
 * lock. Every transaction is read-only. See journal/source-poolers.md.
 *
 * <p>Thread safety: pipelines are rewritten one at a time, in the order in which they are sent.
 */
final class BackendPin {
  private static final String BEGIN = "BEGIN";
  private static final String DEFAULT_ISOLATION = " ISOLATION LEVEL READ COMMITTED";

  /**
   * What is sent for one pipeline.
   *
   * @param resultIndexes the index in {@code commands} of each of the caller's commands
   * @param endsInTransaction whether the caller's own transaction block is open afterwards
   */
  record Pipeline(List<Command> commands, List<Integer> resultIndexes, boolean endsInTransaction) {}

  private final String idleTimeoutSql;
  private boolean hasBegun;

  /** Assumes that each pipeline succeeds. After an error, the next one rolls back or fails too. */
  private boolean isInTransaction;

  /** {@code idleTimeoutMillis} replaces {@code idle_session_timeout}; 0 disables it. */
  BackendPin(long idleTimeoutMillis) {
    idleTimeoutSql = "SET LOCAL idle_in_transaction_session_timeout = " + idleTimeoutMillis;
  }

  Pipeline rewritePipeline(List<Command> commands) {
    List<Command> sent = new ArrayList<>();
    List<Integer> resultIndexes = new ArrayList<>();
    if (commands.isEmpty()) {
      return new Pipeline(sent, resultIndexes, isInTransaction);
    }
    // A chained transaction inherits the isolation level of its predecessor.
    boolean isTransactionUnused = !isInTransaction;
    if (!isInTransaction) {
      sent.add(Command.of(hasBegun ? "ROLLBACK AND CHAIN" : "BEGIN READ ONLY"));
      hasBegun = true;
    }
    for (Command command : commands) {
      boolean isEnd = command.sql.equals("COMMIT") || command.sql.equals("ROLLBACK");
      if (isEnd) {
        sent.add(replaceSql(command, command.sql + " AND CHAIN"));
        isInTransaction = false;
      } else if (command.sql.startsWith(BEGIN)) {
        String modes = command.sql.substring(BEGIN.length());
        sent.add(
            replaceSql(
                command,
                "SET TRANSACTION"
                    + (modes.contains("ISOLATION") ? "" : DEFAULT_ISOLATION)
                    + modes));
        isInTransaction = true;
      } else {
        if (isTransactionUnused) {
          sent.add(Command.of("SET TRANSACTION" + DEFAULT_ISOLATION));
        }
        sent.add(command);
      }
      isTransactionUnused = isEnd;
      resultIndexes.add(sent.size() - 1);
    }
    if (!isInTransaction) {
      if (!isTransactionUnused) {
        sent.add(Command.of("COMMIT AND CHAIN"));
      }
      sent.add(Command.of(idleTimeoutSql));
    }
    return new Pipeline(sent, resultIndexes, isInTransaction);
  }

  private static Command replaceSql(Command command, String sql) {
    Command replacement = Command.of(sql);
    replacement.resultListener = command.resultListener;
    return replacement;
  }
}
