package io.crosswind.server.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.cluster.SavedView;
import io.crosswind.server.cluster.ViewStore;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.TypeBinding;
import io.crosswind.server.query.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each view that 0.2.0 saved the inputs and enum labels that it has when this node first
 * installs it, and saves them in the log. So it does with the type bindings that a view lacks.
 * Thread-safe.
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
      } else if (lacksBindings(view)) {
        recordBindings(view);
      }
    }
    if (!unsavedViews.isEmpty()) {
      Thread.startVirtualThread(this::saveInputs);
    }
  }

  /** A log of version 3 has no type bindings, and a schema that 0.2.0 cached has no label IDs. */
  private boolean lacksBindings(SavedView view) {
    // Until a source is imported, another source's type may have the name of its type.
    if (!database.getCatalog().sources().values().stream().allMatch(SourceProfile::isImported)) {
      return false;
    }
    List<TypeBinding> bindings = addInputs(view).typeBindings();
    List<UserType> types = database.getCatalog().userTypes();
    if (bindings.isEmpty()) {
      return !migratedViews.containsKey(view)
          && (view.settings() != null
              || view.sql().contains(" COLLATE ")
              || types.stream().map(UserType::name).anyMatch(view.sql()::contains));
    }
    return bindings.stream()
        .filter(binding -> !binding.labels().isEmpty() && binding.labelsById().isEmpty())
        .anyMatch(binding ->
            types.stream()
                .anyMatch(type ->
                    !type.labelsById().isEmpty() && binding.key().equals("TYPE " + type.name())));
  }

  private void recordBindings(SavedView view) {
    SavedView previous = addInputs(view);
    database
        .completeViewDefinition(view.name(), view.sql())
        .ifPresent(installed -> {
          ViewDefinition saved = previous.toDefinition();
          Map<String, String> labels = new TreeMap<>(installed.enumLabels());
          labels.putAll(saved.enumLabels());
          var migrated =
              new SavedView(
                  new ViewDefinition(
                      saved.name(),
                      saved.sql(),
                      saved.inputs(),
                      saved.settings(),
                      labels,
                      saved.origin(),
                      saved.attributeNames(),
                      installed.typeBindings()),
                  view.owner(),
                  view.version(),
                  previous.inputNames());
          migratedViews.put(view, migrated);
          if (!migrated.equals(previous)) {
            unsavedViews.remove(previous);
            unsavedViews.add(migrated);
          }
        });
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
