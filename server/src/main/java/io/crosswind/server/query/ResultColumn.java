package io.crosswind.server.query;

import io.crosswind.planner.schema.ValueType;

/** A result column as the private PostgreSQL describes it. */
public record ResultColumn(
    String name, ValueType type, int typeOid, short typeLength, int typeModifier) {
  public static final int TEXT_OID = 25;

  public static ResultColumn ofText(String name) {
    return new ResultColumn(name, ValueType.of("text"), TEXT_OID, (short) -1, -1);
  }
}
