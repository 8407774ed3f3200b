package io.crosswind.testbed.differential;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
      CREATE TYPE pair AS (x integer, y text);
      CREATE EXTENSION citext;
      CREATE EXTENSION hstore;
      CREATE EXTENSION ltree;
      CREATE TABLE type_uses (
        a mood, b small_count, c text COLLATE caseless, d pair, e citext, f hstore, g ltree);
      CREATE FUNCTION is_visible(anyelement) RETURNS boolean LANGUAGE sql STABLE
        AS 'SELECT NOT EXISTS (SELECT FROM type_uses)';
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
          of("bytea", ValueKind.BYTEA, "bytea", "\\x|\\x00|\\x61|\\x5c22ff"),
          of("time", ValueKind.TIME, "time", "00:00|24:00|12:30:00.5|01:30"),
          of("inet", ValueKind.INET, "inet", "10.0.0.1|10.0.0.1/8|10.0.0.0/8|::1"),
          of("range", ValueKind.RANGE, "int4range", "empty|[1,3)|[0,2]|(,2)|[2,)"),
          of("pair", ValueKind.PAIR, "pair", "(1,a)|(1,A)|(2,)|(,)|(0,\"a,b\")"),
          of("citext", ValueKind.CITEXT, "citext", "a|A|b|B|ab|Ab|"),
          of("hstore", ValueKind.HSTORE, "hstore", "|k=>a|k=>NULL|k=>b,j=>1"),
          of("ltree", ValueKind.LTREE, "ltree", "|a|a.b|a.b.c|b"));

  /** The number of distinct values of each of the {@link #KEY_TYPES}. */
  static final int KEY_COUNT = 3000;

  static final ColumnType INTEGER_KEY =
      createKeyType("int4", ValueKind.INT, "integer", Integer::toString);

  /** The types of large tables, with enough values that a join on them stays small. */
  static final ImmutableList<ColumnType> KEY_TYPES =
      ImmutableList.of(
          INTEGER_KEY,
          createKeyType(
              "int8",
              ValueKind.INT,
              "bigint",
              key -> Long.toString(key % 50 == 49 ? (1L << 32) + key : key)),
          createKeyType(
              "numeric",
              ValueKind.NUMERIC,
              "numeric",
              key -> key / 3 + List.of("", ".0", ".50").get(key % 3)),
          createKeyType(
              "money", ValueKind.NUMERIC, "numeric(10,2)", key -> Double.toString(key / 4.0)),
          createKeyType(
              "text",
              ValueKind.TEXT,
              "text",
              key -> "aAbé_".charAt(key % 5) + Integer.toString(key / 5)),
          createKeyType(
              "varchar",
              ValueKind.TEXT,
              "varchar(10)",
              key -> "abZ".charAt(key % 3) + Integer.toString(key / 3)),
          createKeyType(
              "date",
              ValueKind.DATE,
              "date",
              key -> LocalDate.of(2024, 1, 1).plusDays(key).toString()),
          createKeyType(
              "timestamptz",
              ValueKind.TIMESTAMPTZ,
              "timestamptz",
              key -> Instant.parse("2024-03-01T00:00:00Z").plusSeconds(key * 3L * 3600).toString()),
          createKeyType(
              "uuid",
              ValueKind.UUID,
              "uuid",
              key -> new UUID(key * 0x9E3779B97F4A7C15L, key).toString()));

  static ColumnType createKeyType(
      String name, ValueKind kind, String typeName, IntFunction<String> formatter) {
    return new ColumnType(
        "key_" + name,
        kind,
        typeName,
        "",
        IntStream.range(0, KEY_COUNT).mapToObj(formatter).toList());
  }

  boolean isKey() {
    return values.size() == KEY_COUNT;
  }

  static ColumnType of(String name, ValueKind kind, String typeName, String values) {
    return new ColumnType("v_" + name, kind, typeName, "", Splitter.on('|').splitToList(values));
  }

  static List<ColumnType> listTypes(ValueKind kind) {
    return ALL.stream().filter(type -> type.kind == kind).toList();
  }

  static String quoteValue(@Nullable String value) {
    return value == null ? "NULL" : "'" + value.replace("'", "''") + "'";
  }

  String formatLiteral(@Nullable String value, boolean isParameter) {
    String marker = isParameter ? SettingsSession.PARAMETER_MARKER : "";
    String literal = "CAST(%s%s AS %s)".formatted(marker, quoteValue(value), typeName);
    // A subquery turns the explicit collation into an implicit one, like a column's.
    return kind == ValueKind.CASELESS ? "(SELECT " + literal + collation + ")" : literal;
  }

  private ColumnType withCollation(String collationName) {
    return new ColumnType(name, kind, typeName, " COLLATE " + collationName, values);
  }
}
