package io.crosswind.server.source.postgresql;

import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.postgres.CollationVersions;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.TableChanges;

/** The catalog queries of an import. Each returns JSON objects in the shape of a record. */
final class SchemaQueries {
  /** The readable tables and views, as {@code c}, with their schemas, as {@code n}. */
  static final String READABLE_TABLES =
      """
       FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relkind IN ('r', 'p', 'v', 'm', 'f') AND c.oid >= 16384 AND c.relpersistence <> 't'
        AND n.nspname <> 'information_schema'
        AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
      """;

  /**
   * Whether a table of the snapshot has been dropped since. {@link #READABLE_TABLES} omits it,
   * because privileges are read from the latest catalog.
   */
  static final String HAS_DROPPED_TABLE =
      """
      SELECT EXISTS (SELECT FROM pg_class c
        WHERE c.relkind IN ('r', 'p', 'v', 'm', 'f') AND c.oid >= 16384 AND c.relpersistence <> 't'
          AND has_table_privilege(c.oid, 'SELECT') IS NULL)\
      """;

  /** A {@link Column} from a row {@code a} like those of {@code pg_attribute}. */
  private static final String COLUMN =
      """
      json_build_object('name', a.attname, 'isNotNull', a.attnotnull,
        'isGenerated', a.attgenerated <> '', 'type', json_build_object(
        'name', format_type(a.atttypid, CASE WHEN a.atttypid < 16384 THEN a.atttypmod END),
        'collation', (SELECT collnamespace::regnamespace || '.' || quote_ident(collname)
                      FROM pg_collation WHERE oid = a.attcollation
                        AND (oid <> 100 OR (SELECT typcollation FROM pg_type WHERE oid = a.atttypid) <> 100))))\
      """;

  /**
   * The size of the relations that {@code c} reads. {@code $1} is whether {@code pg_class} is
   * trusted. Otherwise its rows are scaled to the size of the files, unless that would wait for a
   * lock, and yield to a counter that contradicts them. A counter is complete only if ANALYZE or
   * VACUUM has set it since its reset, and may count the rows twice that were inserted just before.
   */
  private static final String SIZE =
      DefinitionHash.MEMBERS_SQL
          + """
          SELECT CASE c.relkind WHEN 'v' THEN max(row_count) ELSE sum(row_count) END AS row_count,
                 sum(page_count) AS page_count, bool_and(file_page_count IS NOT NULL) AS is_measured,
                 sum(pg_stat_get_mod_since_analyze(m.oid)) AS changed_row_count,
                 least(1, sum(m.relallvisible) / greatest(sum(page_count), 1)::float8)
                   AS all_visible_fraction,
                 (array_agg(m.oid ORDER BY row_count DESC))[1] AS largest_id
          FROM pg_class m,
            LATERAL (SELECT m.relpages > 0 AND m.reltuples >= 0 AS is_recorded,
              pg_stat_get_live_tuples(m.oid) AS live_count,
              NOT $1::boolean AND pg_stat_get_analyze_count(m.oid) + pg_stat_get_autoanalyze_count(m.oid)
                + pg_stat_get_vacuum_count(m.oid) + pg_stat_get_autovacuum_count(m.oid) > 0 AS is_counted,
              CASE WHEN NOT ($1 AND m.relpages > 0) AND m.oid NOT IN (SELECT relation FROM pg_locks
                  WHERE mode = 'AccessExclusiveLock' AND relation IS NOT NULL)
                THEN pg_relation_size(m.oid) / current_setting('block_size')::int
              END AS file_page_count) AS measured,
            LATERAL (SELECT coalesce(file_page_count, m.relpages) AS page_count) AS pages,
            LATERAL (SELECT CASE WHEN is_recorded THEN round(m.reltuples::float8 * page_count / m.relpages)
              ELSE coalesce(nullif(live_count, 0), page_count * 60) END AS scaled_count) AS scaled,
            LATERAL (SELECT CASE WHEN is_counted AND live_count > 0
              AND live_count NOT BETWEEN scaled_count / 3 AND scaled_count * 3
              THEN live_count ELSE scaled_count END AS row_count) AS tuples
          WHERE m.oid = ANY (ARRAY(SELECT id FROM member)) AND m.relkind IN ('r', 'm')\
          """;

  /** The readable tables and views, as {@code c}, each with its {@code size}. */
  private static final String SIZED_TABLES =
      "FROM (SELECT c.*, n.nspname %s) AS c, LATERAL (%s) AS size".formatted(READABLE_TABLES, SIZE);

  /**
   * The column {@code column_name} of table {@code table_id} that each column {@code name} of a
   * view {@code c} returns. Only a view with every row of one table has any, because the statistics
   * would otherwise reveal the rows that it hides.
   */
  private static final String VIEW_COLUMNS =
      """
      SELECT match[2]::oid AS table_id,
        (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = match[1]::int2) AS name,
        (SELECT attname FROM pg_attribute WHERE attrelid = match[2]::oid AND attnum = match[3]::int2) AS column_name
      FROM (SELECT ev_action::text AS tree FROM pg_rewrite
            WHERE c.relkind = 'v' AND ev_class = c.oid AND rulename = '_RETURN' OFFSET 0) AS rule,
        regexp_matches(tree,
          ' :resno ([0-9]+) :resname [^:]+ :ressortgroupref [0-9]+ :resorigtbl ([1-9][0-9]*) :resorigcol ([0-9]+) :resjunk false',
          'g') AS match
      WHERE tree ~ ' :fromlist [(][{]RANGETBLREF :rtindex [0-9]+[}][)] :quals <>'
        AND position('{QUERY ' IN substr(tree, 3)) = 0
        AND tree !~ ' :has(Aggs|TargetSRFs) true| :(groupClause|groupingSets|havingQual|distinctClause|limitOffset|limitCount|tablesample) [({]'\
      """;

  /**
   * Autovacuum does not analyze a partitioned table, so its largest partition stands in. Long lists
   * and wide values are left out, which bounds what every node must hold. So are the lists of a
   * type such as {@code box}, whose values are not separated by commas.
   *
   * <p>{@code avg_width} counts 18 bytes for a value in TOAST storage, so the size of that storage
   * is divided among the columns that can have such values. ANALYZE lists no value over 1 kB, so a
   * column without lists gets nearly all of it.
   */
  private static final String STATISTICS =
      """
      SELECT json_object_agg(name, json_build_object(
        'nullFraction', null_frac, 'averageWidthBytes', least(avg_width + coalesce(toast_width, 0), 1e9)::int,
        'distinctCount', CASE WHEN n_distinct < 0 THEN -n_distinct * size.row_count
                              ELSE n_distinct END,
        'mostCommonValues', coalesce(CASE WHEN avg_width <= 100
          THEN common_values[1:100] END, '{}'),
        'mostCommonFrequencies', coalesce(CASE WHEN avg_width <= 100 AND common_values IS NOT NULL
          THEN most_common_freqs[1:100] END, '{}'),
        'histogramBounds', ARRAY(
          SELECT bound FROM unnest(bounds) WITH ORDINALITY AS b (bound, position)
          WHERE avg_width <= 100 AND (position = cardinality(bounds)
            OR (position - 1) %% ((cardinality(bounds) + 100) / 101) = 0)
          ORDER BY position),
        'correlation', coalesce(correlation, 0)))
      FROM (SELECT *, toast_row_width * toast_weight
          / nullif(sum(toast_weight * (1 - null_frac)) OVER (), 0) AS toast_width FROM ((
        SELECT DISTINCT ON (s.attname) s.attname AS name, s.*, sc.oid AS table_id,
          CASE WHEN sc.reltuples > 0 AND sc.reltoastrelid NOT IN (SELECT relation FROM pg_locks
              WHERE mode = 'AccessExclusiveLock' AND relation IS NOT NULL)
            THEN pg_relation_size(sc.reltoastrelid) / sc.reltuples END AS toast_row_width,
          (SELECT CASE WHEN s.histogram_bounds IS NULL AND s.most_common_vals IS NULL THEN 1e6 ELSE s.avg_width END
           FROM pg_attribute WHERE attrelid = sc.oid AND attname = s.attname AND attstorage IN ('x', 'e')
             AND atttypmod NOT BETWEEN 0 AND 500
             AND s.null_frac + (SELECT coalesce(sum(f), 0) FROM unnest(s.most_common_freqs) AS f) < 0.9999
          )::float8 AS toast_weight
        FROM pg_class sc JOIN pg_namespace sn ON sn.oid = sc.relnamespace,
          LATERAL (SELECT * FROM pg_stats
                   WHERE schemaname = sn.nspname AND tablename = sc.relname OFFSET 0) AS s
        WHERE sc.oid IN (c.oid, CASE c.relkind WHEN 'p' THEN size.largest_id END)
          AND NOT c.relispartition
        ORDER BY s.attname, sc.oid <> c.oid, s.inherited DESC)
        UNION ALL
        SELECT name, s.*, table_id, NULL, NULL
        FROM (%s) AS view_column,
          LATERAL (SELECT relname, (SELECT nspname FROM pg_namespace WHERE oid = relnamespace) AS nspname
                   FROM pg_class WHERE oid = table_id AND NOT relrowsecurity AND NOT relhassubclass OFFSET 0) AS stored,
          LATERAL (SELECT * FROM pg_stats WHERE schemaname = stored.nspname AND tablename = stored.relname
                     AND attname = column_name AND NOT inherited OFFSET 0) AS s) AS chosen) AS weighted,
        LATERAL (SELECT CASE WHEN has_commas THEN most_common_vals::text::text[] END AS common_values,
            CASE WHEN has_commas THEN histogram_bounds::text::text[] END AS bounds
          FROM (SELECT (SELECT typdelim = ',' FROM pg_type WHERE oid = (SELECT atttypid FROM pg_attribute
            WHERE attrelid = table_id AND attname = weighted.attname)) AS has_commas OFFSET 0) AS delimiter
          OFFSET 0) AS lists\
      """
          .formatted(VIEW_COLUMNS);

  /** The built-in functions that execute a query that an argument contains or names. */
  static final String SQL_EXECUTING_FUNCTION_REGEX = "_to_xml|^ts_(stat|rewrite)$";

  /** The extensions whose C functions neither read the transaction's time nor execute SQL. */
  static final String CLOCK_INDEPENDENT_EXTENSION_REGEX =
      "^(citext|cube|fuzzystrmatch|hstore|intarray|isn|ltree|pg_trgm|pgcrypto|unaccent|uuid-ossp)$";

  /**
   * The {@link TableTraits} of {@code c}, from the node trees of its views and policies. The
   * functions 1386 and 2059 are {@code age} of one argument. {@code body} has the user-defined
   * functions that they call, and the functions, views and policies that the text or node tree of
   * these names; deparsing a body would wait for locks on its tables. A function in C or with
   * dynamic SQL counts as reading the clock unless it is immutable. So does a cast from text to a
   * time beside any constant with a word such as 'now', unless it casts that word alone. {@link
   * ClockViews} adds the views' own calls of {@code now()}.
   */
  private static final String TRAITS =
      DefinitionHash.MEMBERS_SQL
          + """
          , tree (text) AS (
            SELECT ev_action::text FROM member JOIN pg_rewrite ON ev_class = id
            WHERE rulename = '_RETURN' AND (SELECT relkind FROM pg_class WHERE oid = id) = 'v'
            UNION ALL SELECT polqual::text FROM member JOIN pg_policy ON polrelid = id
          ), called AS (
            SELECT p.oid, provolatile, proretset, p.oid >= 16384 AND prolang NOT IN (12, 13) AS is_user_code,
              prokind = 'a' AND NOT (p.oid < 16384 AND (proname = ANY ('{%2$s}') OR proname IN ('sum', 'avg')
                AND prorettype IN ('int8'::regtype, 'numeric'::regtype))) AS depends_on_row_order
            FROM pg_proc p WHERE p.oid = ANY (ARRAY(
              SELECT match[1]::oid FROM tree,
                regexp_matches(text, ' :(?:funcid|opfuncid|aggfnoid|winfnoid) ([0-9]+)', 'g') AS match))
          ), body (id, text) AS (
            SELECT oid, concat(prosrc, prosqlbody) FROM pg_proc
            WHERE oid = ANY (ARRAY(SELECT oid FROM called)) AND (oid >= 16384 OR proname ~ '%4$s')
            UNION
            SELECT next.* FROM body, LATERAL (
              SELECT DISTINCT least(match[1]::bigint, 4294967295)::oid AS id, match[3] IS NOT NULL AS is_call,
                CASE WHEN left(text, 40) !~ '^[(]*[{][A-Z]+ ' THEN ARRAY[match[2], lower(match[2])]::name[] END AS names
              FROM regexp_matches(text, ' :(?:funcid|opfuncid|relid) ([0-9]{1,10})(?= )|([[:alnum:]_]+)("?[[:space:]]*[(])?', 'g') AS match
            ) AS reference, LATERAL (
              SELECT oid, concat(prosrc, prosqlbody) FROM pg_proc
              WHERE (oid = reference.id OR is_call AND proname = ANY (names)) AND (oid >= 16384 OR proname ~ '%4$s')
              UNION ALL
              SELECT NULL, concat((SELECT ev_action FROM pg_rewrite WHERE ev_class = m.oid AND rulename = '_RETURN'),
                (SELECT string_agg(polqual::text, ' ') FROM pg_policy WHERE polrelid = m.oid))
              FROM pg_class m WHERE (oid = reference.id OR relname = ANY (names))
                AND oid >= 16384 AND (relkind = 'v' OR relrowsecurity)) AS next
          ), planned (class_id, object_id) AS (
            SELECT 'pg_class'::regclass, indexrelid FROM member JOIN pg_index ON indrelid = id
            UNION ALL SELECT 'pg_class'::regclass, id FROM member
            UNION ALL SELECT tableoid, oid FROM member, LATERAL (
              SELECT tableoid, oid FROM pg_constraint WHERE conrelid = id AND contype = 'c'
              UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = id) AS objects
          ), time_parser (text) AS (
            SELECT regexp_replace(string_agg(text, ' '), '%5$s', '', 'g')
            FROM (TABLE tree UNION ALL SELECT text FROM body) AS texts HAVING bool_or(text ~ '%6$s')
          ), foreign_table AS (SELECT FROM member JOIN pg_foreign_table ON ftrelid = id)
          SELECT json_build_object('isView', c.relrowsecurity OR EXISTS (SELECT FROM tree)
              OR EXISTS (SELECT FROM planned, LATERAL (
                SELECT FROM pg_depend WHERE classid = class_id AND objid = object_id
                  AND refclassid = 'pg_proc'::regclass
                  AND (SELECT prolang NOT IN (12, 13) FROM pg_proc WHERE oid = refobjid) OFFSET 0) AS d),
            'isDeterministic', NOT EXISTS (SELECT FROM foreign_table)
              AND NOT EXISTS (SELECT FROM called
                WHERE provolatile = 'v' OR depends_on_row_order OR is_user_code AND proretset)
              AND NOT EXISTS (SELECT FROM pg_operator WHERE oid = ANY (ARRAY(
                  SELECT match[1]::oid FROM tree, regexp_matches(text, ' :eqop ([0-9]+)', 'g') AS match))
                AND oprleft <> ALL ('{int2,int4,int8,numeric,bool,date,time,timestamp,timestamptz,uuid,bytea,text,anyenum}'::regtype[]))
              AND NOT EXISTS (SELECT FROM tree WHERE text ~
                ' :(limitCount|limitOffset|tablesample) [{]| :has(DistinctOn|WindowFuncs) true| :subLinkType 6 '),
            'readsClock', (c.relkind = 'v' OR row_security_active(c.oid))
              AND (EXISTS (SELECT FROM called WHERE oid IN (1386, 2059))
              OR EXISTS (SELECT FROM time_parser WHERE text ~ '%6$s' AND text ~ '%7$s')
              OR EXISTS (SELECT FROM member JOIN pg_policy ON polrelid = id JOIN pg_class m ON m.oid = id
                WHERE m.relrowsecurity AND polcmd IN ('r', '*') AND polqual::text ~ '%1$s')
              OR EXISTS (SELECT FROM body JOIN pg_proc p ON p.oid = id WHERE provolatile <> 'i'
                AND CASE WHEN prolang IN (12, 13) THEN NOT EXISTS (
                  SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
                  WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e' AND extname ~ '%3$s')
                ELSE text ~* '[[:<:]](execute[[:>:]]|spi_|plpy[.]cursor)' END)
              OR EXISTS (SELECT FROM body WHERE text ~ '%1$s| :funcid (1386|2059) '
                OR text ~* '[[:<:]]((now|(transaction|statement)_timestamp)"?[[:space:]]*[(]|(current_date|(current_|local)time(stamp)?)[[:>:]])|''(now|today|tomorrow|yesterday)''(::text[)]?)?::(date|time)')),
            'callsUserFunctions', EXISTS (SELECT FROM called WHERE is_user_code),
            'readsForeignTable', EXISTS (SELECT FROM foreign_table),
            'isInheritanceParent', c.relkind = 'r' AND c.relhassubclass,
            'isPartitioned', c.relkind = 'p')\
          """
              .formatted(
                  ClockViews.CLOCK_NODE_REGEX,
                  String.join(",", Determinism.ORDER_INDEPENDENT_AGGREGATES),
                  CLOCK_INDEPENDENT_EXTENSION_REGEX,
                  SQL_EXECUTING_FUNCTION_REGEX,
                  ClockViews.WORD_CAST_REGEX,
                  ClockViews.TEXT_TO_TIME_REGEX,
                  ClockViews.WORD_CONSTANT_REGEX);

  /** A key of an inheritance parent says nothing about the rows of its children. */
  private static final String KEYS_HOLD = "NOT (c.relkind = 'r' AND c.relhassubclass)";

  /**
   * One {@link SourceTable} for each table. {@code $2} is the source's name. {@code $3} is whether
   * non-ASCII characters in comments and statistics become question marks. Unless {@code $4} is
   * null, it has the OIDs of the tables to return.
   */
  static final String TABLES =
      """
      SELECT json_build_object('source', $2::text,
        'name', json_build_object('schema', c.nspname, 'name', c.relname),
        'definitionHash', %1$s,
        'columns', ARRAY(SELECT %2$s FROM (
            SELECT attname, attnum, atttypid, atttypmod, attcollation, attgenerated,
              attnotnull AND c.relkind <> 'f' AND %3$s AND NOT EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'n'
                  AND NOT convalidated AND conkey = ARRAY[attnum]) AS attnotnull
            FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS a
          ORDER BY a.attnum),
        'primaryKey', ARRAY(
          SELECT (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = key)
          FROM pg_constraint, unnest(conkey) WITH ORDINALITY AS k (key, position)
          WHERE conrelid = c.oid AND contype = 'p' AND NOT condeferrable AND %3$s
            AND (SELECT indisvalid FROM pg_index WHERE indexrelid = conindid)
          ORDER BY position),
        'indexes', ARRAY(
          SELECT json_build_object('isUnique', indisunique AND indimmediate AND %3$s,
            'isEqualityOnly', am.amname = 'hash' OR NOT EXISTS (
              SELECT FROM pg_opclass o, pg_attribute a
              WHERE o.oid = indclass[0] AND opcdefault
                AND attrelid = c.oid AND attnum = indkey[0] AND attcollation = indcollation[0]),
            'columns', ARRAY(
              SELECT (SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = key)
              FROM unnest(indkey::int2[]) WITH ORDINALITY AS k (key, position)
              WHERE position <= indnkeyatts ORDER BY position))
          FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am am ON am.oid = i.relam
          WHERE indrelid = c.oid AND indisvalid AND indpred IS NULL AND indexprs IS NULL
            AND am.amname IN ('btree', 'hash')
          ORDER BY i.relname),
        'isHeap', c.relkind IN ('r', 'm') AND NOT c.relhassubclass AND c.relam = 2,
        'allVisibleFraction', coalesce(size.all_visible_fraction, 0),
        'traits', (%6$s),
        'mapping', json_build_object('expressions', '{}'::json, 'widenedIntegers', '{}'::json),
        'comments', (
          SELECT coalesce(json_object_agg(coalesce(attname, ''), %7$s), '{}')
          FROM pg_description LEFT JOIN pg_attribute ON attrelid = objoid AND attnum = objsubid
          WHERE objoid = c.oid AND classoid = 'pg_class'::regclass),
        'rowCount', coalesce(size.row_count, greatest(c.reltuples, 1000)),
        'pageCount', coalesce(size.page_count, 0)::bigint,
        'columnStatistics', (SELECT coalesce((%8$s)::json, '{}') FROM (%4$s) AS statistics (document)))
      %5$s
      WHERE $4::oid[] IS NULL OR c.oid = ANY ($4::oid[])
      ORDER BY c.nspname, c.relname\
      """
          .formatted(
              DefinitionHash.SQL,
              COLUMN,
              KEYS_HOLD,
              STATISTICS,
              SIZED_TABLES,
              TRAITS,
              formatMaskedText("left(description, 4000)"),
              formatMaskedText("document::text"));

  /**
   * The built-in stable functions that depend only on the clock and on a session's styles and time
   * zone.
   */
  private static final String SESSION_FUNCTION_REGEX =
      "^(now|(transaction|statement)_timestamp|age|extract|timezone|(date|time|timetz|timestamp|timestamptz|interval)(_.*)?"
          + "|concat|concat_ws|format|textanycat|anytextcat|array_to_string|to_jsonb?)$";

  /**
   * The constraints of the domain {@code t}. A node checks them again whenever it loads values,
   * including the NULLs of an outer join, so it gets only those that are validated, immutable, free
   * of user-defined objects and strict. Version 15 prints the field of EXTRACT without quotes. The
   * functions 67, 157, 1048 and 1053 test strings for equality, which needs no locale. All others
   * become {@link UserType#writeConstraints}. For those, a node also evaluates {@link
   * #SESSION_FUNCTION_REGEX} and the objects of the base type's extension, if that is in schema
   * {@code public} as on a node.
   */
  private static final String DOMAIN_CHECKS =
      """
      SELECT array_agg(clause ORDER BY conname) FILTER (WHERE is_portable) AS clauses,
        array_agg(clause ORDER BY conname) FILTER (WHERE is_portable AND needs_locale) AS locale_clauses,
        bool_or(NOT is_portable) AS has_omitted,
        json_agg(json_build_object('name', conname, 'dependsOnLocale', needs_locale, 'expression', CASE
            WHEN is_evaluable OR is_evaluable_in_write THEN expression
            WHEN accepts_null THEN 'num_nulls(VALUE) = 1 OR NULL' ELSE 'false OR NULL' END)
          ORDER BY conname) FILTER (WHERE NOT is_portable) AS write_constraints
      FROM (
        SELECT conname, format('CONSTRAINT %I %s', conname, pg_get_constraintdef(k.oid)) AS clause,
          pg_get_expr(conbin, 0) AS expression,
          conbin::text ~ '( :(op)?funcid (?!(67|157|1048|1053) )|[{]MINMAXEXPR )[^{]* :inputcollid [1-9]' AS needs_locale,
          functions.*, is_evaluable AND convalidated AND accepts_null AS is_portable
        FROM pg_constraint k, LATERAL (
          SELECT bool_and(proisstrict) IS NOT FALSE
            AND conbin::text !~ '[{](NULLTEST|BOOLEANTEST|DISTINCTEXPR|CASEEXPR|COALESCEEXPR|MINMAXEXPR) ' AS accepts_null,
            bool_and(provolatile = 'i' OR proname ~ '{session_functions}') IS NOT FALSE
            AND conbin::text !~ '{unquoted_nodes}|{lossy_constants}|[{]SQLVALUEFUNCTION :op (9|1[0-9]) '
            AND pg_get_expr(conbin, 0) !~ '::(reg[a-z]+|money|aclitem)'
            AND NOT EXISTS (SELECT FROM pg_depend d
              WHERE classid = 'pg_constraint'::regclass AND objid = k.oid AND refobjid <> t.oid AND NOT EXISTS (
                SELECT FROM pg_depend member JOIN pg_extension e ON e.oid = member.refobjid
                  JOIN pg_depend base ON base.refobjid = e.oid AND base.deptype = 'e'
                WHERE member.classid = d.refclassid AND member.objid = d.refobjid AND member.deptype = 'e'
                  AND base.classid = 'pg_type'::regclass AND base.objid = t.typbasetype
                  AND extname IN ('citext', 'cube', 'hstore', 'isn', 'ltree')
                  AND extnamespace::regnamespace::text = 'public')) AS is_evaluable_in_write,
            bool_and(provolatile = 'i') IS NOT FALSE AND pg_get_constraintdef(k.oid) !~ 'EXTRACT[(]'
            AND conbin::text !~ '[{](COERCEVIAIO|SQLVALUEFUNCTION) |{lossy_constants}'
            AND NOT EXISTS (SELECT FROM pg_depend
              WHERE classid = 'pg_constraint'::regclass AND objid = k.oid AND refobjid <> t.oid) AS is_evaluable
          FROM pg_proc WHERE oid = ANY (ARRAY(SELECT match[1]::oid
            FROM regexp_matches(conbin::text, ' :(?:op)?funcid ([0-9]+)', 'g') AS match))) AS functions
        WHERE contypid = t.oid AND contype = 'c') AS constraints\
      """
          .replace("{session_functions}", SESSION_FUNCTION_REGEX)
          .replace("{lossy_constants}", ClockViews.LOSSY_CONSTANT_REGEX)
          .replace("{unquoted_nodes}", ClockViews.UNQUOTED_NODE_REGEX);

  /**
   * The default of the domain {@code t} as a number, a boolean, or NULL or a string of its base
   * type without the cast, since that type may have another name on a node.
   */
  private static final String DOMAIN_DEFAULT =
      """
      SELECT coalesce(CASE WHEN format_type(t.typbasetype, NULL) !~ '^(reg[a-z]+|money)($|[[])' THEN coalesce(
          substring(sql FROM '^(?:[0-9.]+|true|false)$'),
          substring(sql FROM '^''(-?[0-9.]+)''::(?:integer|bigint|numeric)$'),
          CASE WHEN position(concat(' :consttype ', t.typbasetype, ' ') IN t.typdefaultbin::text) > 0
              AND (substring(sql FROM '::([^'':]+)$') IN (format_type(t.typbasetype, -1), format_type(t.typbasetype, t.typtypmod))
                OR length(substring(sql FROM '^''(.*)''::')) <= substring(sql FROM '::character varying[(]([0-9]+)[)]$')::int)
            THEN substring(sql FROM '^(NULL|''(?:[^'']|'''')*'')::[^'':]+$') END) END, '%s')
      FROM pg_get_expr(t.typdefaultbin, 0) AS sql WHERE sql IS NOT NULL\
      """
          .formatted(UserType.COMPUTED_DEFAULT);

  /** One {@link SourceSchema.Type} for each user-defined type that the tables use. */
  static final String TYPES =
      """
      WITH RECURSIVE part AS (
        SELECT t.oid AS id, attnum, attname, atttypid, atttypmod, attcollation
        FROM pg_type t JOIN pg_attribute ON attrelid = t.typrelid
        WHERE t.oid >= 16384 AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT oid, 1, '', typbasetype, typtypmod, typcollation
        FROM pg_type WHERE typtype = 'd'
        UNION ALL SELECT rngtypid, 1, '', rngsubtype, -1, rngcollation FROM pg_range
        UNION ALL SELECT rngmultitypid, 1, '', rngtypid, -1, 0 FROM pg_range
        UNION ALL SELECT typarray, 1, '', oid, -1, 0 FROM pg_type WHERE typarray >= 16384
      ), used (id) AS (
        SELECT atttypid FROM pg_attribute
        WHERE attnum > 0 AND NOT attisdropped AND atttypid >= 16384
          AND attrelid IN (SELECT c.oid %1$s)
        UNION %5$s
        UNION SELECT atttypid FROM used JOIN part USING (id) WHERE atttypid >= 16384)
      SELECT json_build_object('name', format_type(t.oid, NULL),
        'unquotedName', json_build_object('schema', n.nspname, 'name', t.typname),
        'kind', CASE WHEN t.typtype = 'e' THEN 'ENUM' WHEN t.typtype = 'd' THEN 'DOMAIN'
          WHEN t.typtype = 'c' THEN 'COMPOSITE'
          WHEN EXISTS (SELECT FROM pg_range JOIN pg_opclass o ON o.oid = rngsubopc
            WHERE t.oid IN (rngtypid, rngmultitypid) AND rngcanonical = 0 AND opcdefault AND o.oid < 16384)
          THEN CASE t.typtype WHEN 'm' THEN 'MULTIRANGE' ELSE 'RANGE' END ELSE 'OPAQUE' END,
        'labels', ARRAY(
          SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
        'labelIds', ARRAY(
          SELECT concat(enumtypid, '.', oid) FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
        'attributeIds', ARRAY(SELECT concat(attrelid, '.', attnum) FROM pg_attribute
          WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
        'members', ARRAY(SELECT %2$s FROM (SELECT *, false AS attnotnull, ''::text AS attgenerated FROM part) AS a
          WHERE a.id = t.oid ORDER BY a.attnum),
        'constraints', coalesce(checks.clauses, '{}'),
        'localeConstraints', coalesce(checks.locale_clauses, '{}'),
        'writeConstraints', checks.write_constraints,
        'casts', ARRAY(
          SELECT json_build_object('otherType', format_type(other.oid, NULL), 'isOutput', castsource = t.oid)
          FROM pg_cast JOIN pg_type other ON other.oid IN (castsource, casttarget)
          WHERE t.oid IN (castsource, casttarget) AND castmethod <> 'i' AND other.oid < 16384
            AND (other.typcategory = 'S' OR (casttarget = 'json'::regtype AND t.typtype <> 'b'))
            AND NOT EXISTS (SELECT FROM pg_depend
              WHERE classid = 'pg_cast'::regclass AND objid = pg_cast.oid AND deptype = 'e' AND t.typtype = 'b')
          ORDER BY castsource, casttarget),
        'defaultSql', (%4$s), 'isNotNull', t.typnotnull,
        'hasOmittedConstraint', t.typnotnull OR coalesce(checks.has_omitted, false),
        'extension', (SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
          WHERE classid = 'pg_type'::regclass AND objid = t.oid AND deptype = 'e'),
        'hasJsonCast', EXISTS (
          SELECT FROM pg_cast WHERE castsource = t.oid AND casttarget = 'json'::regtype),
        'delimiter', t.typdelim)
      FROM used JOIN pg_type t ON t.oid = used.id JOIN pg_namespace n ON n.oid = t.typnamespace,
        LATERAL (%3$s) AS checks
      WHERE NOT EXISTS (SELECT FROM pg_type WHERE typarray = t.oid)
      ORDER BY n.nspname, t.typname\
      """
          .formatted(
              READABLE_TABLES, COLUMN, DOMAIN_CHECKS, DOMAIN_DEFAULT, ExtensionQueries.USED_TYPES);

  /** One {@link SourceSchema.Collation} for each. The locale's column depends on the version. */
  static final String COLLATIONS =
      """
      SELECT json_build_object('name', collnamespace::regnamespace || '.' || quote_ident(collname),
        'unquotedName', json_build_object('schema', n.nspname, 'name', collname),
        'isDeterministic', collisdeterministic,
        'locale', json_build_object(
          'collate', coalesce(collcollate, 'C'), 'ctype', coalesce(collctype, 'C'),
          'icuLocale', CASE collprovider WHEN 'i' THEN coalesce(
            to_json(k) ->> 'colllocale', to_json(k) ->> 'colliculocale', collcollate) END,
          'icuRules', to_json(k) ->> 'collicurules',
          'builtinLocale', CASE collprovider WHEN 'b' THEN nullif(to_json(k) ->> 'colllocale', 'C') END))
      FROM pg_collation k JOIN pg_namespace n ON n.oid = collnamespace
      WHERE k.oid >= 16384 ORDER BY n.nspname, collname\
      """;

  /** The {@link SourceSchema.TableOid} of each table. */
  static final String TABLE_OIDS =
      """
      SELECT json_build_object('name', json_build_object('schema', nspname, 'name', relname), 'oid', c.oid::bigint,
        'columnNumbers', ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
        'lastColumnNumber', c.relnatts, 'originOids', %s) %s ORDER BY c.oid\
      """
          .formatted(TableOrigins.SQL, READABLE_TABLES);

  /** Each {@code ForeignKey}, except the copies that partitions inherit. */
  static final String FOREIGN_KEYS =
      """
      SELECT json_build_object('name', conname,
        'table', (SELECT %1$s WHERE c.oid = conrelid), 'columns', ARRAY(%2$s),
        'referencedTable', (SELECT %1$s WHERE c.oid = confrelid), 'referencedColumns', ARRAY(%3$s))
      FROM pg_constraint WHERE contype = 'f' AND conparentid = 0 ORDER BY oid\
      """
          .formatted(
              "json_build_object('schema', nspname, 'name', relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace",
              "SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey) ORDER BY array_position(conkey, attnum)",
              "SELECT attname FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey) ORDER BY array_position(confkey, attnum)");

  /** The {@link TableName} of each partition or child of a readable table. */
  static final String CHILD_TABLES =
      """
      SELECT json_build_object('schema', nspname, 'name', relname)
      FROM pg_class child JOIN pg_namespace ON pg_namespace.oid = relnamespace
      WHERE child.oid IN (SELECT inhrelid FROM pg_inherits WHERE inhparent IN (SELECT c.oid %s))
      ORDER BY nspname, relname\
      """
          .formatted(READABLE_TABLES);

  /**
   * The major version, the encoding, the {@link DatabaseLocale}, the {@link ServerEnvironment} and
   * whether money is standard.
   */
  static final String DATABASE =
      """
      SELECT current_setting('server_version_num')::int / 10000, getdatabaseencoding(),
        json_build_object(
          'collate', CASE WHEN builtin IS NULL THEN datcollate ELSE 'C' END,
          'ctype', CASE WHEN builtin IS NULL THEN datctype WHEN builtin = 'C' THEN 'C'
            ELSE 'C.UTF-8' END,
          'icuLocale', CASE d ->> 'datlocprovider'
            WHEN 'i' THEN coalesce(d ->> 'datlocale', d ->> 'daticulocale') END,
          'icuRules', d ->> 'daticurules', 'builtinLocale', nullif(builtin, 'C')),
        json_build_object('libcVersion', %s, 'icuVersion', %s,
          'extensionSchemas', (
            SELECT coalesce(json_object_agg(extname, extnamespace::regnamespace ORDER BY extname), '{}')
            FROM pg_extension WHERE has_schema_privilege(extnamespace, 'USAGE')),
          'hasDefaultSettings', (
            SELECT bool_and(reset_val ~* '^(Default|C|POSIX|en_US)($|[.])') FROM pg_settings
            WHERE name IN ('timezone_abbreviations', 'lc_time', 'lc_numeric')),
          'hashMemoryBytes', (pg_size_bytes(current_setting('work_mem'))
            * current_setting('hash_mem_multiplier')::float8)::bigint),
        %s = '-$1,234,567.89'
      FROM pg_database, to_json(pg_database) AS d, LATERAL (
        SELECT CASE d ->> 'datlocprovider' WHEN 'b' THEN d ->> 'datlocale' END AS builtin) AS b
      WHERE datname = current_database()\
      """
          .formatted(
              CollationVersions.LIBC_SQL,
              CollationVersions.ICU_SQL,
              DefinitionHash.MONEY_SAMPLE_SQL);

  /** The {@link TableChanges} of each stored table that is not locked, largest first. */
  static final String TABLE_CHANGES =
      """
      SELECT json_build_object('name', json_build_object('schema', c.nspname, 'name', c.relname),
        'pageCount', size.page_count, 'recordedRowCount', c.reltuples::float8 + CASE
          WHEN c.relkind = 'r' AND c.relhassubclass THEN (%s SELECT coalesce(sum(greatest(reltuples, 0)), 0)
            FROM member JOIN pg_class m ON m.oid = id WHERE id <> c.oid) ELSE 0 END,
        'changedRowCount', size.changed_row_count,
        'indexCount', (SELECT count(*) FROM pg_index WHERE indrelid = c.oid AND indisvalid),
        'analyzeTimeMillis', coalesce(1000 * extract(epoch FROM greatest(
          pg_stat_get_last_analyze_time(c.oid), pg_stat_get_last_autoanalyze_time(c.oid))), 0)::bigint)
      %s
      WHERE c.relkind IN ('r', 'p', 'm') AND NOT c.relispartition AND size.is_measured
      ORDER BY size.page_count DESC\
      """
          .formatted(DefinitionHash.MEMBERS_SQL, SIZED_TABLES);

  /**
   * The three parts of a {@link SchemaReader.SchemaDigest}. Sizes and changed rows count in steps
   * of about a quarter.
   */
  static final String DIGEST =
      """
      SELECT concat(sum(definition_hash),
          (SELECT database::text FROM (%s) AS database), (SELECT sum(oid::bigint) FROM pg_cast),
          (SELECT sum(hashtext(oid || conname)) FROM pg_constraint WHERE contype = 'f' AND conparentid = 0),
          (SELECT sum(hashtext(extname || extversion)) FROM pg_extension),
          (SELECT sum(hashtext(oid || typdefault)) FROM pg_type WHERE oid >= 16384)),
        concat(sum(statistics_hash)),
        coalesce(json_object_agg(oid, definition_hash # statistics_hash # comments_hash), '{}')
      FROM (
        SELECT c.oid, %s # hashtextextended(concat(c.nspname, '.', c.relname, ARRAY(
            SELECT indexrelid FROM pg_index WHERE indrelid = c.oid AND indisvalid ORDER BY 1)), 0) AS definition_hash,
          hashtextextended(concat_ws(' ', c.oid, c.relpages, c.reltuples, size.is_measured,
            pg_stat_get_analyze_count(c.oid) + pg_stat_get_autoanalyze_count(c.oid),
            round(4 * ln(1 + size.page_count::float8)), round(4 * ln(1 + greatest(size.row_count, 0))),
            floor(4 * size.changed_row_count / (200 + greatest(size.row_count, 0)))), 0) AS statistics_hash,
          (SELECT coalesce(sum(hashtext(xmin::text)), 0) FROM pg_description
            WHERE objoid = c.oid AND classoid = 'pg_class'::regclass) AS comments_hash
        %s OFFSET 0) AS hashes\
      """
          .formatted(DATABASE, DefinitionHash.SQL, SIZED_TABLES);

  private SchemaQueries() {}

  private static String formatMaskedText(String textSql) {
    return "CASE WHEN $3::boolean THEN regexp_replace(%1$s, '[^[:ascii:]]', '?', 'g') ELSE %1$s END"
        .formatted(textSql);
  }
}
