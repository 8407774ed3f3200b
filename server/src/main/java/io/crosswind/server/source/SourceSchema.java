package io.crosswind.server.source;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import java.util.List;

/**
 * The readable tables of one source database, with type and collation names as they are there.
 *
 * @param types the user-defined types that {@code tables} use, directly or not
 * @param collations the user-defined collations that {@code tables} and {@code types} may use
 */
public record SourceSchema(
    int majorVersion,
    String encoding,
    DatabaseLocale locale,
    List<SourceTable> tables,
    List<Type> types,
    List<Collation> collations) {

  /** An {@code OPAQUE} type, such as one of an extension, is known only by its text. */
  public enum TypeKind {
    ENUM,
    DOMAIN,
    COMPOSITE,
    RANGE,
    OPAQUE
  }

  /**
   * A user-defined type.
   *
   * @param name quoted and qualified
   * @param labels the values of an enum, in order
   * @param members the attributes of a composite, the base type of a domain or a range's subtype
   */
  public record Type(
      String name,
      TableName unquotedName,
      TypeKind kind,
      List<String> labels,
      List<Column> members) {}

  /**
   * A user-defined collation.
   *
   * @param name quoted and qualified
   */
  public record Collation(
      String name, TableName unquotedName, DatabaseLocale locale, boolean isDeterministic) {}
}
