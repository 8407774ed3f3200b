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

  /** Returns what is the case at a source that does not meet this requirement. */
  default String describeViolation() {
    return switch (this) {
      case Feature.PRIVATE_SERVER ->
          "it is volatile, or has a function, type or collation whose result may depend on the server";
      case Feature.UTF8, Feature.UNAMBIGUOUS_ENCODING -> "the source's encoding is not UTF8";
      case Feature.SAME_VERSION ->
          "the source's major version is not that of the nodes' PostgreSQL";
      case Feature.SESSION_SETTINGS ->
          "it prints or parses values under settings that the source does not share";
      case Collation(var name) ->
          "the source's %s differs from the nodes'"
              .formatted(name == null ? "default collation" : "collation " + name);
      case TimeZone(var name) -> "the source may have other rules for the time zone " + name;
      case NamedType(var type) -> "the source lacks the type " + type.name();
      case ParameterType(var type) -> "the source checks further constraints of " + type.name();
      case CastTarget(var type) -> "the source checks further constraints of " + type.name();
      case Extension(var name) -> "the source lacks the extension " + name;
    };
  }
}
