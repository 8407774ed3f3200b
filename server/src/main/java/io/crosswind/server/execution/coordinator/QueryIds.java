package io.crosswind.server.execution.coordinator;

import java.security.SecureRandom;
import java.time.Instant;

/** Creates query IDs in the ULID format: 48 bits of time and 80 random bits, in base 32. */
final class QueryIds {
  private static final String DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
  private static final SecureRandom RANDOM = new SecureRandom();

  private QueryIds() {}

  static String createId(Instant now) {
    StringBuilder id = new StringBuilder();
    appendDigits(id, now.toEpochMilli(), 10);
    appendDigits(id, RANDOM.nextLong(), 8);
    appendDigits(id, RANDOM.nextLong(), 8);
    return id.toString();
  }

  private static void appendDigits(StringBuilder id, long bits, int digitCount) {
    for (int index = digitCount - 1; index >= 0; index--) {
      id.append(DIGITS.charAt((int) (bits >>> (5 * index)) & 31));
    }
  }
}
