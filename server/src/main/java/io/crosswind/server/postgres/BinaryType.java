package io.crosswind.server.postgres;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The types whose binary format Java reads and writes. */
public enum BinaryType {
  BOOL(16, "boolean"),
  INT2(21, "smallint"),
  INT4(23, "integer"),
  INT8(20, "bigint"),
  NUMERIC(1700, "numeric"),
  FLOAT4(700, "real"),
  FLOAT8(701, "double precision"),
  DATE(1082, "date"),
  TIMESTAMP(1114, "timestamp without time zone"),
  TIMESTAMPTZ(1184, "timestamp with time zone"),
  INTERVAL(1186, "interval"),
  UUID(2950, "uuid"),
  /** Also the other types whose binary format is their text. */
  TEXT(25, "text");

  private static final Map<String, BinaryType> TYPES_BY_NAME =
      Stream.of(values()).collect(Collectors.toMap(type -> type.typeName, type -> type));
  private static final Map<Integer, BinaryType> TYPES_BY_OID =
      Stream.of(values()).collect(Collectors.toMap(type -> type.oid, type -> type));

  final VectorType vectorType;
  private final int oid;
  private final String typeName;

  BinaryType(int oid, String typeName) {
    this.oid = oid;
    this.typeName = typeName;
    vectorType = VectorType.ofName(typeName);
  }

  static Optional<BinaryType> findByOid(int oid) {
    return Optional.ofNullable(TYPES_BY_OID.get(oid));
  }

  /** Returns the type if Java can parse the text that its values have under {@code settings}. */
  public static Optional<BinaryType> findEncodable(ValueType type, SessionSettings settings) {
    VectorType vectorType = VectorType.of(type);
    if (vectorType == VectorType.OPAQUE
        || (vectorType == VectorType.INTERVAL && !vectorType.isPrintable(settings))) {
      return Optional.empty();
    }
    return Optional.of(TYPES_BY_NAME.getOrDefault(VectorType.removeModifier(type.name()), TEXT));
  }
}
