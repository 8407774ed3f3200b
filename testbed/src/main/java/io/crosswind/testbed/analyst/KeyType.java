package io.crosswind.testbed.analyst;

import io.crosswind.testbed.workload.Distributions;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The type of all keys of a schema. */
enum KeyType {
  BIGINT("bigint"),
  TEXT("varchar"),
  UUID("uuid");

  /** Events count down from this number, so that older rows have smaller keys. */
  private static final long NEWEST_EVENT_NUMBER = 90_000_000_000L;

  private final String sqlName;

  KeyType(String sqlName) {
    this.sqlName = sqlName;
  }

  String getSqlName() {
    return sqlName;
  }

  String formatKey(Entity entity, long ordinal) {
    long number = entity.isEvent() ? NEWEST_EVENT_NUMBER - ordinal : ordinal + 1;
    return switch (this) {
      case BIGINT -> Long.toString(number);
      case TEXT -> entity.name().substring(0, 2).toUpperCase(Locale.ROOT) + number;
      case UUID -> {
        RandomGenerator random = Distributions.createRowRandom(0, entity.name() + "_key", ordinal);
        yield new java.util.UUID(random.nextLong(), random.nextLong()).toString();
      }
    };
  }

  String formatLiteral(String key) {
    return switch (this) {
      case BIGINT -> key;
      case TEXT -> "'" + key + "'";
      case UUID -> "uuid '" + key + "'";
    };
  }
}
