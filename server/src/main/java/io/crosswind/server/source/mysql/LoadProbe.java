package io.crosswind.server.source.mysql;

import io.crosswind.server.source.ProbeSample;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures load on the server's own clock. The probe reads the clock in a loop; a gap of over 200
 * microseconds between two readings is time in which the thread had no processor.
 */
final class LoadProbe {
  /** MySQL counts its event scheduler as running. */
  private static String formatScript(int clockReadCount, int paddingByteCount) {
    return """
    SET @start = SYSDATE(6); SHOW GLOBAL STATUS LIKE 'Threads_running';
    WITH RECURSIVE readings (number, reading, previous) AS (
      SELECT 0, SYSDATE(6), SYSDATE(6) UNION ALL
      SELECT number + 1, SYSDATE(6), reading FROM readings WHERE number < %d)
    SELECT COALESCE(SUM(gap), 0), COALESCE(SUM(IF(gap < 200, gap, 0)), 0)
    FROM (SELECT GREATEST(0, TIMESTAMPDIFF(MICROSECOND, previous, reading)) AS gap FROM readings WHERE number > 0) gaps;
    SELECT GREATEST(0, TIMESTAMPDIFF(MICROSECOND, @start, SYSDATE(6))),
      @@event_scheduler = 'ON' AND VERSION() NOT LIKE '%%MariaDB%%', REPEAT('0', %d)\
    """
        .formatted(clockReadCount, paddingByteCount);
  }

  private LoadProbe() {}

  /** {@code ownCount} of the server's running statements are this gateway's. */
  static ProbeSample executeProbe(
      MySqlConnection control, int clockReadCount, int paddingByteCount, int ownCount) {
    long startNanos = System.nanoTime();
    List<List<MySqlConnection.Row>> results = new ArrayList<>();
    control.executeScript(formatScript(clockReadCount, paddingByteCount), results);
    MySqlConnection.Row gaps = results.get(1).getFirst();
    MySqlConnection.Row last = results.get(2).getFirst();
    long runningCount = results.getFirst().getFirst().getLong(1) - 1 - last.getLong(1);
    return new ProbeSample(
        Math.max(0, (System.nanoTime() - startNanos) / 1e9 - last.getLong(0) / 1e6),
        (int) Math.max(0, runningCount - ownCount),
        gaps.getLong(0) / 1e6,
        gaps.getLong(1) / 1e6,
        0,
        Math.clamp(runningCount, 0, ownCount));
  }
}
