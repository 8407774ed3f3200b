package io.crosswind.testbed.differential;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column type with a few values, chosen to be equal in surprising ways or hard to quote.
 *
 * @param name a column name that stands for this type
 * @param collation a COLLATE clause, or empty
 */
record ColumnType(
    String name, ValueKind kind, String typeName, String collation, List<String> values) {
  /** Creates what {@link #ALL} refers to. Crosswind imports only the types that a table uses. */
  static final String DEFINITIONS =
      """
      CREATE TYPE mood AS ENUM ('sad', 'ok', 'Happy, "very"');
      CREATE DOMAIN small_count AS integer CHECK (VALUE >= 0);
      CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
      CREATE TABLE type_uses (a mood, b small_count, c text COLLATE caseless);
      """;

  private static final String TEXTS = "a|A|b|B|a |ab|é|É|Z|_x|1||NULL|o'k|\\|{\"a\",b}|x\ty\nz";

  static final ColumnType INTEGER = of("int4", ValueKind.INT, "integer", "0|1|2|3|4|5|7|-1");
  static final ColumnType REGION = of("region", ValueKind.TEXT, "text", "a|A|b|é|Z|o'k");
  static final ImmutableList<ColumnType> ALL =
      ImmutableList.of(
          INTEGER,
          of("int2", ValueKind.INT, "smallint", "0|1|2|3|-1|32767"),
          of("int8", ValueKind.INT, "bigint", "0|1|2|3|65537|4294967297|9223372036854775807"),
          of("domain", ValueKind.INT, "small_count", "0|1|2|3|2147483647"),
          of("money", ValueKind.NUMERIC, "numeric(10,2)", "0|1|1.5|2|0.1|-0.25|99999999.99"),
          of("numeric", ValueKind.NUMERIC, "numeric", "1|1.0|1.00|1.5|0.000|0.1|2|1e20|1e-20"),
          of("special", ValueKind.NUMERIC, "numeric", "1|2.0|3|NaN|Infinity|-Infinity"),
          of("float8", ValueKind.FLOAT, "double precision", "0|-0|1|1.5|2|-0.25|NaN|Infinity"),
          of("float4", ValueKind.FLOAT, "real", "0|-0|1|1.5|3"),
          of("text", ValueKind.TEXT, "text", TEXTS),
          of("varchar", ValueKind.TEXT, "varchar(10)", TEXTS),
          of("text_c", ValueKind.TEXT, "text", TEXTS).withCollation("\"C\""),
          of("char3", ValueKind.CHAR, "char(3)", "a|A|b|ab|é||1"),
          of("char5", ValueKind.CHAR, "char(5)", "a|B|b|ab|NULL|"),
          of("caseless", ValueKind.CASELESS, "text", "a|A|b|B|é|É|ab|Ab").withCollation("caseless"),
          of("bool", ValueKind.BOOL, "boolean", "true|false"),
          of(
              "date",
              ValueKind.DATE,
              "date",
              "2024-03-09|2024-03-10|2024-11-03|2024-11-04|0044-03-15 BC|infinity|-infinity"),
          of(
              "timestamp",
              ValueKind.TIMESTAMP,
              "timestamp",
              "2024-03-10|2024-03-10 02:30|2024-03-10 03:30|2024-11-03 01:30|2024-11-03 05:30"
                  + "|2024-11-03 23:59:59.999999|0044-03-15 BC|infinity"),
          of(
              "timestamptz",
              ValueKind.TIMESTAMPTZ,
              "timestamptz",
              "2024-03-10 00:00Z|2024-03-10 05:00Z|2024-03-10 07:30Z|2024-11-03 05:30Z"
                  + "|2024-11-03 06:30Z|1800-01-01 00:00:00.5Z|-infinity"),
          of(
              "interval",
              ValueKind.INTERVAL,
              "interval",
              "1 day|24 hours|1 mon|30 days|0|-1 day +2 hours|90 minutes"),
          of(
              "uuid",
              ValueKind.UUID,
              "uuid",
              "0cc175b9-c0f1-b6a8-31c3-99e269772661|00000000-0000-0000-0000-000000000001"
                  + "|ffffffff-ffff-ffff-ffff-ffffffffffff"),
          of("enum", ValueKind.ENUM, "mood", "sad|ok|Happy, \"very\""),
          of(
              "jsonb",
              ValueKind.JSONB,
              "jsonb",
              "{\"n\": 1}|{\"n\": 2, \"s\": \"a\"}|null|[]|\"a\""),
          of("array", ValueKind.ARRAY, "integer[]", "{}|{1}|{1,2}|{2,NULL}|[0:1]={1,2}"),
          of("bytea", ValueKind.BYTEA, "bytea", "\\x|\\x00|\\x61|\\x5c22ff"));

  private static ColumnType of(String name, ValueKind kind, String typeName, String values) {
    return new ColumnType("v_" + name, kind, typeName, "", Splitter.on('|').splitToList(values));
  }

  static List<ColumnType> listTypes(ValueKind kind) {
    return ALL.stream().filter(type -> type.kind == kind).toList();
  }

  static String quoteValue(@Nullable String value) {
    return value == null ? "NULL" : "'" + value.replace("'", "''") + "'";
  }

  String formatLiteral(@Nullable String value) {
    String literal = "CAST(%s AS %s)".formatted(quoteValue(value), typeName);
    // A subquery turns the explicit collation into an implicit one, like a column's.
    return kind == ValueKind.CASELESS ? "(SELECT " + literal + collation + ")" : literal;
  }

  private ColumnType withCollation(String collationName) {
    return new ColumnType(name, kind, typeName, " COLLATE " + collationName, values);
  }
}
