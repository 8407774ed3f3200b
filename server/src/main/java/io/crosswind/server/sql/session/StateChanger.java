package io.crosswind.server.sql.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.parameter.SessionParameters;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.temporary.TemporaryTables;

/**
 * Executes the statements that change a session's parameters, cursors or prepared statements.
 *
 * @param initialParameters the values that RESET restores
 */
record StateChanger(
    SessionParameters initialParameters,
    Transaction transaction,
    SessionObjects objects,
    SessionRole role,
    LocalEvaluator evaluator) {
  String changeState(Statement.StateChange statement) {
    return switch (statement) {
      case Statement.NoOperation(String commandTag) -> commandTag;
      case Statement.SetParameter set -> {
        String value = set.value();
        String newValue =
            value == null
                ? initialParameters.findAssignedValue(set.name())
                : role.handlesParameter(set.name())
                    ? role.checkRole(value)
                    : ParameterRules.normalizeValue(
                        set.name(), value, transaction.getParameters(), evaluator);
        transaction.changeParameters(
            values -> values.withValue(set.name(), newValue),
            set.isLocal() || set.name().equals(SessionParameters.READ_ONLY));
        yield set.commandTag();
      }
      case Statement.ResetAll _ -> {
        boolean wasReadOnly = transaction.isReadOnly();
        // As in PostgreSQL, the role stays.
        transaction.changeParameters(
            values ->
                initialParameters.withValue(
                    SessionRole.PARAMETER, values.findAssignedValue(SessionRole.PARAMETER)),
            false);
        transaction.setReadOnly(wasReadOnly);
        yield "RESET";
      }
      case Statement.DiscardAll _ -> {
        if (transaction.getStatus() != TransactionStatus.IDLE) {
          throw new QueryException(
              SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        objects.closeAllPortals();
        objects.removeAllStatements();
        transaction.changeParameters(_ -> initialParameters, false);
        transaction.changeTables(TemporaryTables.EMPTY);
        yield "DISCARD ALL";
      }
      case Statement.Close(String cursor) when cursor != null -> {
        objects.getPortal(cursor);
        objects.closePortal(cursor);
        yield "CLOSE CURSOR";
      }
      case Statement.Close _ -> {
        objects.closeAllPortals();
        yield "CLOSE CURSOR ALL";
      }
      case Statement.Deallocate(String name) when name != null -> {
        objects.getStatement(name);
        objects.removeStatement(name);
        yield "DEALLOCATE";
      }
      case Statement.Deallocate _ -> {
        objects.removeAllStatements();
        yield "DEALLOCATE ALL";
      }
    };
  }
}
