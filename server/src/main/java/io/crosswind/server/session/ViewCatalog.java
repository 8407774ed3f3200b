package io.crosswind.server.session;

import com.google.common.collect.ImmutableSet;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.cluster.SavedView;
import io.crosswind.server.cluster.ViewStore;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ViewConfig;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.NamedRelation;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.security.Grant;
import io.crosswind.server.security.User;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Installs the configured and the saved views, and decides who may read a relation. Thread-safe.
 *
 * <p>A view is readable with the grants on what it names. A configured view is also readable with a
 * grant that names the view itself; it is then installed as a security barrier, a subquery with
 * {@code OFFSET 0}, which no condition that could reveal a row may enter. See
 * journal/clients-views.md.
 */
public final class ViewCatalog {
  static final String SCHEMA = "public";

  private final Supplier<ClusterConfig> config;
  private final LocalDatabase database;
  private final ViewStore store;
  private final AccessControl accessControl;
  private @Nullable Catalog catalog;
  private volatile Barriers barriers = new Barriers(Set.of(), Map.of());

  /** The definitions of the views that {@code grants} name. */
  private record Barriers(Set<Grant> grants, Map<String, String> definitions) {}

  public ViewCatalog(
      Supplier<ClusterConfig> config,
      LocalDatabase database,
      ViewStore store,
      AccessControl accessControl) {
    this.config = config;
    this.database = database;
    this.store = store;
    this.accessControl = accessControl;
    store.addListener(this::installViews);
    database.setGrants(name -> {
      Optional<User> user = accessControl.findUser(name);
      // The node's own statements have no user, and may run while a schema is being installed.
      if (!name.isEmpty()) {
        refreshBarriers();
      }
      return relation -> user.isPresent() && findDeniedTable(user.get(), relation).isEmpty();
    });
  }

  public synchronized void installCatalog(Catalog newCatalog) {
    catalog = newCatalog;
    installViews();
  }

  ViewStore getStore() {
    return store;
  }

  /** Call this before an analysis: a changed users file may grant further views. */
  void refreshBarriers() {
    if (!accessControl.listAllGrants().equals(barriers.grants())) {
      installViews();
    }
  }

  synchronized void installViews() {
    if (catalog == null) {
      return;
    }
    Set<Grant> grants = accessControl.listAllGrants();
    Map<String, String> barrierDefinitions = new HashMap<>();
    Map<String, String> definitions = new LinkedHashMap<>();
    for (ViewConfig view : config.get().views()) {
      String sql = view.sql();
      if (grants.contains(new Grant(SCHEMA, view.name()))) {
        sql = formatBarrier(sql);
        barrierDefinitions.put(view.name(), sql);
      }
      definitions.put(view.name(), sql);
    }
    Map<String, SavedView> pendingViews = new LinkedHashMap<>();
    store.listViews().stream()
        .filter(view -> !isConfigured(view.name()))
        .forEach(view -> pendingViews.put(view.name(), view));
    List.copyOf(pendingViews.keySet())
        .forEach(name -> addAfterInputs(name, pendingViews, definitions));
    database.installCatalog(catalog, definitions);
    barriers = new Barriers(grants, barrierDefinitions);
  }

  /**
   * Returns whether the configuration has a table or view of this name, which hides a saved view.
   */
  boolean isConfigured(String name) {
    return config.get().tables().stream().anyMatch(table -> table.name().equals(name))
        || config.get().views().stream().anyMatch(view -> view.name().equals(name));
  }

  /** Throws SQLSTATE 42501 unless the client may read every relation that {@code query} names. */
  void checkGrants(Client client, AnalyzedQuery query) {
    User user = accessControl.getUser(client);
    for (NamedRelation relation : query.relations()) {
      findDeniedTable(user, relation)
          .ifPresent(table -> {
            throw accessControl.denyTable(client, table, query.sql());
          });
    }
  }

  /** Returns the relations of schema public in a saved view, whose text qualifies every name. */
  static Set<String> listInputNames(SavedView view) {
    List<SqlToken> tokens = SqlLexer.tokenizeSql(view.sql());
    return IntStream.range(2, tokens.size())
        .filter(
            index -> tokens.get(index - 2).matches(SCHEMA) && tokens.get(index - 1).matches("."))
        .mapToObj(index -> tokens.get(index).value())
        .collect(ImmutableSet.toImmutableSet());
  }

  private Optional<TableName> findDeniedTable(User user, NamedRelation relation) {
    String viewSql = relation.viewSql();
    if (viewSql == null) {
      return Optional.of(relation.name()).filter(table -> !user.canReadTable(table));
    }
    if (user.hasGrantOnView(relation.name())
        && viewSql.equals(barriers.definitions().get(relation.name().name()))) {
      return Optional.empty();
    }
    return relation.inputs().stream()
        .flatMap(input -> findDeniedTable(user, input).stream())
        .findFirst();
  }

  /** A replaced view may read one that was created after it. */
  private static void addAfterInputs(
      String name, Map<String, SavedView> pendingViews, Map<String, String> definitions) {
    SavedView view = pendingViews.remove(name);
    if (view != null) {
      listInputNames(view).forEach(input -> addAfterInputs(input, pendingViews, definitions));
      definitions.put(name, view.sql());
    }
  }

  private static String formatBarrier(String sql) {
    try {
      return "SELECT * FROM (%s) barrier OFFSET 0".formatted(StatementParser.parseQuery(sql).sql());
    } catch (QueryException _) {
      return sql; // Its installation fails too, and reports the error.
    }
  }
}
