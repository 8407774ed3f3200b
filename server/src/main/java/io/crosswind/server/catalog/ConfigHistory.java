package io.crosswind.server.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Sets;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.query.AnalyzedQuery;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The table mappings of recent catalogs, from which a query pins its own. Thread-safe. */
final class ConfigHistory {
  private static final int MAX_RECENT_CONFIG_COUNT = 1_000;
  private static final int MAX_EDITED_TABLE_COUNT = 10_000;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** The configured tables of each recent catalog, by {@code schemaVersion}. */
  private final Map<Long, List<PinnedTable>> recentConfigs = new LinkedHashMap<>();

  private final Interner<PinnedTable> pinnedTableInterner = Interners.newWeakInterner();

  /** When each recently edited or removed entry left the configuration. */
  private final Cache<TableConfig, Long> editNanosByTable =
      Caffeine.newBuilder().maximumSize(MAX_EDITED_TABLE_COUNT).executor(Runnable::run).build();

  void recordEdits(ClusterConfig oldConfig, ClusterConfig newConfig) {
    long nowNanos = System.nanoTime();
    Sets.difference(Set.copyOf(oldConfig.tables()), Set.copyOf(newConfig.tables()))
        .forEach(table -> editNanosByTable.put(table, nowNanos));
  }

  Optional<Long> findEditNanos(TableConfig table) {
    return Optional.ofNullable(editNanosByTable.getIfPresent(table));
  }

  List<PinnedTable> pinTables(AnalyzedQuery query) {
    if (query.tables().isEmpty()) {
      return List.of();
    }
    List<PinnedTable> configuredTables;
    synchronized (recentConfigs) {
      configuredTables = recentConfigs.get(query.catalog().schemaVersion());
    }
    if (configuredTables == null) {
      throw new QueryException(
          QueryError.ofRefusal(
              SqlState.CANNOT_CONNECT_NOW,
              "the catalog changed %d times while the query was planned"
                  .formatted(MAX_RECENT_CONFIG_COUNT),
              RETRY_DELAY.toMillis()));
    }
    return configuredTables.stream()
        .filter(pinned -> query.tables().contains(CatalogInputs.qualifyName(pinned.table())))
        .toList();
  }

  void recordConfig(Catalog merged, ClusterConfig mergedConfig) {
    // A query's own catalog lacks the partitions that it skips, so its hashes would differ.
    List<PinnedTable> configuredTables =
        mergedConfig.tables().stream()
            .map(table ->
                new PinnedTable(
                    table,
                    PinnedTable.hashSources(table, mergedConfig),
                    CatalogInputs.hashDefinitions(table, merged)))
            .map(pinnedTableInterner::intern)
            .toList();
    synchronized (recentConfigs) {
      recentConfigs.remove(merged.schemaVersion());
      recentConfigs.put(merged.schemaVersion(), configuredTables);
      if (recentConfigs.size() > MAX_RECENT_CONFIG_COUNT) {
        recentConfigs.remove(recentConfigs.keySet().iterator().next());
      }
    }
  }
}
