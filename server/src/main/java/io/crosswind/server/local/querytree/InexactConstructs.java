package io.crosswind.server.local.querytree;

import com.google.common.base.Splitter;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.analysis.SystemCatalog;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.postgres.ArrayLiterals;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the private PostgreSQL can analyze, but would not evaluate as a source does.
 *
 * @param domainNames by OID, the domains that lack one of their constraints here
 * @param localeFunctionOids the functions that classify characters, if the logical locale is one
 *     that this server can only sort by
 */
public record InexactConstructs(Map<Long, String> domainNames, Set<Long> localeFunctionOids) {
  /**
   * Only a cast to a domain has the field {@code coercionformat}. The group {@code assignment}
   * matches if it converts a whole column of an INSERT, or its elements. The write checks those
   * values.
   */
  private static final Pattern DOMAIN_CAST_PATTERN =
      Pattern.compile(
          " :resulttype (?<oid>\\d+) :resulttypmod -?\\d+ :resultcollid \\d+ :coercionformat "
              + "(?=(?<assignment>2 :location -?\\d+\\}( :resulttype [^{}]* :coerc(e|ion)format 2 :location -?\\d+\\})* :resno )?)");

  private static final Pattern CONSTANT_PATTERN =
      Pattern.compile(
          " :consttype (?<oid>\\d+) [^{}]* :constisnull false [^{}]*:constvalue (?<byteCount>\\d+) ");

  private static final int FIRST_USER_OID = 16_384;

  /** An array of this size is only a header. */
  private static final int EMPTY_ARRAY_BYTE_COUNT = 16;

  /** The first group of each has the types of values that PostgreSQL parses. */
  private static final List<Pattern> PARSED_TYPE_PATTERNS =
      Stream.of(
              " :paramkind 0 :paramid \\d+ :paramtype (\\d+) ",
              // A cast through text.
              " :resulttype (\\d+) :resultcollid \\d+ :coerceformat ",
              // The fixed OIDs of json[b]_populate_record[set].
              " :funcid (?:3209|3475|3960|3961) :funcresulttype (\\d+) ",
              // The column definition list of json_to_record and similar functions.
              " :funccoltypes \\(o ([ \\d]+)\\)",
              // The columns of XMLTABLE and JSON_TABLE.
              " :coltypes \\(o ([ \\d]+)\\) :coltypmods \\([^)]*\\) :colcollations \\([^)]*\\) :colexprs ",
              // The RETURNING clause of an SQL/JSON function.
              " :typid (\\d+) ")
          .map(Pattern::compile)
          .toList();

  private static final String DOMAINS_SQL =
      """
      WITH RECURSIVE inexact (id) AS (
        SELECT to_regtype(name)::oid FROM unnest($1::text[]) AS name
        UNION SELECT oid FROM pg_type JOIN inexact ON typbasetype = id)
      SELECT id, format_type(id, NULL) FROM inexact WHERE id IS NOT NULL\
      """;

  private static final String LOCALE_FUNCTIONS_SQL =
      """
      SELECT oid FROM pg_proc WHERE proargtypes[0] IN (19, 25, 1042) AND (
        proname ~ '^(lower|upper|initcap|casefold)$|icn?like|regex' OR prosrc = 'textregexsubstr')\
      """;

  public static InexactConstructs read(LocalServer server, Catalog catalog) {
    List<String> names =
        catalog.userTypes().stream()
            .filter(UserType::hasOmittedConstraint)
            .map(UserType::name)
            .toList();
    Map<Long, String> domainNames = new HashMap<>();
    server
        .executeAsOwner(DOMAINS_SQL, ArrayLiterals.encodeStrings(names))
        .getRows()
        .forEach(row -> domainNames.put(row.getLong(0), row.getString(1)));
    Set<Long> functionOids = new HashSet<>();
    if (!server.hasExactLocale()) {
      server
          .executeAsOwner(LOCALE_FUNCTIONS_SQL)
          .getRows()
          .forEach(row -> functionOids.add(row.getLong(0)));
    }
    return new InexactConstructs(domainNames, functionOids);
  }

  /** Throws if {@code tree} has one of the constructs. */
  public void checkTree(QueryTree tree, SystemCatalog catalog) {
    if (!domainNames.isEmpty()) {
      for (Matcher cast = DOMAIN_CAST_PATTERN.matcher(tree.nodeText()); cast.find(); ) {
        String name = domainNames.get(Long.parseLong(cast.group("oid")));
        if (name != null && cast.group("assignment") == null) {
          throw new QueryException(
              SqlState.FEATURE_NOT_SUPPORTED,
              ("cannot cast to domain %s, because only its source can check one of its constraints;"
                      + " cast to its base type")
                  .formatted(name));
        }
      }
      listParsedTypeOids(tree.nodeText(), catalog).forEach(oid -> checkParsedType(oid, catalog));
    }
    if (!localeFunctionOids.isEmpty()
        && Stream.of("funcid", "opfuncid")
            .anyMatch(field -> !Collections.disjoint(tree.listValues(field), localeFunctionOids))) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "case conversion and regular expressions in the sources' built-in locale need a newer"
              + " PostgreSQL on this node; install the sources' version, or set postgres.locale");
    }
  }

  /** Returns the imported types, and the row types, of the values that PostgreSQL parses. */
  private static Set<Long> listParsedTypeOids(String nodeText, SystemCatalog catalog) {
    Set<Long> oids = new TreeSet<>();
    for (Matcher constant = CONSTANT_PATTERN.matcher(nodeText); constant.find(); ) {
      long oid = Long.parseLong(constant.group("oid"));
      boolean isEmptyArray =
          Integer.parseInt(constant.group("byteCount")) == EMPTY_ARRAY_BYTE_COUNT
              && Types.isArray(catalog.getType(oid, -1, 0));
      if (!isEmptyArray) {
        oids.add(oid);
      }
    }
    for (Pattern pattern : PARSED_TYPE_PATTERNS) {
      for (Matcher field = pattern.matcher(nodeText); field.find(); ) {
        Splitter.on(' ').split(field.group(1)).forEach(oid -> oids.add(Long.valueOf(oid)));
      }
    }
    oids.removeIf(oid -> oid < FIRST_USER_OID);
    return oids;
  }

  private void checkParsedType(long typeOid, SystemCatalog catalog) {
    for (long nestedOid : catalog.listNestedTypeOids(typeOid)) {
      if (domainNames.containsKey(nestedOid)) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            ("cannot convert a literal, parameter, text or JSON to type %s, because only its source"
                    + " can check a constraint of domain %s; use that domain's base type, as in"
                    + " tags::text[] = '{a}'")
                .formatted(catalog.getType(typeOid, -1, 0).name(), domainNames.get(nestedOid)));
      }
    }
  }
}
