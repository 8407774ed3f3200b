package io.crosswind.server.config;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.crosswind.planner.schema.LogicalTable;

/**
 * A configured table as of a query's submission. The query log stores it.
 *
 * @param sourcesHash a hash of the address and role of each partition's source
 * @param definitionsHash a hash of the definitions of the source tables that it mapped
 */
public record PinnedTable(TableConfig table, long sourcesHash, long definitionsHash) {
  public static long hashDefinitions(LogicalTable table) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    table.partitions().forEach(partition -> hasher.putLong(partition.table().definitionHash()));
    table.copies().forEach(copy -> hasher.putLong(copy.definitionHash()));
    return hasher.hash().asLong();
  }

  public static long hashSources(TableConfig table, ClusterConfig config) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    for (TableConfig.Partition partition : table.partitions()) {
      config
          .findSource(partition.source())
          .map(source -> source.servers().getFirst().url())
          .ifPresent(url -> hasher.putUnencodedChars(url.user() + "@" + url.formatAddress()));
      hasher.putChar('\0');
    }
    return hasher.hash().asLong();
  }
}
