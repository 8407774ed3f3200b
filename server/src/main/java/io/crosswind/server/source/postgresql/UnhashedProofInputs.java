package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;

/**
 * Finds whatever can make PostgreSQL refute a condition, and can later change without changing the
 * table's {@link DefinitionHash}. No proof of a partition's values may rest on it.
 */
final class UnhashedProofInputs {
  /**
   * Returns a row for each of these:
   *
   * <ul>
   *   <li>A partitioned table without partitions, which has no rows whatever its constraints.
   *   <li>A foreign table, whose constraints nothing enforces.
   *   <li>A user-defined function that planning can inline or evaluate, in a view or a relevant
   *       constraint. The catalog does not say what its body uses.
   *   <li>A virtual column that is relevant or constrained, because it stands for its expression.
   *   <li>A policy, which depends on the role, unless it is that of a plain table and shares no
   *       column with the condition or a constraint.
   * </ul>
   *
   * Behind a view, every column is relevant.
   */
  private static final String SQL =
      "SELECT FROM pg_class c WHERE c.oid = $1::regclass AND EXISTS ("
          + DefinitionHash.MEMBERS_SQL
          + """
          , member_column AS (
            SELECT attrelid, attnum, attgenerated, c.relkind = 'v' OR attname = ANY ($2::name[]) AS is_relevant,
              EXISTS (SELECT FROM pg_constraint
                WHERE conrelid = attrelid AND contype = 'c' AND conkey && ARRAY[attnum, 0::int2]) AS is_constrained
            FROM member JOIN pg_attribute ON attrelid = id WHERE attnum > 0 AND NOT attisdropped
          ), expression (class_id, object_id) AS (
            SELECT r.tableoid, r.oid FROM member JOIN pg_rewrite r ON ev_class = id AND rulename = '_RETURN'
              AND (SELECT relkind FROM pg_class WHERE oid = id) = 'v'
            UNION ALL
            SELECT k.tableoid, k.oid FROM member JOIN pg_constraint k ON conrelid = id AND contype = 'c'
            WHERE conkey IS NULL OR 0 = ANY (conkey) OR EXISTS (
              SELECT FROM member_column WHERE attrelid = id AND attnum = ANY (conkey) AND is_relevant))
          SELECT FROM member JOIN pg_class m ON m.oid = id
          WHERE m.relkind = 'f'
            OR (m.relkind = 'p' AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = id))
            OR (m.relrowsecurity AND parent_id IS NULL AND (id <> c.oid OR c.relhassubclass))
          UNION ALL
          SELECT FROM expression JOIN pg_depend ON classid = class_id AND objid = object_id
            JOIN pg_proc p ON p.oid = CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid
              WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator WHERE oid = refobjid) END
          WHERE p.oid >= 16384 AND prolang NOT IN (12, 13) AND (prolang = 14 OR provolatile = 'i')
          UNION ALL
          SELECT FROM member_column WHERE attgenerated = 'v' AND (is_relevant OR is_constrained)
          UNION ALL
          SELECT FROM pg_policy p WHERE c.relrowsecurity AND polrelid = c.oid AND polcmd IN ('r', '*')
            AND (polqual::text ~ ':varattno 0 ' OR EXISTS (
              SELECT FROM pg_depend JOIN member_column ON attrelid = refobjid AND attnum = refobjsubid
              WHERE classid = p.tableoid AND objid = p.oid AND refclassid = 'pg_class'::regclass
                AND (is_relevant OR is_constrained OR attgenerated = 'v'))))\
          """;

  private UnhashedProofInputs() {}

  /** Returns a command that has a row if a proof about {@code expression} must not be used. */
  static Command createCommand(TableName table, String expression) {
    return Command.of(
        SQL,
        SqlText.quoteTableName(table),
        ArrayLiterals.encodeStrings(
            SqlLexer.tokenizeSql(expression).stream()
                .filter(SqlToken::isIdentifier)
                .map(SqlToken::value)
                .toList()));
  }
}
