package io.crosswind.server.source.postgresql;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the definitions of the views that call {@code now()}, themselves or through other views, so
 * that a statement can evaluate them with the query's value. In all SQL, {@code r} is a view's
 * rule.
 */
final class ClockViews {
  /** A text constant in a node tree, up to the decimal bytes that follow its length. */
  private static final String TEXT_CONSTANT_REGEX = "CONST [^[}]*[[] (-?[0-9]+ ){4}";

  private static final String WORD_BYTES_REGEX =
      formatBytesRegex("now", "today", "tomorrow", "yesterday");

  /** A cast of a text constant that is one such word to a date or time type. */
  static final String WORD_CAST_REGEX =
      "[{]COERCEVIAIO :arg [{]%s(%s)[]][}] :resulttype (1082|1083|1114|1184|1266) "
          .formatted(TEXT_CONSTANT_REGEX, WORD_BYTES_REGEX);

  /**
   * A constant that contains such a word between bytes that are no letters. The strings of a jsonb
   * value have no delimiters.
   */
  static final String WORD_CONSTANT_REGEX =
      " :constlen (-1|64) [^[}]*[[][-0-9 ]* %1$s(%2$s)(%1$s|[]])| :consttype 3802 [^[}]*[[][-0-9 ]* (%2$s)"
          .formatted("(-[0-9]+|[1-5]?[0-9]|6[0-4]|9[1-6]|12[3-7]) ", WORD_BYTES_REGEX);

  /** The end of a cast from text to a date or time type, or to an array or range of one. */
  static final String TEXT_TO_TIME_REGEX =
      " :resulttype (108[23]|111[45]|118[2-5]|1266|1270|390[89]|391[0-3]|453[3-5]) :resultcollid 0 :coerceformat ";

  /**
   * The functions 1299, 2647 and 2648 are {@code now}, {@code transaction_timestamp} and {@code
   * statement_timestamp}. Operations 0 to 8 are {@code CURRENT_DATE} to {@code LOCALTIMESTAMP}.
   */
  static final String CLOCK_NODE_REGEX =
      " :funcid (1299|2647|2648) |[{]SQLVALUEFUNCTION :op [0-8] |" + WORD_CAST_REGEX;

  /**
   * The nodes with text that some versions deparse without quotes, so that it would become SQL: a
   * field of EXTRACT (functions 6199 to 6204) that is not one word, and the names of XML namespaces
   * and JSON variables.
   */
  static final String UNQUOTED_NODE_REGEX =
      " :funcid (6199|620[0-4]) [^{]*[{](?!%s((6[5-9]|[78][0-9]|9[05789]|1[01][0-9]|12[0-2]) )+[]])| :(ns_names|passing_names) [(]"
          .formatted(TEXT_CONSTANT_REGEX);

  /**
   * The constants whose deparsed text may be another value: a tsquery of five or more nodes, an
   * array of tsquery, and xml with a declaration.
   */
  static final String LOSSY_CONSTANT_REGEX =
      " :consttype (3615 [^[}]*[[] (-?[0-9]+ ){4}(?![0-4] 0 0 0 )|3645 |14[23] [^}]* 60 63 120 109 108 )";

  /**
   * The objects that the definition names, and whether the source role can use each with the view
   * owner's result, which for a relation requires that both may read it. The text of an operator
   * depends on the search path, and that of a constant of a user-defined type on enum labels. That
   * of an issn or seg is lossy.
   */
  static final String USED_OBJECTS_SQL =
      """
      SELECT concat(object.identity, CASE WHEN d.refclassid = 'pg_type'::regclass
          THEN (SELECT sum(hashtextextended(enumlabel, oid::bigint)) FROM pg_enum) END) AS identity,
        d.refclassid <> 'pg_operator'::regclass
        AND (d.refclassid <> 'pg_type'::regclass OR object.identity !~ '[.](issn|seg)([[][]])?$')
        AND coalesce((SELECT has_schema_privilege(oid, 'USAGE') FROM pg_namespace
          WHERE quote_ident(nspname) = object.schema), true)
        AND coalesce((SELECT has_table_privilege(oid, 'SELECT') AND NOT relrowsecurity AND relkind <> 'f'
            AND has_table_privilege((SELECT relowner FROM pg_class WHERE oid = r.ev_class), oid, 'SELECT')
          FROM pg_class WHERE oid = d.refobjid AND d.refclassid = 'pg_class'::regclass), true) AS is_usable
      FROM pg_depend d, pg_identify_object(d.refclassid, d.refobjid, d.refobjsubid) AS object
      WHERE d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid\
      """;

  /**
   * One {@link View} for each. A security barrier would be lost in a definition, and an alias that
   * equals a schema makes a column look like a view. {@code pg_get_viewdef} would wait for a lock
   * on the view or on a relation that it reads.
   */
  static final String VIEWS_SQL =
      """
      WITH RECURSIVE rule AS (
        SELECT r.* FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class
        WHERE c.relkind = 'v' AND c.oid >= 16384 AND rulename = '_RETURN'
      ), reader (id, inner_id) AS (
        SELECT ev_class, NULL::oid FROM rule WHERE ev_action::text ~ '%s'
        UNION
        SELECT ev_class, id FROM reader
          JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = id AND classid = 'pg_rewrite'::regclass
          JOIN rule ON rule.oid = objid AND ev_class <> id)
      SELECT json_build_object('name', json_build_object('schema', nspname, 'name', relname),
        'qualifiedName', c.oid::regclass::text,
        'isLocked', is_locked,
        'definition', CASE WHEN NOT is_locked AND concat(c.reloptions) !~ 'security_barrier'
          AND r.ev_action::text !~ '%s|%s'
          AND NOT EXISTS (SELECT FROM (%s) AS used WHERE NOT is_usable)
          AND NOT EXISTS (SELECT FROM pg_class i JOIN pg_namespace s ON s.oid = i.relnamespace
            WHERE i.oid = ANY (inner_ids)
              AND strpos(replace(r.ev_action::text, chr(92), ''), ':aliasname ' || s.nspname || ' ') > 0)
          THEN rtrim(pg_get_viewdef(c.oid), ';') END,
        'innerViews', inner_ids::regclass[]::text[])
      FROM (SELECT id, array_remove(array_agg(inner_id), NULL) AS inner_ids FROM reader GROUP BY id) AS views
        JOIN rule r ON r.ev_class = id JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = c.relnamespace,
        LATERAL (SELECT EXISTS (SELECT FROM pg_depend
          WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass
            AND refobjid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock'
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database())))) AS is_locked) AS locks\
      """
          .formatted(CLOCK_NODE_REGEX, UNQUOTED_NODE_REGEX, LOSSY_CONSTANT_REGEX, USED_OBJECTS_SQL);

  private static final int MAX_DEPTH = 16;
  private static final int MAX_DEFINITION_LENGTH = 1 << 20;
  private static final String IDENTIFIER = "(?:(?:\"[^\"]*+\")++|[a-z_][a-z0-9_]*+)";

  /** A qualified name with its alias, a cast, or quoted text. Deparsed keywords are upper case. */
  private static final Pattern FROM_ITEM =
      Pattern.compile("(?<!::)(%1$s\\.%1$s)(?![.(])( %1$s)?|'[^']*+'|%1$s".formatted(IDENTIFIER));

  private final Map<String, View> viewsByQualifiedName;
  private final Map<TableName, View> viewsByName;

  /**
   * @param definition null unless it can replace the view
   * @param innerViews the qualified names of the views that it reads and that call {@code now()}
   */
  record View(
      TableName name,
      String qualifiedName,
      @Nullable String definition,
      List<String> innerViews,
      boolean isLocked) {}

  ClockViews(List<View> views) {
    viewsByQualifiedName = Maps.uniqueIndex(views, View::qualifiedName);
    viewsByName = Maps.uniqueIndex(views, View::name);
  }

  /** A view that also reads the clock where no value can be bound keeps one clock, the source's. */
  SourceTable addDefinition(SourceTable table) {
    View view = viewsByName.get(table.name());
    return view == null || table.traits().readsClock()
        ? table
        : table.withClockDefinition(expandDefinition(view, 0));
  }

  /** Returns the views that lack a definition because of a lock. */
  List<TableName> listLockedViews() {
    Set<String> lockedNames = new TreeSet<>();
    for (int previousCount = -1; previousCount < lockedNames.size(); ) {
      previousCount = lockedNames.size();
      for (View view : viewsByName.values()) {
        if (view.isLocked() || view.innerViews().stream().anyMatch(lockedNames::contains)) {
          lockedNames.add(view.qualifiedName());
        }
      }
    }
    return lockedNames.stream()
        .map(name -> requireNonNull(viewsByQualifiedName.get(name)).name())
        .toList();
  }

  /** Matches the decimal bytes of any of {@code words}, in any letter case. */
  private static String formatBytesRegex(String... words) {
    return Stream.of(words)
        .map(word ->
            word.chars()
                .mapToObj(letter -> "(%d|%d) ".formatted(letter, Character.toUpperCase(letter)))
                .collect(Collectors.joining()))
        .collect(Collectors.joining("|"));
  }

  /** Returns null if the view, or one of its inner views, cannot be replaced. */
  private @Nullable String expandDefinition(View view, int depth) {
    if (view.definition() == null || depth > MAX_DEPTH) {
      return null;
    }
    var expanded = new StringBuilder();
    Matcher item = FROM_ITEM.matcher(view.definition());
    while (item.find()) {
      if (view.innerViews().contains(item.group(1))) {
        View inner = requireNonNull(viewsByQualifiedName.get(item.group(1)));
        String definition = expandDefinition(inner, depth + 1);
        if (definition == null || expanded.length() + definition.length() > MAX_DEFINITION_LENGTH) {
          return null;
        }
        String alias =
            requireNonNullElse(item.group(2), SqlText.quoteIdentifier(inner.name().name()));
        item.appendReplacement(expanded, Matcher.quoteReplacement("(" + definition + ") " + alias));
      }
    }
    return item.appendTail(expanded).toString();
  }
}
