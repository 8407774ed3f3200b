package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import java.util.Objects;
import java.util.Set;

/** Decides when a Java operator may compare two values by their text. */
public final class ByteEquality {
  private ByteEquality() {}

  /** Returns the column under a cast that does not change its text, or else {@code expression}. */
  public static Expression removeLosslessCast(TypeResolver types, Expression expression) {
    if (expression instanceof Cast(Column column, var type)) {
      ValueType columnType = types.getType(column);
      if ((type.equals("text") && isUnpaddedText(columnType))
          || Types.isWiderInteger(type, columnType.name())) {
        return column;
      }
    }
    return expression;
  }

  /** Returns whether values of the two types are equal in SQL exactly if their texts are. */
  public static boolean hasByteEquality(TypeResolver types, ValueType first, ValueType second) {
    return types.isByteComparable(first)
        && types.isByteComparable(second)
        && Objects.equals(first.collation(), second.collation())
        && (first.name().equals(second.name())
            || (Types.isInteger(first.name()) && Types.isInteger(second.name()))
            || (isUnpaddedText(first) && isUnpaddedText(second)));
  }

  private static boolean isUnpaddedText(ValueType type) {
    return Set.of("text", "character varying").contains(Types.getBaseName(type));
  }
}
