package io.crosswind.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses a statement whose deparsed text would let a client's string become SQL. */
final class DeparseCheck {
  /** A call in SQL syntax of one of the six {@code extract} functions, and its field's bytes. */
  private static final Pattern EXTRACT_FIELD =
      Pattern.compile(
          "\\{FUNCEXPR :funcid (?:6199|620[0-4]) [^{}]*:funcformat 3 [^{}]*\\{CONST [^{}]*:constvalue \\d+ \\[ ([-0-9 ]*)\\]");

  private static final Pattern SPECIAL_SYNTAX =
      Pattern.compile("\\{(TABLEFUNC|XMLEXPR|JSON[A-Z]*|NAMEDARGEXPR) ");

  /** The units of PostgreSQL's datetime.c, which compares only the first ten characters. */
  private static final Pattern UNIT =
      Pattern.compile(
          """
          (?i)c|cent|century|centuries|decs?|decades?|mils?|millennium|millennia|y|yrs?|years?|qtr|quarter\
          |mons?|months?|w|weeks?|d|days?|h|hrs?|hours?|m|mm|mins?|minutes?|[mu]?(s|secs?|seconds?)\
          |(microsecon|millisecon|millennium|timezone_[hm])[a-z]*|timezone|dow|doy|epoch|isodow|isoyear|j|jd|julian\
          """);

  private static final int LENGTH_HEADER_BYTE_COUNT = 4;
  private static final int MAX_REPORTED_LENGTH = 63;

  private DeparseCheck() {}

  /** PostgreSQL 15 prints the field of EXTRACT without quotes. */
  static void checkExtractFields(QueryTree tree) {
    Matcher matcher = EXTRACT_FIELD.matcher(tree.nodeText());
    while (matcher.find()) {
      String[] numbers = matcher.group(1).strip().split(" ", -1);
      byte[] bytes = new byte[numbers.length - LENGTH_HEADER_BYTE_COUNT];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = (byte) Integer.parseInt(numbers[index + LENGTH_HEADER_BYTE_COUNT]);
      }
      String field = new String(bytes, UTF_8);
      if (!UNIT.matcher(field).matches()) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE,
            "unit \"%s\" not recognized"
                .formatted(field.substring(0, Math.min(field.length(), MAX_REPORTED_LENGTH))));
      }
    }
  }

  /**
   * Returns whether the statement has special syntax with a name or a string. Some minor versions
   * print those without quotes, such as a namespace of XMLTABLE before 15.11.
   */
  static boolean mayLoseQuotes(QueryTree tree) {
    return SPECIAL_SYNTAX.matcher(tree.nodeText()).find();
  }

  /**
   * Requires that the canonical text reads the relations whose grants are checked.
   *
   * @param reanalyzed the analysis of the canonical text of {@code original}
   */
  static void checkSameRelations(QueryTree original, QueryTree reanalyzed) {
    if (!original.listValues("relid").containsAll(reanalyzed.listValues("relid"))) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the query has a name or a string that PostgreSQL does not print back unchanged");
    }
  }
}
