package io.crosswind.server.source.mysql;

import io.crosswind.planner.schema.NativeColumn;
import io.crosswind.planner.schema.ValueType;
import java.util.Optional;

/** Maps each column to a PostgreSQL type that holds its values. See docs/mysql.md. */
final class TypeMapping {
  private TypeMapping() {}

  static Optional<ValueType> findType(NativeColumn column) {
    boolean isUnsigned = column.isUnsigned();
    return Optional.ofNullable(
            switch (column.type()) {
              case "tinyint", "year" -> "smallint";
              case "smallint" -> isUnsigned ? "integer" : "smallint";
              case "mediumint" -> "integer";
              case "int" -> isUnsigned ? "bigint" : "integer";
              case "bigint" -> isUnsigned ? "numeric(20,0)" : "bigint";
              case "decimal" -> "numeric(%d,%d)".formatted(column.precision(), column.scale());
              case "float" -> "real";
              case "double" -> "double precision";
              case "bit" ->
                  column.precision() == 1 ? "boolean" : "bit(%d)".formatted(column.precision());
              case "date" -> "date";
              case "datetime" -> "timestamp without time zone";
              case "timestamp" -> "timestamp with time zone";
              case "time" -> "interval";
              case "char", "varchar" ->
                  "character varying(%d)".formatted(Math.max(1, column.precision()));
              case "tinytext", "text", "mediumtext", "longtext", "enum", "set", "inet4", "inet6" ->
                  "text";
              case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" -> "bytea";
              case "json" -> "json";
              case "uuid" -> "uuid";
              default -> null;
            })
        .map(ValueType::of);
  }
}
