package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Properties of types, by name. */
public final class Types {
  public static final ValueType UNKNOWN = ValueType.of("unknown");
  static final ValueType BOOLEAN = ValueType.of("boolean");
  public static final String TIMESTAMPTZ = "timestamp with time zone";

  private static final Pattern MODIFIER = Pattern.compile("\\([-0-9,]+\\)");
  private static final List<String> INTEGERS = List.of("smallint", "integer", "bigint");
  private static final Set<String> STRINGS = Set.of("text", "character varying", "bpchar", "name");
  private static final Set<String> CANONICAL_TEXT_TYPES =
      Set.of(
          "smallint",
          "integer",
          "bigint",
          "boolean",
          "date",
          "uuid",
          "bytea",
          "text",
          "character varying",
          "timestamp without time zone",
          "time without time zone",
          TIMESTAMPTZ);
  private static final Set<String> OTHER_ORDERED_TYPES =
      Set.of("numeric", "real", "double precision", "interval", "bpchar", "inet", "macaddr");
  private static final Pattern SERVER_DEPENDENT =
      Pattern.compile(
          "(record|unknown|void|cstring|any[a-z]*|reg[a-z]+|pg_[a-z_]+|aclitem)(\\[\\])?");

  private Types() {}

  /** Returns the name without its modifier. */
  public static String getBaseName(String name) {
    if (name.indexOf('(') < 0 || name.indexOf('.') >= 0) {
      return name;
    }
    String base = MODIFIER.matcher(name).replaceAll("");
    return base.equals("character") ? "bpchar" : base;
  }

  public static String getBaseName(ValueType type) {
    return getBaseName(type.name());
  }

  public static boolean isInteger(String name) {
    return INTEGERS.contains(name);
  }

  /** Returns whether both are integer types and {@code first} has the larger range. */
  public static boolean isWiderInteger(String first, String second) {
    return isInteger(second) && INTEGERS.indexOf(first) > INTEGERS.indexOf(second);
  }

  public static boolean isExactNumber(ValueType type) {
    return isInteger(type.name()) || getBaseName(type).equals("numeric");
  }

  public static boolean isString(String name) {
    return STRINGS.contains(getBaseName(name));
  }

  public static boolean isUserDefined(String name) {
    return name.indexOf('.') >= 0;
  }

  /** Returns whether it is a built-in scalar type with a B-tree and a hash operator class. */
  public static boolean isOrderedScalar(String name) {
    String base = getBaseName(name);
    return CANONICAL_TEXT_TYPES.contains(base) || OTHER_ORDERED_TYPES.contains(base);
  }

  /** Returns whether equal values have equal text, given a deterministic collation. */
  public static boolean hasCanonicalText(String name) {
    return CANONICAL_TEXT_TYPES.contains(getBaseName(name))
        || name.matches("(numeric|character)\\([-0-9,]+\\)");
  }

  /** Returns whether the text of a value can be parsed back to it on another server. */
  public static boolean isTransportable(ValueType type) {
    return isOrderedScalar(type.name()) || !SERVER_DEPENDENT.matcher(type.name()).matches();
  }
}
