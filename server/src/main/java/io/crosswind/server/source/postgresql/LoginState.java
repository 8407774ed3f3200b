package io.crosswind.server.source.postgresql;

import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;

/**
 * What must be equal for all connections of a session.
 *
 * @param canShareSnapshots whether an imported snapshot equals the exported one. It does not on a
 *     standby, where the importer can take running transactions for aborted and marks their rows as
 *     such on disk, nor under {@code old_snapshot_threshold}. See journal/bugs/bug-sources-1.md.
 * @param roleSettingsHash identifies the settings that the role gets at login
 */
record LoginState(boolean canShareSnapshots, long roleSettingsHash, boolean isInRecovery) {
  private static final String SQL =
      """
      SELECT NOT pg_is_in_recovery()
          AND coalesce(current_setting('old_snapshot_threshold', true), '-1') = '-1',
        hashtextextended(ARRAY(
          SELECT ROW(setdatabase, setrole, setconfig) FROM pg_db_role_setting
          WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            AND setrole IN (0, quote_ident(session_user)::regrole::oid)
          ORDER BY setdatabase, setrole)::text, 0),
        pg_is_in_recovery()\
      """;

  static Command createCommand() {
    return Command.of(SQL).withCaching();
  }

  static LoginState parseResult(CommandResult result) {
    return new LoginState(
        result.getFirstRow().getBoolean(0),
        result.getFirstRow().getLong(1),
        result.getFirstRow().getBoolean(2));
  }
}
