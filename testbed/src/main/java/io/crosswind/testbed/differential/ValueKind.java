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
      "({JSONB} ->> 'n')::integer",
      "({PAIR}).x",
      "lower({RANGE})",
      "nlevel({LTREE})",
      "abs({INT} % 7)",
      "(- ({INT} % 1000))",
      "greatest({INT}, {INT})",
      "strpos({TEXT}, 'a')",
      "CASE {INT} WHEN 1 THEN {INT} WHEN 2 THEN 0 END",
      "num_nulls({INT}, {TEXT})"),
  NUMERIC(
      "trim_scale({})",
      "({NUMERIC} + {NUMERIC})",
      "({NUMERIC} * 1.5)",
      "({NUMERIC} / 3.0)",
      "round({NUMERIC}, 1)",
      "({INT})::numeric",
      "extract(year FROM {DATE})",
      "extract(hour FROM {TIMESTAMPTZ})",
      "({NUMERIC} - {INT})",
      "(({INT} % 5 + 6.5) ^ -9)",
      "({NUMERIC} % 2)",
      "floor({NUMERIC})",
      "extract(epoch FROM {INTERVAL})",
      "extract(dow FROM {TIMESTAMP})"),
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
      "({JSONB} ->> 's')",
      "({PAIR}).y",
      "({HSTORE} -> 'k')",
      "({LTREE})::text",
      "({CITEXT})::text",
      "({INTERVAL})::text",
      "({DATE})::text",
      "({FLOAT})::text",
      "({BOOL})::text",
      "left({TEXT}, 2)",
      "replace({TEXT}, 'a', 'B')",
      "({TEXT})::varchar(1)"),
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
      "({RANGE} && {RANGE})",
      "({RANGE} @> ({INT} % 5)::integer)",
      "({INET} << {INET})",
      "({LTREE} <@ {LTREE})",
      "exist({HSTORE}, 'k')",
      "({CITEXT} LIKE 'a%')",
      "({PAIR} IS NOT NULL)",
      "(({INT}, {TEXT}) < ({INT}, {TEXT}))",
      "(({INT}, {TEXT}) IS DISTINCT FROM ({INT}, {TEXT}))",
      "({INT} <> ALL ({ARRAY}))",
      "({TEXT} LIKE '%1_')",
      "({BOOL} IS UNKNOWN)",
      "({BOOL} IS NOT TRUE)"),
  DATE("{}", "({DATE} + 1)", "({DATE} - 30)", "({TIMESTAMP})::date", "({TIMESTAMPTZ})::date"),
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
  BYTEA("{}", "convert_to({TEXT}, 'UTF8')"),
  TIME("{}", "({TIME} + {INTERVAL})"),
  INET("{}"),
  RANGE("{}", "({RANGE} * {RANGE})"),
  PAIR("{}", "ROW(({INT} % 3)::integer, {TEXT} COLLATE \"default\")::pair"),
  CITEXT("lower({})::citext"),
  HSTORE("{}", "({HSTORE} || {HSTORE})"),
  LTREE("{}", "({LTREE} || {LTREE})");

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
    return !Set.of(BOOL, UUID, JSONB, BYTEA, RANGE, PAIR, HSTORE, LTREE).contains(this);
  }

  List<ValueKind> listComparableKinds() {
    return switch (this) {
      case INT, NUMERIC, FLOAT -> List.of(INT, NUMERIC, FLOAT);
      case TEXT, CHAR -> List.of(TEXT, CHAR);
      case CASELESS -> List.of(CASELESS, CASELESS, TEXT);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> List.of(DATE, TIMESTAMP, TIMESTAMPTZ);
      default -> List.of(this);
    };
  }
}
