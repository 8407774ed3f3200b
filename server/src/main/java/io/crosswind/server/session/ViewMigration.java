package io.crosswind.server.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.SavedView;
import io.crosswind.server.cluster.ViewStore;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each view that 0.2.0 saved the inputs and enum labels that it has when this node first
 * installs it, and saves them in the log. Thread-safe.
 */
final class ViewMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewMigration.class);

  private final LocalDatabase database;
  private final ViewStore store;
  private final Function<List<ViewDefinition.Input>, List<String>> savedViewSelector;
  private final Map<SavedView, SavedView> migratedViews = new ConcurrentHashMap<>();
  private final Set<SavedView> unsavedViews = ConcurrentHashMap.newKeySet();

  ViewMigration(
      LocalDatabase database,
      ViewStore store,
      Function<List<ViewDefinition.Input>, List<String>> savedViewSelector) {
    this.database = database;
    this.store = store;
    this.savedViewSelector = savedViewSelector;
  }

  /** Returns {@code view} with the inputs that this node has recorded, if the log lacks them. */
  SavedView addInputs(SavedView view) {
    return migratedViews.getOrDefault(view, view);
  }

  /** Must be called after {@code views} are installed, before the schema changes again. */
  void recordInputs(List<SavedView> views) {
    for (SavedView view : views) {
      if (view.version() == 0 && !migratedViews.containsKey(view)) {
        database
            .completeViewDefinition(view.name(), view.sql())
            .ifPresent(definition -> {
              var migrated =
                  new SavedView(
                      definition, view.owner(), 0, savedViewSelector.apply(definition.inputs()));
              migratedViews.put(view, migrated);
              unsavedViews.add(migrated);
            });
      }
    }
    if (!unsavedViews.isEmpty()) {
      Thread.startVirtualThread(this::saveInputs);
    }
  }

  /** Blocks. After a failure, the next call tries again. */
  synchronized void saveInputs() {
    for (SavedView view : List.copyOf(unsavedViews)) {
      try {
        store.commitTransaction(
            PendingViews.EMPTY
                .withExpectedView(view.name(), view)
                .withSavedView(view)
                .toTransaction());
      } catch (QueryException failure) {
        LOGGER.info("cannot save the inputs of view {}: {}", view.name(), failure.getMessage());
        // After a conflict, another node or a client has replaced or dropped the view.
        if (!Set.of(SqlState.SERIALIZATION_FAILURE, SqlState.PROGRAM_LIMIT_EXCEEDED)
            .contains(failure.getError().sqlState())) {
          return;
        }
      }
      unsavedViews.remove(view);
    }
  }
}
