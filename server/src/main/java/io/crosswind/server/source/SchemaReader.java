package io.crosswind.server.source;

import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Optional;

/** Reads what the catalog needs to know about one server. Each method costs one round trip. */
public interface SchemaReader {
  /** Values that change whenever the definitions or the statistics of the tables do. */
  record SchemaDigest(String definitions, String statistics) {}

  SchemaDigest readDigest();

  SourceSchema importSchema();

  /** Returns a value that is equal on two servers if their rules for {@code zone} are. */
  String readTimeZoneDigest(String zone);

  /**
   * Scans {@code table} for a row whose {@code column} is none of {@code values}, and returns that
   * row's value as an SQL literal.
   */
  Optional<String> findUndeclaredValue(
      TableName table, String column, List<String> values, String timeZone);

  /** Returns one sentence for each privilege or setting that an operator should know about. */
  List<String> listWarnings();
}
