package io.crosswind.planner.schema;

/**
 * A stored column in the terms of a source whose types are not PostgreSQL's.
 *
 * @param name unquoted
 * @param type the type's name, in lower case and without modifiers
 * @param precision the digits of a decimal, the bits of a bit string or the characters of a text
 * @param scale the fractional digits of a decimal or of a time's seconds
 * @param collation empty for a type without one
 */
public record NativeColumn(
    String name, String type, boolean isUnsigned, long precision, int scale, String collation) {}
