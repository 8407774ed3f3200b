package io.crosswind.server.source.postgresql;

import io.crosswind.server.postgres.Command;
import java.util.Map;

/** Computes a value that is equal on two servers if their rules for a time zone are. */
public final class TimeZoneDigest {
  /**
   * Finds each change of the UTC offset from 1840 to 2100 by bisection, because PostgreSQL does not
   * report the release of its time zone database. It converts a local time by the first change in
   * the day before, so even an offset that lasts one second shows in 8 hours of local times.
   */
  private static final String SQL =
      """
      WITH RECURSIVE local_change (low, high, utc_offset) AS (
        SELECT epoch, epoch + 28800, utc_offset
        FROM (SELECT *, pg_catalog.lead(utc_offset) OVER (ORDER BY number) AS next_offset FROM (
          SELECT *, %1$s AS utc_offset
          FROM pg_catalog.generate_series(-4102444800, 4102444800, 28800) WITH ORDINALITY AS s (epoch, number)
          ORDER BY number) local_sample) pair
        WHERE next_offset <> utc_offset
        UNION ALL
        SELECT CASE WHEN is_before THEN epoch ELSE low END, CASE WHEN is_before THEN high ELSE epoch END, utc_offset
        FROM local_change, LATERAL (SELECT (low + high) / 2 AS epoch) m, LATERAL (SELECT %1$s = utc_offset AS is_before) b
        WHERE high - low > 1
      ), sample AS (
        SELECT epoch, pg_catalog.date_part('timezone', pg_catalog.to_timestamp(epoch)) AS utc_offset
        FROM (VALUES (-4102444800), (4102444800) UNION
          SELECT epoch - %1$s FROM (SELECT high AS epoch FROM local_change WHERE high - low = 1) c) instant (epoch)
      ), change (low, high, utc_offset) AS (
        SELECT epoch, coalesce(next_epoch, epoch + 86400), utc_offset
        FROM (SELECT *, pg_catalog.lead(epoch) OVER w AS next_epoch, pg_catalog.lead(utc_offset) OVER w AS next_offset
          FROM sample WINDOW w AS (ORDER BY epoch)) pair
        WHERE next_offset IS DISTINCT FROM utc_offset
        UNION ALL
        SELECT CASE WHEN is_before THEN middle ELSE low END, CASE WHEN is_before THEN high ELSE middle END, utc_offset
        FROM change, LATERAL (SELECT (low + high) / 2 AS middle) m,
          LATERAL (SELECT pg_catalog.date_part('timezone', pg_catalog.to_timestamp(middle)) = utc_offset AS is_before) b
        WHERE high - low > 1
      )
      SELECT pg_catalog.md5(pg_catalog.string_agg(
        low || ' ' || utc_offset::int || ' ' || pg_catalog.to_char(pg_catalog.to_timestamp(low), 'TZ'), ',' ORDER BY low))
      FROM change WHERE high - low = 1\
      """
          .formatted(
              "(epoch - pg_catalog.date_part('epoch', ('epoch'::timestamp + epoch * interval '1 s')::timestamp with time zone)::bigint)");

  private TimeZoneDigest() {}

  /** Returns the settings under which {@link #createCommand} describes {@code zone}. */
  public static Map<String, String> listSettings(String zone) {
    return Map.of("TimeZone", zone, "jit", "off");
  }

  public static Command createCommand() {
    return Command.of(SQL);
  }
}
