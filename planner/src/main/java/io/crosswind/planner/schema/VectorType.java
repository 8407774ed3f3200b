package io.crosswind.planner.schema;

import java.util.Locale;
import java.util.Set;

/** How Java holds and compares the values of a PostgreSQL type. */
public enum VectorType {
  BOOLEAN,
  /** {@code smallint}, {@code integer} and {@code bigint}. */
  INTEGER,
  DECIMAL,
  FLOAT4,
  FLOAT8,
  DATE,
  TIMESTAMP,
  TIMESTAMPTZ,
  INTERVAL,
  /** Values that are equal if their bytes are, under a deterministic collation. */
  TEXT,
  /** {@code character(n)}, whose trailing spaces do not count in comparisons. */
  PADDED_TEXT,
  /** Values that Java only moves. Equal bytes imply equal values, but not the reverse. */
  OPAQUE,
  /** Text in its canonical form, which Java may hold as 16 bytes. */
  UUID;

  private static final Set<String> UTC_NAMES = Set.of("UTC", "ETC/UTC", "GMT", "ETC/GMT");

  public static VectorType of(ValueType type) {
    return ofName(type.name());
  }

  /** {@code typeName} is the text of {@code format_type}, with or without a type modifier. */
  public static VectorType ofName(String typeName) {
    return switch (removeModifier(typeName)) {
      case "boolean" -> BOOLEAN;
      case "smallint", "integer", "bigint" -> INTEGER;
      case "numeric" -> DECIMAL;
      case "real" -> FLOAT4;
      case "double precision" -> FLOAT8;
      case "date" -> DATE;
      case "timestamp without time zone" -> TIMESTAMP;
      case "timestamp with time zone" -> TIMESTAMPTZ;
      case "interval" -> INTERVAL;
      case "text", "character varying" -> TEXT;
      case "uuid" -> UUID;
      case "character", "bpchar" -> PADDED_TEXT;
      default -> OPAQUE;
    };
  }

  /** Returns {@code typeName} without its length, precision, scale or interval fields. */
  public static String removeModifier(String typeName) {
    if (typeName.startsWith("interval ")) {
      return typeName.endsWith("[]") ? "interval[]" : "interval";
    }
    int start = typeName.indexOf('(');
    return start < 0
        ? typeName
        : typeName.substring(0, start) + typeName.substring(typeName.lastIndexOf(')') + 1);
  }

  /** Returns whether values of this type are never held as 64-bit words. */
  public boolean isTextual() {
    return this == TEXT || this == PADDED_TEXT || this == OPAQUE || this == UUID;
  }

  public boolean isFloat() {
    return this == FLOAT4 || this == FLOAT8;
  }

  public boolean isDateOrTimestamp() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  /**
   * Returns whether Java prints this type as PostgreSQL does under the portable form of {@code
   * settings}. Values of any other type stay in the text that PostgreSQL gave them.
   */
  public boolean isPrintable(SessionSettings settings) {
    return switch (this) {
      case TIMESTAMPTZ -> UTC_NAMES.contains(settings.timeZone().toUpperCase(Locale.ROOT));
      case INTERVAL -> settings.intervalStyle().equals("postgres");
      default -> true;
    };
  }
}
