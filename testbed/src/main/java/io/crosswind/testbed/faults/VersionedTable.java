package io.crosswind.testbed.faults;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The one table of a source, and its model. Transaction {@code v} rewrites the rows with {@code id
 * % GROUP_COUNT = v % GROUP_COUNT}, which are spread over all pages, with values that depend only
 * on {@code id} and {@code v}. The highest version in the table therefore determines every row.
 */
record VersionedTable(String source, String name, int rowCount) {
  static final int OWNER_COUNT = 10_000;

  /** How long a scan of the view {@code paced_NAME} takes. It sleeps, and so needs no CPU. */
  static final int PACED_SCAN_SECONDS = 10;

  private static final int GROUP_COUNT = 2_000;

  record Row(int id, long version) {
    int getOwnerId() {
      return (int) ((id * 31L + version * 17) % OWNER_COUNT);
    }

    long getAmount() {
      return (id * 7_919L + version * 104_729) % 100_000;
    }
  }

  Row getRow(int id, long tableVersion) {
    return new Row(id, Math.max(0, tableVersion - Math.floorMod(tableVersion - id, GROUP_COUNT)));
  }

  Stream<Row> streamRows(long tableVersion) {
    return IntStream.range(0, rowCount).mapToObj(id -> getRow(id, tableVersion));
  }

  /**
   * Returns the statements that create version 0. The note makes the table large enough to chunk.
   */
  String buildCreateSql() {
    return """
    CREATE TABLE %1$s (
      branch text NOT NULL CHECK (branch = '%2$s'), id int PRIMARY KEY, owner_id int, amount bigint, version bigint,
      note text);
    INSERT INTO %1$s
      SELECT '%2$s', id, %4$s, 0, repeat(md5(id::text), 12) FROM generate_series(0, %3$d) AS id;
    CREATE INDEX ON %1$s (owner_id);
    CREATE INDEX ON %1$s (version);
    ANALYZE %1$s;
        CREATE OR REPLACE FUNCTION pause_row(id int, step int) RETURNS boolean STABLE LANGUAGE plpgsql
          AS 'BEGIN IF id %% step = 0 THEN PERFORM pg_sleep(0.1); END IF; RETURN true; END';
        -- A view directly on the table would forbid changes of its column types.
        CREATE OR REPLACE FUNCTION scan_%1$s() RETURNS TABLE (owner_id int, amount bigint) STABLE LANGUAGE sql
          AS 'SELECT owner_id, amount FROM public.%1$s WHERE public.pause_row(id, %5$d)';
        CREATE OR REPLACE VIEW paced_%1$s AS SELECT * FROM scan_%1$s()
    """
        .formatted(
            name, source, rowCount - 1, buildValuesSql(0), rowCount / (10 * PACED_SCAN_SECONDS));
  }

  /** The statement is valid in PostgreSQL and in MySQL. */
  String buildUpdateSql(long version) {
    return "UPDATE %s SET owner_id = (id * 31 + %d) %% %d, amount = (id %% 100000 * 7919 + %d) %% 100000, version = %d WHERE id IN (%s)"
        .formatted(
            name,
            version * 17 % OWNER_COUNT,
            OWNER_COUNT,
            version * 104_729 % 100_000,
            version,
            IntStream.iterate(
                    (int) (version % GROUP_COUNT),
                    id -> id == version % GROUP_COUNT || id < rowCount,
                    id -> id + GROUP_COUNT)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(", ")));
  }

  String buildVersionSql() {
    return "SELECT max(version) FROM %s WHERE branch = '%s'".formatted(name, source);
  }

  private static String buildValuesSql(long version) {
    return "(id * 31 + %d) %% %d, (id * 7919::bigint + %d) %% 100000"
        .formatted(version * 17, OWNER_COUNT, version * 104_729);
  }
}
