package io.crosswind.server.source;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads what the catalog needs to know about one server. Each method costs one round trip. */
public interface SchemaReader {
  /**
   * Values that change whenever the definitions or the statistics of the tables do.
   *
   * @param tableHashes by OID, a value that changes with that table's definition or statistics
   */
  record SchemaDigest(String definitions, String statistics, Map<Long, Long> tableHashes) {
    /** Differs from the digest of every schema, so that the next poll imports all tables. */
    public static final SchemaDigest UNKNOWN = new SchemaDigest("", "", Map.of());
  }

  /** A schema, and the digest of the very definitions that it has. */
  record DigestedSchema(SourceSchema schema, SchemaDigest digest) {}

  /** A login role with a {@code CONNECTION LIMIT} that applies to it. */
  record LimitedRole(String name, int connectionLimit) {}

  /**
   * What decides a server's connection budget.
   *
   * @param maxConnections the server's own {@code max_connections}
   * @param limitedRole the reader's role, or null if it has no connection limit
   */
  record ServerCapacity(
      ServerInstance instance,
      int maxConnections,
      boolean canShareSnapshots,
      boolean isInRecovery,
      @Nullable LimitedRole limitedRole) {
    /** Returns the part that is equal for all roles of a server. */
    public ServerCapacity withoutRole() {
      return new ServerCapacity(instance, maxConnections, canShareSnapshots, isInRecovery, null);
    }
  }

  /** {@code trustsStatistics} takes the catalog's table sizes as they are. */
  SchemaDigest readDigest(boolean trustsStatistics);

  SourceSchema importSchema(boolean trustsStatistics);

  /** Like {@link #importSchema}, but {@code tables} has only those with one of {@code oids}. */
  SourceSchema importTables(boolean trustsStatistics, Set<Long> oids);

  /**
   * Like {@link #importTables}, or like {@link #importSchema} if {@code oids} is null. The digest
   * covers all tables. One that was read apart from the import could describe a definition that DDL
   * has replaced and then restored, and no later poll would notice the difference.
   */
  default DigestedSchema importWithDigest(boolean trustsStatistics, @Nullable Set<Long> oids) {
    SchemaDigest digest = readDigest(trustsStatistics);
    SourceSchema schema =
        oids == null ? importSchema(trustsStatistics) : importTables(trustsStatistics, oids);
    boolean isUnchanged = digest.definitions().equals(readDigest(trustsStatistics).definitions());
    return new DigestedSchema(schema, isUnchanged ? digest : SchemaDigest.UNKNOWN);
  }

  /** Returns the changes of each stored table that is not locked, largest first. */
  List<TableChanges> listTableChanges();

  /**
   * Reads each page of the table with probability {@code pageFraction}. With an equal {@code seed},
   * a larger fraction reads the same pages and more.
   */
  PageSample samplePages(TableName table, List<Column> columns, double pageFraction, int seed);

  /** Returns a value that is equal on two servers if their rules for {@code zone} are. */
  String readTimeZoneDigest(String zone);

  /** Returns the lines of the plan for {@code sql} with unknown parameters; empty without one. */
  default List<String> explainStatement(String sql) {
    return List.of();
  }

  TableInspector inspectTable(SourceTable table);

  /** Returns the server's databases that the role may connect to, except templates. */
  List<String> listDatabases();

  /** Returns the other databases that accept connections, if the role can see them. */
  default List<String> listForbiddenDatabases() {
    return List.of();
  }

  /** Returns the tables that the role can see but not read. */
  default List<TableName> listForbiddenTables() {
    return List.of();
  }

  /** Returns one sentence for each privilege or setting that keeps the server from being read. */
  List<String> listErrors();

  /** Returns one sentence for each privilege or setting that an operator should know about. */
  List<String> listWarnings();

  ServerCapacity readCapacity();

  /** Runs the statements that measure a replica's lag, and returns their error if they fail. */
  Optional<String> findLagMeasurementError();
}
