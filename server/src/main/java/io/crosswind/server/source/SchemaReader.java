package io.crosswind.server.source;

import io.crosswind.planner.schema.SourceTable;
import java.util.List;

/** Reads what the catalog needs to know about one server. Each method costs one round trip. */
public interface SchemaReader {
  /** Values that change whenever the definitions or the statistics of the tables do. */
  record SchemaDigest(String definitions, String statistics) {}

  SchemaDigest readDigest();

  SourceSchema importSchema();

  /** Returns a value that is equal on two servers if their rules for {@code zone} are. */
  String readTimeZoneDigest(String zone);

  TableInspector inspectTable(SourceTable table);

  /** Returns one sentence for each privilege or setting that keeps the server from being read. */
  List<String> listErrors();

  /** Returns one sentence for each privilege or setting that an operator should know about. */
  List<String> listWarnings();
}
