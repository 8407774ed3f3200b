package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.query.RestoredCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one catalog was merged from. {@code config} includes the {@link GroupTables}. */
record CatalogInputs(
    ClusterConfig config, Map<String, SourceState> states, @Nullable DatabaseLocale decidedLocale) {

  CatalogInputs {
    config = GroupTables.expandConfig(config, states).config();
  }

  static TableName qualifyName(TableConfig table) {
    return new TableName("public", table.name());
  }

  /** Returns 0 if {@code table} is unavailable in {@code catalog}. */
  static long hashDefinitions(TableConfig table, Catalog catalog) {
    LogicalTable merged = catalog.tables().get(qualifyName(table));
    return merged == null ? 0 : PinnedTable.hashDefinitions(merged);
  }

  Catalog mergeCatalog() {
    return CatalogMerger.mergeCatalog(config, states, decidedLocale);
  }

  /** Returns whether {@code pinned} was edited, and one of its sources is another database now. */
  boolean hasLostSource(PinnedTable pinned) {
    return !config.tables().contains(pinned.table())
        && pinned.sourcesHash() != PinnedTable.hashSources(pinned.table(), config);
  }

  /**
   * Returns those of {@code pinnedTables} that {@code config} maps differently or lacks. Throws if
   * the name of one of their sources has changed its meaning too.
   */
  List<TableConfig> listEditedTables(List<PinnedTable> pinnedTables) {
    List<TableConfig> editedTables = new ArrayList<>();
    for (PinnedTable pinned : pinnedTables) {
      if (!config.tables().contains(pinned.table())) {
        QueryError omission =
            GroupTables.expandConfig(config, states)
                .omittedTables()
                .get(qualifyName(pinned.table()));
        if (omission != null) {
          throw new QueryException(omission);
        }
        if (hasLostSource(pinned)) {
          throw pinned
              .table()
              .createEditFailure("one of its sources was removed or has another url");
        }
        // The old tables would be read in new snapshots.
        if (pinned.table().isMovedIn(config)) {
          throw pinned.table().createMoveFailure();
        }
        editedTables.add(pinned.table());
      }
    }
    return editedTables;
  }

  /**
   * Returns {@code base}, which is the catalog of these inputs, with {@code pinnedTables}. Throws
   * 40001 if the source tables of an edited one have changed too.
   */
  RestoredCatalog restoreCatalog(Catalog base, List<PinnedTable> pinnedTables) {
    List<TableConfig> editedTables = listEditedTables(pinnedTables);
    Catalog restored =
        editedTables.isEmpty()
            ? base
            : CatalogMerger.mergeCatalog(config.replaceTables(editedTables), states, decidedLocale);
    // After DDL, the columns may mean something that only the current entry describes.
    for (PinnedTable pinned : pinnedTables) {
      if (editedTables.contains(pinned.table())
          && pinned.definitionsHash() != hashDefinitions(pinned.table(), restored)) {
        throw pinned
            .table()
            .createEditFailure("its source tables have changed or cannot be checked");
      }
    }
    for (TableConfig table : editedTables) {
      if (!restored.userTypes().equals(base.userTypes())) {
        throw table.createEditFailure("a type now has its name");
      }
    }
    return new RestoredCatalog(
        base.schemaVersion(),
        restored,
        editedTables.stream().map(CatalogInputs::qualifyName).toList());
  }
}
