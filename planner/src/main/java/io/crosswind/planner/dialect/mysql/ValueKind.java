package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;

/** How a statement represents the values of a logical type. */
public enum ValueKind {
  /** 0 or 1. */
  BOOLEAN,
  INTEGER,
  /** All values of one expression have the same scale. */
  DECIMAL,
  /** A {@code DOUBLE} that a {@code real} can hold. */
  REAL,
  DOUBLE,
  DATE,
  TIMESTAMP,
  /** The time in UTC. */
  TIMESTAMPTZ,
  TEXT,
  /** The canonical text. */
  UUID,
  BYTES,
  /** A {@code TIME}, which is only fetched. */
  INTERVAL,
  /** PostgreSQL's text, which is only fetched. */
  OPAQUE;

  static final String BYTE_ORDER_COLLATION = "pg_catalog.\"C\"";

  static ValueKind of(ValueType type) {
    return switch (Types.getBaseName(type)) {
      case "boolean" -> BOOLEAN;
      case "smallint", "integer", "bigint" -> INTEGER;
      case "numeric" -> DECIMAL;
      case "real" -> REAL;
      case "double precision" -> DOUBLE;
      case "date" -> DATE;
      case "timestamp without time zone" -> TIMESTAMP;
      case "timestamp with time zone" -> TIMESTAMPTZ;
      case "text", "character varying" ->
          type.collation() == null || type.collation().equals(BYTE_ORDER_COLLATION) ? TEXT : OPAQUE;
      case "uuid" -> UUID;
      case "bytea" -> BYTES;
      case "interval" -> INTERVAL;
      default -> OPAQUE;
    };
  }

  boolean isExactNumber() {
    return this == INTEGER || this == DECIMAL;
  }

  boolean isFloat() {
    return this == REAL || this == DOUBLE;
  }

  boolean isTemporal() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  boolean isString() {
    return this == TEXT || this == UUID;
  }

  /** Returns whether a statement may compare, group and choose among such values. */
  boolean hasEquality() {
    return !isFloat() && this != INTERVAL && this != OPAQUE;
  }
}
