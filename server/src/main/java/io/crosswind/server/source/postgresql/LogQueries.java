package io.crosswind.server.source.postgresql;

import io.crosswind.server.postgres.CollationVersions;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.LogPosition;
import io.crosswind.server.source.ServerSession.RecoveryProgress;
import java.util.function.Function;

/**
 * Reads positions in the write-ahead log, which only the lag of replicas needs. A server may refuse
 * these functions and still answer queries.
 */
final class LogQueries {
  private static final String LOG_POSITION_SQL =
      """
      SELECT (pg_control_system()).system_identifier,
        CASE WHEN r THEN greatest((pg_control_recovery()).min_recovery_end_timeline,
            (pg_control_checkpoint()).timeline_id)
          ELSE ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::bigint END,
        CASE WHEN r THEN coalesce(pg_last_wal_replay_lsn(), '0/0')
          ELSE pg_current_wal_flush_lsn() END - '0/0', r,
        format('libc "%%s" and ICU "%%s"', %s, %s)
      FROM pg_is_in_recovery() AS r\
      """
          .formatted(CollationVersions.LIBC_SQL, CollationVersions.ICU_SQL);

  /**
   * The receiver's details are null without {@code pg_read_all_stats}. A receiver stays behind the
   * replay if it cannot stream, and after a restart until the primary writes. A log that ends at a
   * page boundary ends in an incomplete record, which cannot be replayed yet, unless the replay
   * waits for a conflict. With a long {@code wal_receiver_timeout}, a receiver would notice a
   * silent link too late. A sender that is a stalled standby looks like an idle primary, so unless
   * libpq has verified its role, its log counts as current for only a minute after the last commit
   * or checkpoint.
   */
  private static final String RECOVERY_PROGRESS_SQL =
      """
      SELECT (SELECT CASE WHEN received % 8192 = 0 AND received - replayed < 32768
            AND NOT pg_is_wal_replay_paused() AND current_setting('recovery_min_apply_delay') = '0'
              AND NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock' AND locktype = 'relation')
              AND NOT EXISTS (SELECT FROM pg_stat_get_activity(NULL)
                WHERE backend_type = 'startup' AND (wait_event ~ '^RecoveryConflict' OR wait_event_type = 'BufferPin'))
          THEN replayed ELSE received END
        FROM pg_stat_wal_receiver, LATERAL (SELECT pg_last_wal_replay_lsn() - '0/0' AS replayed,
          greatest(pg_last_wal_receive_lsn(), latest_end_lsn) - '0/0' AS received) AS offsets
        WHERE coalesce(status, 'streaming') = 'streaming'
          AND replayed <= received AND current_setting('wal_receiver_timeout')::interval BETWEEN '1 ms' AND '60 s'),
        coalesce(date_part('epoch', clock_timestamp() - pg_last_xact_replay_timestamp()), 'Infinity'),
        coalesce(date_part('epoch', pg_last_xact_replay_timestamp()), 0),
        greatest(0, (SELECT date_part('epoch', last_msg_receipt_time - last_msg_send_time) FROM pg_stat_wal_receiver),
          CASE WHEN NOT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE conninfo ~ '(^| )target_session_attrs=(primary|read-write)( |$)')
            THEN date_part('epoch', clock_timestamp()
              - greatest(pg_last_xact_replay_timestamp(), (pg_control_checkpoint()).checkpoint_time)) - 60 END)\
      """;

  private LogQueries() {}

  static LogPosition readLogPosition(Function<Command, CommandResult> executor) {
    CommandResult.Row row =
        executor.apply(Command.of(LOG_POSITION_SQL).withCaching()).getFirstRow();
    return new LogPosition(
        row.getString(0), row.getLong(1), row.getLong(2), row.getBoolean(3), row.getString(4));
  }

  static RecoveryProgress readRecoveryProgress(Function<Command, CommandResult> executor) {
    CommandResult.Row row =
        executor.apply(Command.of(RECOVERY_PROGRESS_SQL).withCaching()).getFirstRow();
    return new RecoveryProgress(
        row.getNullableString(0) == null ? null : row.getLong(0),
        row.getDouble(1),
        row.getDouble(2),
        row.getDouble(3));
  }
}
