package io.crosswind.planner.dialect;

import io.crosswind.planner.schema.ValueType;
import org.jspecify.annotations.Nullable;

/** Something that a source must share with the private PostgreSQL. */
sealed interface Requirement {
  enum Feature implements Requirement {
    /** No source meets it. */
    PRIVATE_SERVER,
    UTF8,
    /** Texts that are equal in UTF-8 are equal in the source's encoding. */
    UNAMBIGUOUS_ENCODING,
    SAME_VERSION,
    /** The source parses and prints values under the settings of the client's session. */
    SESSION_SETTINGS
  }

  /** {@code name} is null for the default collation. */
  record Collation(@Nullable String name) implements Requirement {}

  record TimeZone(String name) implements Requirement {}

  record NamedType(ValueType type) implements Requirement {}

  /** The source accepts every value of {@code type} that a node can hold, including NULL. */
  record ParameterType(ValueType type) implements Requirement {}

  /** A cast to {@code type} checks no constraint at the source that a node omits. */
  record CastTarget(ValueType type) implements Requirement {}

  record Extension(String name) implements Requirement {}
}
