package io.crosswind.server.engine.expression;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.value.ValueErrors;
import java.util.Locale;

/** The widths of PostgreSQL's integers. */
enum IntegerType {
  SMALLINT(Short.MIN_VALUE, Short.MAX_VALUE),
  INTEGER(Integer.MIN_VALUE, Integer.MAX_VALUE),
  BIGINT(Long.MIN_VALUE, Long.MAX_VALUE);

  private final long min;
  private final long max;

  IntegerType(long min, long max) {
    this.min = min;
    this.max = max;
  }

  static IntegerType of(ValueType type) {
    return valueOf(type.name().toUpperCase(Locale.ROOT));
  }

  long checkRange(long value) {
    if (value < min || value > max) {
      throw createRangeError();
    }
    return value;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  QueryException createRangeError() {
    return ValueErrors.createNumericRangeError(getName() + " out of range");
  }
}
