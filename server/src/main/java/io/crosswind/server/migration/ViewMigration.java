package io.crosswind.server.migration;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.cluster.view.SavedView;
import io.crosswind.server.cluster.view.ViewStore;
import io.crosswind.server.cluster.view.ViewTransaction;
import io.crosswind.server.dependency.Dependencies;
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
 * Records the inputs and {@link Dependencies} that a view of an earlier release lacks, as they are
 * when this node first installs it, and saves them in the log. Thread-safe.
 */
public final class ViewMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewMigration.class);

  private final LocalDatabase database;
  private final ViewStore store;
  private final Function<List<ViewDefinition.Input>, List<String>> savedViewSelector;
  private final Map<SavedView, SavedView> migratedViews = new ConcurrentHashMap<>();
  private final Set<SavedView> completedViews = ConcurrentHashMap.newKeySet();
  private volatile List<UserType> completedTypes = List.of();
  private final Set<SavedView> unsavedViews = ConcurrentHashMap.newKeySet();

  public ViewMigration(
      LocalDatabase database,
      ViewStore store,
      Function<List<ViewDefinition.Input>, List<String>> savedViewSelector) {
    this.database = database;
    this.store = store;
    this.savedViewSelector = savedViewSelector;
  }

  /** Returns {@code view} with what this node has recorded and the log lacks. */
  public SavedView getMigratedView(SavedView view) {
    return migratedViews.getOrDefault(view, view);
  }

  /** Must be called after {@code views} are installed, before the schema changes again. */
  public void migrateViews(List<SavedView> views) {
    Catalog catalog = database.getCatalog();
    // A schema that an earlier release cached has no IDs, so each import may add some.
    completedViews.retainAll(
        catalog.userTypes().equals(completedTypes) ? Set.copyOf(views) : Set.of());
    completedTypes = catalog.userTypes();
    // Until a source is imported, another source's type may have the name of its type.
    boolean hasAllSources = catalog.sources().values().stream().allMatch(SourceProfile::isImported);
    for (SavedView view : views) {
      if (!completedViews.contains(view) && (hasAllSources || lacksInputs(getMigratedView(view)))) {
        database
            .completeViewDefinition(view.name(), view.sql())
            .ifPresent(installed -> completeView(view, installed));
      }
    }
    if (!unsavedViews.isEmpty()) {
      Thread.startVirtualThread(this::commitMigratedViews);
    }
  }

  /** 0.2.0 saved only the deparsed text. */
  private static boolean lacksInputs(SavedView view) {
    return view.inputs().isEmpty() && view.origin() == null && view.settings() == null;
  }

  private void completeView(SavedView view, ViewDefinition installed) {
    completedViews.add(view);
    SavedView previous = getMigratedView(view);
    boolean lacksInputs = lacksInputs(previous);
    Dependencies dependencies =
        Dependencies.of(previous.toDefinition()).addMissing(Dependencies.of(installed));
    var migrated =
        new SavedView(
            view.name(),
            view.owner(),
            view.sql(),
            view.version(),
            lacksInputs ? savedViewSelector.apply(installed.inputs()) : previous.inputNames(),
            lacksInputs ? installed.inputs() : previous.inputs(),
            view.settings(),
            dependencies.enumLabels(),
            view.origin(),
            dependencies.attributeNames(),
            dependencies.typeBindings());
    if (!migrated.equals(previous) || (view.version() == 0 && !migratedViews.containsKey(view))) {
      migratedViews.put(view, migrated);
      unsavedViews.remove(previous);
      unsavedViews.add(migrated);
    }
  }

  /** Blocks. After a failure, the next call tries again. */
  public synchronized void commitMigratedViews() {
    for (SavedView view : List.copyOf(unsavedViews)) {
      try {
        long id = ViewTransaction.createId();
        store.commitTransaction(
            new ViewTransaction(
                id, Map.of(view.name(), view.version()), List.of(), List.of(view.withVersion(id))));
      } catch (QueryException failure) {
        LOGGER.info(
            "cannot commit the migration of view {}: {}", view.name(), failure.getMessage());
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
