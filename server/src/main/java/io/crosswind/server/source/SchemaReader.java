package io.crosswind.server.source;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Optional;

/** Reads what the catalog needs to know about one server. Each method costs one round trip. */
public interface SchemaReader {
  /** Values that change whenever the definitions or the statistics of the tables do. */
  record SchemaDigest(String definitions, String statistics) {}

  /** What decides a server's connection budget. {@code maxConnections} is the server's own. */
  record ServerCapacity(
      ServerInstance instance,
      int maxConnections,
      boolean canShareSnapshots,
      boolean isInRecovery) {}

  /** {@code trustsStatistics} takes the catalog's table sizes as they are. */
  SchemaDigest readDigest(boolean trustsStatistics);

  SourceSchema importSchema(boolean trustsStatistics);

  /** Returns the changes of each stored table that is not locked, largest first. */
  List<TableChanges> listTableChanges();

  /**
   * Reads each page of the table with probability {@code pageFraction}. With an equal {@code seed},
   * a larger fraction reads the same pages and more.
   */
  PageSample samplePages(TableName table, List<Column> columns, double pageFraction, int seed);

  /** Returns a value that is equal on two servers if their rules for {@code zone} are. */
  String readTimeZoneDigest(String zone);

  TableInspector inspectTable(SourceTable table);

  /** Returns one sentence for each privilege or setting that keeps the server from being read. */
  List<String> listErrors();

  /** Returns one sentence for each privilege or setting that an operator should know about. */
  List<String> listWarnings();

  ServerCapacity readCapacity();

  /** Runs the statements that measure a replica's lag, and returns their error if they fail. */
  Optional<String> findLagMeasurementError();
}
