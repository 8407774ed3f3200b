package io.crosswind.server.local;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;

/** Translates the OIDs of one server's types and collations to names. */
final class TypeNames {
  private static final int MAX_CACHED_TYPE_COUNT = 10_000;

  private final Cache<TypeKey, ValueType> types =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_TYPE_COUNT).build();

  /** {@code collationOid} is 0 for no collation. */
  record TypeKey(long typeOid, int typeModifier, long collationOid) {}

  /** Returns a type, using {@code connection}, which must be idle, on a cache miss. */
  ValueType getType(PostgresConnection connection, TypeKey key) {
    ValueType type = types.getIfPresent(key);
    if (type == null) {
      CommandResult.Row row =
          connection
              .execute(
                  """
                  SELECT format_type($1, $2),
                    (SELECT format('%s.%I', collnamespace::regnamespace, collname)
                     FROM pg_collation WHERE oid = $3 AND collprovider <> 'd')\
                  """,
                  Long.toString(key.typeOid()),
                  Integer.toString(key.typeModifier()),
                  Long.toString(key.collationOid()))
              .getFirstRow();
      type = new ValueType(row.getString(0), row.getNullableString(1));
      types.put(key, type);
    }
    return type;
  }

  ValueType getType(PostgresConnection connection, int typeOid, int typeModifier) {
    return getType(connection, new TypeKey(Integer.toUnsignedLong(typeOid), typeModifier, 0));
  }
}
