package io.crosswind.planner.sql;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** The keywords that delimit the parts of a canonical query. */
final class Keywords {
  static final Set<String> QUERY_STARTS = Set.of("SELECT", "WITH", "VALUES");
  static final Set<String> SET_OPERATORS = Set.of("UNION", "INTERSECT", "EXCEPT");

  /** The keywords that start a clause after the select list. */
  static final Set<String> CLAUSES =
      addKeywords(SET_OPERATORS, "FROM WHERE GROUP HAVING WINDOW ORDER LIMIT OFFSET FETCH FOR");

  /** The keywords that end an expression at the level of a clause. */
  static final Set<String> CLAUSE_TERMINATORS =
      addKeywords(CLAUSES, ", AS DESC NULLS USING ROWS ROW RANGE GROUPS");

  static final Set<String> ARGUMENT_TERMINATORS = Set.of(",", "ORDER");

  private Keywords() {}

  private static Set<String> addKeywords(Set<String> base, String spaceSeparatedKeywords) {
    Set<String> keywords = new HashSet<>(base);
    Collections.addAll(keywords, spaceSeparatedKeywords.split(" ", -1));
    return Set.copyOf(keywords);
  }
}
