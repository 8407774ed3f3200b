package io.crosswind.server.engine;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random values of the types that Java knows, with their edge cases, as input text. */
final class RandomValues {
  static final List<String> TYPES =
      List.of(
          "boolean",
          "smallint",
          "integer",
          "bigint",
          "numeric",
          "real",
          "double precision",
          "date",
          "timestamp without time zone",
          "timestamp with time zone",
          "interval",
          "text",
          "character varying",
          "bpchar",
          "uuid");

  private static final Map<String, String> EDGE_CASES =
      Map.of(
          "smallint", "0|1|-1|2|32767|-32768",
          "integer", "0|1|-1|2|3|-2|2147483647|-2147483648",
          "bigint",
              "0|1|-1|9223372036854775807|-9223372036854775808|288230376151711744|-288230376151711744|9007199254740993",
          "numeric",
              "0|0.00|1|1.0|1.000|-1|0.5|-0.5|2.5|NaN|Infinity|-Infinity|1e30|1e-30|1e400|9999.9999|10000|288230376151711743|-288230376151711744|1.0000000000000000000000|123456789012.0|1234567890123|9223372036854775807.5",
          "real",
              "0|-0|1|0.5|2.5|NaN|Infinity|-Infinity|3.4e38|1e-45|16777216|1e6|123456|1e-5|2147483648|9e9",
          "double precision",
              "0|-0|1|0.5|-2.5|NaN|Infinity|-Infinity|1.7e308|5e-324|1e23|2e23|1e15|123456789012345|0.0001|0.00001|9223372036854775808",
          "date",
              "2000-01-01|2024-02-29|2021-01-03|2020-12-31|infinity|-infinity|0001-01-01|0001-12-31 BC|4713-01-01 BC|5874897-12-31|12345-06-07",
          "timestamp",
              "2000-01-01|2024-01-31 23:59:59.999999|1999-12-31 23:59:59.5|infinity|-infinity|0001-01-01 00:00:00.01 BC|1880-06-01 12:00|4713-01-01 BC|100000-01-01",
          "interval",
              "0|1 day|24 hours|30 days|1 mon|-1 mon|1 year -2 mons 3 days -04:05:06.7|-1 day +1 hour|-1 day|1 year|00:00:00.000001|-00:00:01|100000 hours|178000000 years",
          "text",
              "| |a|a |A|ab|abcdefg|abcdefgh|abcdefg |abcdefghijklmn|é|日本語|😀x|%|_|a\\b|NULL|\"{,}\"");

  private final Random random;

  RandomValues(Random random) {
    this.random = random;
  }

  /** Returns null for NULL. */
  String createValue(String type) {
    int choice = random.nextInt(12);
    String edgeCases =
        EDGE_CASES.get(
            type.startsWith("timestamp") ? "timestamp" : type.contains("char") ? "text" : type);
    if (choice == 0) {
      return null;
    }
    return choice < 5 && edgeCases != null
        ? pickElement(Splitter.on('|').splitToList(edgeCases))
        : createOrdinaryValue(type);
  }

  /** Returns a value on which sums and differences do not fail. */
  String createOrdinaryValue(String type) {
    return switch (type) {
      case "boolean" -> Boolean.toString(random.nextBoolean());
      case "smallint" -> Integer.toString(random.nextInt(-100, 100));
      case "integer" -> Integer.toString(random.nextInt() >> random.nextInt(8, 32));
      case "bigint" -> Long.toString(random.nextLong() >> random.nextInt(4, 64));
      case "numeric" ->
          BigDecimal.valueOf(
                  random.nextLong() >> random.nextInt(64),
                  random.nextInt(random.nextInt(8) == 0 ? 24 : 5))
              .toPlainString();
      case "real", "double precision" ->
          Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-6, 20)));
      case "date" -> LocalDate.ofEpochDay(random.nextInt(-40_000, 40_000)).toString();
      case "timestamp without time zone", "timestamp with time zone" ->
          createOrdinaryValue("date") + " " + createTime(24);
      case "interval" ->
          random.nextBoolean()
              ? "%d days %s".formatted(random.nextInt(40), createTime(24))
              : "%d mons %d days -%s"
                  .formatted(random.nextInt(-30, 30), random.nextInt(-40, 40), createTime(100));
      case "uuid" -> new UUID(random.nextLong() >> 60, random.nextLong() >> 62).toString();
      default ->
          Stream.generate(() -> pickElement(List.of("a", "b", "c", " ", "é", "語")))
              .limit(random.nextInt(18))
              .collect(Collectors.joining());
    };
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private String createTime(int hourCount) {
    return "%02d:%02d:%02d.%06d"
        .formatted(
            random.nextInt(hourCount),
            random.nextInt(60),
            random.nextInt(60),
            random.nextBoolean() ? 0 : random.nextInt(1_000_000));
  }
}
