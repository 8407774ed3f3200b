package io.crosswind.testbed.differential;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** A family of types whose values can stand for each other in an expression. */
enum ValueKind {
  INT(
      "{}",
      "({INT} % 3)",
      "({INT} / 2)",
      "({INT} % 100 + {INT} % 100)",
      "({INT} % 100 - 1)",
      "({INT})::bigint",
      "(100 / nullif({INT}, 0))",
      "length({TEXT})",
      "octet_length({TEXT})",
      "({BOOL})::integer",
      "cardinality({ARRAY})",
      "({ARRAY})[1]",
      "({JSONB} ->> 'n')::integer"),
  NUMERIC(
      "trim_scale({})",
      "({NUMERIC} + {NUMERIC})",
      "({NUMERIC} * 1.5)",
      "({NUMERIC} / 3.0)",
      "round({NUMERIC}, 1)",
      "({INT})::numeric",
      "extract(year FROM {DATE})",
      "extract(hour FROM {TIMESTAMPTZ})"),
  FLOAT("({} + 0)", "({FLOAT} * 2)", "(- {FLOAT})", "({INT} % 100)::float8"),
  TEXT(
      "{}",
      "lower({TEXT})",
      "upper({TEXT})",
      "({TEXT} || {TEXT})",
      "substr({TEXT}, 1, 1)",
      "trim({TEXT})",
      "concat({INT}, {TEXT})",
      "({INT})::text",
      "({NUMERIC})::text",
      "({CHAR})::text",
      "({ENUM})::text",
      "({TIMESTAMPTZ})::text",
      "to_char({TIMESTAMP}, 'YYYY-MM')",
      "({JSONB} ->> 's')"),
  CHAR("rtrim({})::bpchar", "({TEXT})::char(2)"),
  CASELESS("lower({})", "upper({CASELESS})"),
  BOOL(
      "{}",
      "({TEXT} LIKE 'a%')",
      "({TEXT} NOT LIKE '%\\_%')",
      "({TEXT} ILIKE 'É%')",
      "({CHAR} LIKE 'a')",
      "({TEXT} ~ '^[[:alpha:]]+$')",
      "({TEXT} COLLATE \"C\" < {TEXT})",
      "({INT} = ANY ({ARRAY}))",
      "({ARRAY} && {ARRAY})",
      "({JSONB} @> '{\"n\": 1}')",
      "({TIMESTAMPTZ} < now() - interval '1 day')",
      "({DATE} <= current_date)",
      "({BOOL} IS NOT TRUE)"),
  DATE("{}", "({DATE} + 1)", "({TIMESTAMP})::date", "({TIMESTAMPTZ})::date"),
  TIMESTAMP(
      "{}",
      "date_trunc('day', {TIMESTAMP})",
      "({DATE} + {INTERVAL})",
      "({TIMESTAMPTZ})::timestamp",
      "({TIMESTAMPTZ} AT TIME ZONE 'Asia/Tokyo')"),
  TIMESTAMPTZ(
      "{}",
      "date_trunc('day', {TIMESTAMPTZ})",
      "({TIMESTAMPTZ} + {INTERVAL})",
      "({TIMESTAMP})::timestamptz"),
  INTERVAL("justify_interval({} + interval '10 years')", "({INTERVAL} * 2)"),
  UUID("{}", "md5({TEXT})::uuid"),
  ENUM("{}"),
  JSONB("{}", "jsonb_build_object('n', {INT} % 3)"),
  ARRAY("{}", "ARRAY[({INT} % 3)::integer]", "({ARRAY} || 1)"),
  BYTEA("{}", "convert_to({TEXT}, 'UTF8')");

  private final String normalizer;
  private final ImmutableList<String> functions;

  /**
   * @param normalizer maps equal values to identical ones
   * @param functions expressions of this kind that cannot fail; {KIND} stands for an argument
   */
  ValueKind(String normalizer, String... functions) {
    this.normalizer = normalizer;
    this.functions = ImmutableList.copyOf(functions);
  }

  List<String> getFunctions() {
    return functions;
  }

  Fragment normalizeValue(Fragment value) {
    return Fragment.fill(normalizer, value);
  }

  /** Returns whether equal values can differ in their text. */
  boolean isAmbiguous() {
    return !normalizer.equals("{}");
  }

  boolean hasMinAndMax() {
    return !Set.of(BOOL, UUID, JSONB, BYTEA).contains(this);
  }

  List<ValueKind> listComparableKinds() {
    return switch (this) {
      case INT, NUMERIC, FLOAT -> List.of(INT, NUMERIC, FLOAT);
      case TEXT, CHAR -> List.of(TEXT, CHAR);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of(DATE, TIMESTAMP, TIMESTAMPTZ);
      default -> List.of(this);
    };
  }
}
