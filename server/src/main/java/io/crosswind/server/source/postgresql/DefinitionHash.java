package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.TableName;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import java.util.List;

/**
 * The hash of everything that a plan assumes about a table. That includes its OID and its parents,
 * on which policies and saved views depend. It is equal on a primary and its replicas, and reads
 * only catalog rows, so it takes no lock on the table.
 */
final class DefinitionHash {
  /** A sample of {@code money}, whose scale and text depend on {@code lc_monetary}. */
  static final String MONEY_SAMPLE_SQL = "(-1234567.891)::money::text";

  /**
   * Defines {@code member}: the {@code pg_class} row {@code c}, its partitions and children, and
   * the relations that views among them read. {@code link} is the version of the linking row, and
   * {@code parent_id} is null unless that row is in {@code pg_inherits}. A plain table skips the
   * recursion, whose hash table is sized for the largest parent.
   */
  static final String MEMBERS_SQL =
      """
      WITH RECURSIVE reached (id, link, parent_id) AS (
        SELECT c.oid, '', NULL::oid
        UNION
        SELECT next.* FROM reached AS member, LATERAL (
          SELECT inhrelid, xmin::text, inhparent FROM pg_inherits WHERE inhparent = member.id
            AND NOT inhdetachpending AND (SELECT relhassubclass FROM pg_class WHERE oid = member.id)
          UNION ALL
          SELECT d.refobjid, r.xmin::text, NULL FROM pg_rewrite r
          JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid
            AND d.refclassid = 'pg_class'::regclass
          WHERE r.ev_class = member.id AND r.rulename = '_RETURN'
            AND (SELECT relkind FROM pg_class WHERE oid = member.id) = 'v') AS next
      ), member (id, link, parent_id) AS MATERIALIZED (
        SELECT c.oid, '', NULL::oid WHERE NOT (c.relkind = 'v' OR c.relhassubclass)
        UNION ALL
        SELECT * FROM reached WHERE c.relkind = 'v' OR c.relhassubclass)
      """;

  /** What decides which expressions mean the same at the source. Columns depend on the version. */
  private static final String DATABASE_SQL =
      """
      SELECT concat(encoding, datcollate, datctype, d ->> 'datlocprovider', d ->> 'datlocale',
        d ->> 'daticulocale', d ->> 'daticurules', current_setting('server_version_num')::int / 10000)
      FROM pg_database, to_json(pg_database) AS d WHERE datname = current_database()\
      """;

  /** The user-defined types of the columns, and the types that those consist of. */
  private static final String TYPES_SQL =
      """
      WITH RECURSIVE used (id) AS (
        SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384
        UNION
        SELECT part FROM used, LATERAL (
          SELECT unnest(ARRAY[typelem, typbasetype]
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
            || ARRAY(SELECT rngsubtype FROM pg_range WHERE rngtypid = used.id)
            || ARRAY(SELECT rngtypid FROM pg_range WHERE rngmultitypid = used.id)) AS part
          FROM pg_type WHERE oid = used.id) AS parts
        WHERE part >= 16384)
      SELECT (SELECT concat(format_type(oid, NULL), typnotnull,
          ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = used.id ORDER BY enumsortorder),
          ARRAY(SELECT ROW(attname, atttypid, atttypmod, attcollation) FROM pg_attribute
            WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum),
          ARRAY(SELECT ROW(conbin::text, convalidated) FROM pg_constraint k
            WHERE conrelid = 0 AND contypid = used.id ORDER BY conname))
        FROM pg_type WHERE oid = used.id)
      FROM used ORDER BY id\
      """;

  /**
   * The bounds of the partition {@code %s} and its ancestors, which PostgreSQL uses as constraints
   * where a statement names it. Those of a default partition are its siblings'.
   */
  private static final String BOUNDS_SQL =
      """
      WITH RECURSIVE ancestry (child, parent) AS (
        SELECT inhrelid, inhparent FROM pg_inherits WHERE inhrelid = %s
        UNION
        SELECT link.* FROM ancestry,
          LATERAL (SELECT inhrelid, inhparent FROM pg_inherits WHERE inhrelid = parent OFFSET 0) AS link)
      SELECT ROW(parent, (SELECT relpartbound::text FROM pg_class WHERE oid = bounded.id))
      FROM ancestry, LATERAL (
        SELECT child UNION ALL
        SELECT inhrelid FROM pg_inherits WHERE inhparent = parent AND inhrelid <> child
          AND child = (SELECT partdefid FROM pg_partitioned_table WHERE partrelid = parent)) AS bounded (id)
      ORDER BY bounded.id\
      """;

  /**
   * What the traits and the proof of partition values depend on. A new partition changes it only if
   * the partition has its own constraint, or is the first one without. Only the leaves of one
   * parent are interchangeable, so the others have their IDs.
   */
  private static final String MEMBER_DEFINITIONS_SQL =
      MEMBERS_SQL
          + """
          SELECT DISTINCT (SELECT concat(relkind, relrowsecurity,
              ROW(nullif(parent_id, c.oid), CASE WHEN parent_id IS NULL OR relhassubclass THEN nullif(member.id, c.oid) END),
              CASE WHEN parent_id IS NULL AND relispartition THEN ARRAY(%s) END,
              ARRAY(SELECT ROW(conname, convalidated, connoinherit,
                  CASE WHEN conislocal OR NOT EXISTS (SELECT FROM pg_constraint p
                    WHERE p.conrelid = parent_id AND p.contypid = 0 AND p.conname = k.conname
                      AND p.contype = 'c' AND NOT p.connoinherit)
                  THEN concat(conbin::text, ARRAY(
                    SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)
                    ORDER BY attnum)) END)
                FROM pg_constraint k WHERE conrelid = member.id AND contype = 'c' ORDER BY conname),
              ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = member.id AND attnum > 0 AND attnotnull
                  AND NOT EXISTS (SELECT FROM pg_constraint
                    WHERE conrelid = attrelid AND contype = 'n' AND NOT convalidated AND conkey = ARRAY[attnum])
                ORDER BY attname),
              ARRAY(SELECT xmin::text FROM pg_policy WHERE polrelid = member.id ORDER BY polname),
              (SELECT concat(r.xmin, ARRAY(
                  SELECT (SELECT xmin::text FROM pg_proc WHERE oid = refobjid) FROM pg_depend
                  WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid
                    AND refclassid = 'pg_proc'::regclass ORDER BY refobjid),
                CASE WHEN EXISTS (SELECT FROM member JOIN pg_rewrite ON ev_class = id WHERE ev_action::text ~ '%s')
                THEN concat(pg_class.reloptions, ARRAY(
                  SELECT ROW(identity, is_usable) FROM (%s) AS used ORDER BY identity COLLATE "C")) END)
                FROM pg_rewrite r WHERE ev_class = member.id AND rulename = '_RETURN'))
            FROM pg_class WHERE oid = member.id) COLLATE "C"
          FROM member ORDER BY 1\
          """
              .formatted(
                  BOUNDS_SQL.formatted("member.id"),
                  ClockViews.CLOCK_NODE_REGEX,
                  ClockViews.USED_OBJECTS_SQL);

  /**
   * Whether {@code c} is a partitioned table whose own constraints hold for all of its rows,
   * whichever partitions it has. Nothing enforces them in a foreign table.
   */
  private static final String IS_PLAIN_PARENT_SQL =
      """
      c.relkind = 'p' AND NOT c.relrowsecurity AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid OFFSET 0)
        AND NOT EXISTS (SELECT FROM pg_foreign_table
          WHERE (SELECT relispartition FROM pg_class WHERE oid = ftrelid))
        AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = c.oid AND contype IN ('c', 'n') AND NOT convalidated OFFSET 0)\
      """;

  /** Whether a partition of {@code c} has a constraint or trait that {@code c} itself lacks. */
  private static final String HAS_SPECIAL_MEMBER_SQL =
      MEMBERS_SQL
          + """
          SELECT FROM member WHERE (
            SELECT relrowsecurity
              OR (relkind = 'p' AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = id OFFSET 0))
              OR EXISTS (SELECT FROM pg_policy WHERE polrelid = id OFFSET 0)
              OR NOT ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = id AND contype = 'c')
                <@ ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c' AND NOT connoinherit)
              OR NOT ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND attnotnull)
                <@ ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attnotnull)
            FROM pg_class WHERE oid = id)\
          """;

  /**
   * The hash of the {@code pg_class} row {@code c}. It omits partitions that add nothing to their
   * parent's definition, since a plan then assumes nothing about them.
   */
  static final String SQL =
      formatHash(
          """
          CASE WHEN CASE WHEN %s THEN EXISTS (%s)
            ELSE c.relkind = 'v' OR c.relhassubclass OR c.relrowsecurity END THEN ARRAY(%s) END\
          """
              .formatted(IS_PLAIN_PARENT_SQL, HAS_SPECIAL_MEMBER_SQL, MEMBER_DEFINITIONS_SQL));

  /**
   * Equals {@link #SQL} for a {@link TableTraits#STORED} table, and saves starting its subplans.
   */
  static final String STORED_TABLE_SQL = formatHash("NULL");

  /**
   * The hash of a partition or inheritance member that a chunk reads with {@code ONLY}, and without
   * using its bounds. Neither a new sibling nor a new child changes it.
   */
  static final String ONLY_TABLE_SQL = formatHash("NULL", "NULL");

  /**
   * {@link #SQL} over catalogs that lack the table's indexes, its columns outside {@code $3} and
   * the constraints on only those. A view may rename its inputs' columns, so it keeps all of
   * theirs.
   */
  private static final String DEPENDENCY_SQL =
      """
      SELECT coalesce((SELECT (
          WITH pg_attribute AS NOT MATERIALIZED (
            SELECT * FROM pg_catalog.pg_attribute WHERE attname = ANY ($3::name[]) OR (attrelid <> c.oid
              AND (c.relkind = 'v' OR NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = attrelid)))
          ), pg_constraint AS NOT MATERIALIZED (
            SELECT * FROM pg_catalog.pg_constraint WHERE contype <> 'p' AND (c.relkind = 'v' OR conkey IS NULL OR 0 = ANY (conkey)
              OR conkey && ARRAY(SELECT attnum FROM pg_catalog.pg_attribute
                WHERE attrelid = conrelid AND attname = ANY ($3::name[])))
          ), pg_index AS NOT MATERIALIZED (SELECT * FROM pg_catalog.pg_index WHERE false)
          SELECT %s)
        FROM pg_class c WHERE c.relname = $2 AND c.relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = $1)), 0)\
      """
          .formatted(formatCheck("$4::bigint"));

  private DefinitionHash() {}

  /** {@code expectedHash} is 0 if there is none; see {@link #formatCheck}. */
  static Command createDependencyCommand(
      TableName table, List<String> columnNames, long expectedHash) {
    return Command.of(
            DEPENDENCY_SQL,
            table.schema(),
            table.name(),
            ArrayLiterals.encodeStrings(columnNames),
            Long.toString(expectedHash))
        .withCaching();
  }

  /**
   * Returns an expression that is {@code expectedHashSql} if all that this hash covered still
   * holds, and otherwise {@link #SQL}. A hash that omits the partitions is verified without reading
   * them, and holds even if one has gained a constraint.
   */
  static String formatCheck(String expectedHashSql) {
    return "CASE WHEN CASE WHEN %1$s THEN %2$s = %3$s END THEN %3$s ELSE %4$s END"
        .formatted(IS_PLAIN_PARENT_SQL, STORED_TABLE_SQL, expectedHashSql, SQL);
  }

  private static String formatHash(String membersSql) {
    return formatHash(
        """
        c.relhassubclass, CASE WHEN c.relispartition THEN ARRAY(%s)::text
          ELSE ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno)::text END\
        """
            .formatted(BOUNDS_SQL.formatted("c.oid")),
        membersSql);
  }

  private static String formatHash(String inheritanceSql, String membersSql) {
    return """
    hashtextextended(concat(c.oid, c.relkind, c.relrowsecurity, c.relispartition, %s, ARRAY(
        SELECT ROW(attnum, attname, atttypid, atttypmod, attnotnull, attcollation, attgenerated,
          CASE WHEN attcollation > 100 THEN attcollation::regcollation END,
          CASE WHEN atttypid IN (790, 791) THEN %s END)
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        ORDER BY attnum),
      ARRAY(SELECT ROW(contype, conkey, convalidated, CASE contype WHEN 'c' THEN conbin::text END)
        FROM pg_constraint WHERE conrelid = c.oid AND contype IN ('p', 'c', 'n')
        ORDER BY contypid, conname),
      ARRAY(SELECT ROW(indkey, indimmediate, indpred IS NULL) FROM pg_index
        WHERE indrelid = c.oid AND indisunique AND indisvalid ORDER BY indkey),
      ARRAY(%s), (%s),
      %s), 0)\
    """
        .formatted(inheritanceSql, MONEY_SAMPLE_SQL, TYPES_SQL, DATABASE_SQL, membersSql);
  }
}
