package io.crosswind.server.source.postgresql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.source.ScannedPartition;
import io.crosswind.server.source.SourceStatement;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds the partitions that a statement reads: those of the parent that are in the server's own
 * plan, which omits a partition only on proof. Both lookups pass the {@link TableCheck} of the
 * parent, so they see the partitions of the snapshot.
 */
final class PartitionLister {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The members of table {@code $1} that store rows and have one of the names {@code $2}. */
  private static final String PARTITIONS_SQL =
      """
      SELECT coalesce(json_agg(json_build_object('schema', n.nspname, 'name', c.relname, 'hash', %s,
               'pageCount', pg_relation_size(c.oid) / current_setting('block_size')::int,
               'isReadable', c.relkind = 'r' AND c.relam = 2 AND NOT c.relrowsecurity
                 AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
             ORDER BY c.oid DESC), '[]')
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relkind <> 'p' AND c.relname = ANY ($2::name[]) AND c.oid IN (
        SELECT id FROM pg_class c, LATERAL (%s SELECT id FROM member) AS members
        WHERE c.oid = ($1::text[])[1]::regclass)\
      """
          .formatted(DefinitionHash.ONLY_TABLE_SQL, DefinitionHash.MEMBERS_SQL);

  private PartitionLister() {}

  static List<ScannedPartition> listPartitions(
      SourceStatement statement,
      TableName parent,
      Function<SourceStatement, List<Batch>> executor) {
    // The plan has no schemas. A pruned partition of the same name adds no row.
    Map<String, Boolean> isScannedByName = explainReads(statement, executor);
    List<SourceStatement.Input> inputs =
        List.of(
            createInput(List.of(SqlText.quoteTableName(parent))),
            createInput(List.copyOf(isScannedByName.keySet())));
    TableVersion parentVersion =
        statement.tables().stream()
            .filter(table -> table.name().equals(parent))
            .findFirst()
            .orElseThrow();
    // With a view among its tables, the lookup would hash type names under the role's search_path.
    SourceStatement lookup = statement.createLookup(PARTITIONS_SQL, List.of(parentVersion), inputs);
    List<ScannedPartition> partitions = new ArrayList<>();
    for (JsonNode row : parseJson(executor.apply(lookup))) {
      if (!row.path("isReadable").asBoolean()) {
        return List.of();
      }
      var name = new TableName(row.path("schema").asText(), row.path("name").asText());
      partitions.add(
          new ScannedPartition(
              new TableVersion(name, row.path("hash").asLong()),
              isScannedByName.getOrDefault(name.name(), false)
                  ? row.path("pageCount").asLong()
                  : 0));
    }
    return partitions;
  }

  /** Returns the name of each table in the server's plan, and whether that scans it. */
  static Map<String, Boolean> explainReads(
      SourceStatement statement, Function<SourceStatement, List<Batch>> executor) {
    JsonNode plan =
        parseJson(
            executor.apply(
                statement.createLookup(
                    "EXPLAIN (FORMAT JSON) " + statement.sql(),
                    statement.tables(),
                    statement.inputs())));
    Map<String, Boolean> isScannedByName = new HashMap<>();
    collectRelations(plan.path(0).path("Plan"), isScannedByName);
    return isScannedByName;
  }

  private static void collectRelations(JsonNode node, Map<String, Boolean> isScannedByName) {
    if (node.has("Relation Name")) {
      isScannedByName.merge(
          node.path("Relation Name").asText(),
          node.path("Node Type").asText().equals("Seq Scan"),
          Boolean::logicalOr);
    }
    node.path("Plans").forEach(child -> collectRelations(child, isScannedByName));
  }

  private static SourceStatement.Input createInput(List<String> values) {
    return new SourceStatement.Input(
        BatchBuilder.createBatches(1, values.stream().map(List::of).toList()), 1);
  }

  private static JsonNode parseJson(List<Batch> rows) {
    try {
      return MAPPER.readTree(requireNonNull(rows.getFirst().columns().getFirst().getString(0)));
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
