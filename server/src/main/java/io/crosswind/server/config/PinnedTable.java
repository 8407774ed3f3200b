package io.crosswind.server.config;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;

/**
 * A configured table as of a query's submission. The query log stores it.
 *
 * @param sourcesHash a hash of the address and role of each partition's source
 */
public record PinnedTable(TableConfig table, long sourcesHash) {
  public static PinnedTable create(TableConfig table, ClusterConfig config) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    for (TableConfig.Partition partition : table.partitions()) {
      config
          .findSource(partition.source())
          .map(source -> source.servers().getFirst().url())
          .ifPresent(url -> hasher.putUnencodedChars(url.user() + "@" + url.formatAddress()));
      hasher.putChar('\0');
    }
    return new PinnedTable(table, hasher.hash().asLong());
  }
}
