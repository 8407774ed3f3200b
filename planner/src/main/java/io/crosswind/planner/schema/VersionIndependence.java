package io.crosswind.planner.schema;

import java.util.List;
import java.util.Set;

/**
 * The functions, operators and casts that have the same results in every supported major version of
 * PostgreSQL. Only these run at a source whose version is not the private PostgreSQL's. Others have
 * changed, such as the scale of {@code numeric ^ numeric} and the input syntax of numbers and
 * intervals in version 16, or may change unnoticed.
 */
public final class VersionIndependence {
  private static final Set<String> FUNCTIONS =
      splitWords(
          """
          count sum avg min max bool_and bool_or every bit_and bit_or bit_xor array_agg string_agg \
          percentile_disc mode row_number rank dense_rank percent_rank cume_dist ntile lag lead \
          first_value last_value nth_value abs sign ceil ceiling floor round trunc mod div gcd lcm \
          length char_length character_length octet_length bit_length lower upper btrim ltrim rtrim \
          substr substring left right lpad rpad repeat replace reverse translate position strpos \
          overlay split_part starts_with like_escape concat concat_ws ascii md5 sha256 \
          date date_trunc date_part extract timezone isfinite overlaps to_char unnest cardinality \
          array_length array_position array_to_string generate_series jsonb_typeof \
          jsonb_array_length jsonb_extract_path jsonb_extract_path_text num_nulls num_nonnulls\
          """);

  private static final Set<String> OPERATORS =
      splitWords(
          "= <> < <= > >= + - * / % & | # << >> || ~~ !~~ ~~* !~~* ^@ -> ->> #> #>> @> <@ && ?");

  /** The types whose input functions accept the same texts in every version. */
  private static final Set<String> INPUT_TYPES =
      Set.of("text", "character varying", "bpchar", "name", "boolean", "uuid", "bytea");

  private VersionIndependence() {}

  /**
   * Returns whether it includes one overload of a function.
   *
   * @param name the unquoted name of a built-in function, aggregate or window function
   * @param typeNames the types of the arguments, without modifiers
   */
  public static boolean includesFunction(String name, List<String> typeNames) {
    return switch (name) {
      case "extract", "date_part" -> !typeNames.contains("interval");
      case "min", "max", "reverse" ->
          typeNames.stream()
              .noneMatch(
                  type -> type.equals("bytea") || type.equals("record") || type.contains("."));
      case "timezone" -> typeNames.size() == 2;
      case "generate_series" -> typeNames.size() < 4;
      default -> FUNCTIONS.contains(name);
    };
  }

  /** Before version 17, the difference of infinite timestamps is an error. */
  public static boolean includesOperator(String symbol, List<String> typeNames) {
    return OPERATORS.contains(symbol)
        && !(symbol.equals("-")
            && typeNames.stream().allMatch(type -> type.startsWith("timestamp")));
  }

  /**
   * Version 18 added the casts of {@code bytea}, and casts a JSON null to NULL. Neither type is a
   * string.
   */
  public static boolean includesCast(String sourceName, String targetName) {
    return !sourceName.equals("jsonb")
        && !sourceName.equals("bytea")
        && !targetName.equals("bytea");
  }

  /** Before version 17, no interval is infinite. */
  public static boolean includesAllValues(String typeName) {
    return !typeName.startsWith("interval");
  }

  /**
   * Returns whether it includes the cast of a string to {@code typeName}, which has no modifier.
   */
  public static boolean includesCastFromString(String typeName) {
    return INPUT_TYPES.contains(typeName);
  }

  /** Returns whether it includes a constant with the output text {@code text}. */
  public static boolean includesConstant(String typeName, String text) {
    return includesAllValues(typeName) || !text.contains("infinity");
  }

  private static Set<String> splitWords(String words) {
    return Set.of(words.split(" ", -1));
  }
}
