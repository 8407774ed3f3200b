package io.crosswind.planner.algebra;

import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Properties of types, by name. */
public final class Types {
  public static final ValueType BOOLEAN = ValueType.of("boolean");
  public static final ValueType INTEGER = ValueType.of("integer");
  public static final ValueType BIGINT = ValueType.of("bigint");
  public static final ValueType NUMERIC = ValueType.of("numeric");
  public static final ValueType DOUBLE = ValueType.of("double precision");
  public static final ValueType TEXT = ValueType.of("text");
  public static final ValueType DATE = ValueType.of("date");
  public static final ValueType INTERVAL = ValueType.of("interval");
  public static final ValueType TIMESTAMP = ValueType.of("timestamp without time zone");
  public static final ValueType TIMESTAMPTZ = ValueType.of("timestamp with time zone");
  public static final ValueType RECORD = ValueType.of("record");
  public static final ValueType UNKNOWN = ValueType.of("unknown");

  private static final Pattern MODIFIER = Pattern.compile("\\([-0-9,]+\\)|(?<=^interval) [a-z ]+");
  private static final List<String> INTEGERS = List.of("smallint", "integer", "bigint");
  private static final Set<String> STRINGS = Set.of("text", "character varying", "bpchar", "name");
  private static final Set<String> IDENTITY_EQUALITY_TYPES =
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
          "timestamp with time zone");
  private static final Set<String> OTHER_ORDERED_TYPES =
      Set.of("numeric", "real", "double precision", "interval", "bpchar", "inet", "macaddr");
  private static final Pattern SERVER_DEPENDENT =
      Pattern.compile(
          "(record|unknown|void|cstring|any[a-z]*|reg[a-z]+|pg_(?!lsn|snapshot)[a-z_]+|aclitem)(\\[\\])?");

  private Types() {}

  /** Returns the name without its modifier, in a form that SQL reads as having none. */
  public static String getBaseName(ValueType type) {
    String name = type.name();
    if (isUserDefined(type) || (name.indexOf('(') < 0 && !name.startsWith("interval "))) {
      return name;
    }
    String suffix = isArray(type) ? "[]" : "";
    String base = MODIFIER.matcher(getElementType(type).name()).replaceAll("");
    return switch (base) {
      case "character" -> "bpchar" + suffix;
      case "bit" -> "\"bit\"" + suffix;
      default -> base + suffix;
    };
  }

  public static ValueType removeModifier(ValueType type) {
    return new ValueType(getBaseName(type), type.collation());
  }

  /** Returns whether the types and collations are equal, apart from modifiers. */
  public static boolean hasSameBase(ValueType first, ValueType second) {
    return first.equals(second) || removeModifier(first).equals(removeModifier(second));
  }

  /** Returns whether equality between the two types is also the equality within each. */
  public static boolean hasSameEquality(ValueType first, ValueType second) {
    return hasSameBase(first, second)
        || (isInteger(first) && isInteger(second))
        || (isUnpaddedText(first)
            && isUnpaddedText(second)
            && Objects.equals(first.collation(), second.collation()));
  }

  public static boolean isUnpaddedText(ValueType type) {
    return type.name().equals("text") || getBaseName(type).equals("character varying");
  }

  public static boolean isArray(ValueType type) {
    return type.name().endsWith("[]");
  }

  /** Returns the type of an array of {@code type}, which is {@code type} if that is an array. */
  public static ValueType arrayOf(ValueType type) {
    return isArray(type) ? type : new ValueType(type.name() + "[]", type.collation());
  }

  /** Returns {@code type} itself if it is no array. */
  public static ValueType getElementType(ValueType type) {
    String name = type.name();
    return isArray(type)
        ? new ValueType(name.substring(0, name.length() - 2), type.collation())
        : type;
  }

  public static boolean isInteger(ValueType type) {
    return INTEGERS.contains(type.name());
  }

  /** Returns whether both are integer types and {@code first} has the larger range. */
  public static boolean isWiderInteger(ValueType first, ValueType second) {
    return isInteger(second) && INTEGERS.indexOf(first.name()) > INTEGERS.indexOf(second.name());
  }

  public static boolean isExactNumber(ValueType type) {
    return isInteger(type) || getBaseName(type).equals("numeric");
  }

  public static boolean isString(ValueType type) {
    return STRINGS.contains(getBaseName(type));
  }

  /** The output of {@code xml} and its arrays omits a declaration that a cast to text keeps. */
  public static boolean isXml(ValueType type) {
    return getElementType(type).name().equals("xml");
  }

  public static boolean isUserDefined(ValueType type) {
    return type.name().indexOf('.') >= 0;
  }

  /** Returns whether it is a built-in scalar type with a B-tree and a hash operator class. */
  public static boolean isOrderedScalar(ValueType type) {
    String base = getBaseName(type);
    return IDENTITY_EQUALITY_TYPES.contains(base) || OTHER_ORDERED_TYPES.contains(base);
  }

  /**
   * Lexemes are sorted by their bytes, and the keys of {@code jsonb} by their lengths in bytes.
   * SQL_ASCII pads {@code char(n)} elements to n bytes.
   */
  public static boolean dependsOnEncoding(ValueType type) {
    return Set.of("tsvector", "jsonb").contains(getElementType(type).name())
        || getBaseName(type).equals("bpchar[]");
  }

  public static boolean mayHoldText(ValueType type) {
    ValueType element = getElementType(type);
    return isString(element)
        || isUserDefined(element)
        || Stream.of("json", "record", "tsvector", "tsquery", "xml", "unknown")
            .anyMatch(element.name()::startsWith);
  }

  /** Returns whether the type has an equality but no order. */
  public static boolean isOnlyHashable(ValueType type) {
    return Set.of("xid", "cid", "aclitem").contains(getElementType(type).name());
  }

  /** Returns whether no expression can tell two equal values apart, as it can 1.0 and 1.00. */
  public static boolean hasIdentityEquality(ValueType type) {
    String name = type.name();
    String collation = type.collation();
    // Only a user-defined collation can be nondeterministic.
    return (collation == null || collation.startsWith("pg_catalog."))
        && (IDENTITY_EQUALITY_TYPES.contains(getBaseName(type))
            || (name.endsWith(")")
                && (name.startsWith("numeric(") || name.startsWith("character("))));
  }

  /** Returns whether the text of a value can be parsed back to it on another server. */
  public static boolean isTransportable(ValueType type) {
    return isOrderedScalar(type) || !SERVER_DEPENDENT.matcher(type.name()).matches();
  }
}
