package io.crosswind.server.session;

import com.google.common.base.Utf8;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.cluster.SavedView;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.LocalSettings;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.security.User;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes one session's CREATE VIEW and DROP VIEW. A change is saved at once, and a rollback saves
 * the previous definition again.
 */
record ViewWriter(
    ViewCatalog views,
    AccessControl accessControl,
    LocalEvaluator evaluator,
    Client client,
    Transaction transaction,
    Consumer<Notice> notices) {
  private static final int MAX_VIEW_COUNT_PER_USER = 100;
  private static final int MAX_NAME_BYTE_COUNT = 63;

  /** Every node keeps each view with the views in it expanded. */
  private static final int MAX_EXPANDED_BYTE_COUNT = 2 << 20;

  /** Returns the command tag. */
  String executeWrite(
      Statement.ViewWrite statement, Portal portal, CancellationToken cancellation) {
    switch (statement) {
      case Statement.CreateView create -> createView(create, portal, cancellation);
      case Statement.DropViews drop -> dropViews(drop);
    }
    return statement.command();
  }

  private void createView(
      Statement.CreateView create, Portal portal, CancellationToken cancellation) {
    String name = getName(create.name());
    AnalyzedQuery query = portal.prepared.getQuery();
    SavedView previous = findView(name);
    if (views.isConfigured(name) || (previous != null && !create.mayReplace())) {
      throw new QueryException("42P07", "relation \"%s\" already exists".formatted(name));
    }
    if (!query.parameterTypeOids().isEmpty()) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED, "a view cannot use parameters or temporary tables");
    }
    if (query.relations().stream()
        .anyMatch(relation -> relation.dependsOn(new TableName(ViewCatalog.SCHEMA, name)))) {
      throw new QueryException("42P17", "view \"%s\" cannot read itself".formatted(name));
    }
    if (query.estimateByteCount() > MAX_EXPANDED_BYTE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the view takes %d bytes with its views expanded; the limit is %d"
              .formatted(query.estimateByteCount(), MAX_EXPANDED_BYTE_COUNT));
    }
    if (previous != null) {
      checkOwner(previous);
    } else if (views.getStore().listViews().stream()
            .filter(view -> view.owner().equals(client.userName()))
            .count()
        >= MAX_VIEW_COUNT_PER_USER) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a user may own at most %d views".formatted(MAX_VIEW_COUNT_PER_USER));
    }
    String owner = previous == null ? client.userName() : previous.owner();
    changeView(
        name,
        previous,
        new SavedView(name, owner, resolveDefinition(create, portal.getSettings(), cancellation)));
  }

  /** Returns text that means the same under any settings, with {@code *} expanded. */
  private String resolveDefinition(
      Statement.CreateView create, SessionSettings settings, CancellationToken cancellation) {
    String columns =
        create.columns().isEmpty() ? "" : "(" + CopyParser.joinQuoted(create.columns(), ", ") + ")";
    List<Command> commands =
        List.of(
            LocalSettings.createCommand(LocalSettings.toParameters(settings)),
            Command.of(
                "CREATE TEMPORARY VIEW saved %s AS %s".formatted(columns, create.query().sql())),
            LocalSettings.createPortableOutputCommand(),
            Command.of("SELECT pg_get_viewdef('pg_temp.saved'::regclass)"));
    String definition =
        evaluator
            .executeAndRollBack(commands, client.userName(), cancellation)
            .getLast()
            .getFirstRow()
            .getString(0);
    return StatementParser.parseQuery(definition).sql();
  }

  private void dropViews(Statement.DropViews drop) {
    List<String> names = drop.views().stream().map(ViewWriter::getName).toList();
    Map<String, SavedView> droppedViews = new LinkedHashMap<>();
    for (String name : names) {
      SavedView view = findView(name);
      String absence = "view \"%s\" does not exist".formatted(name);
      if (view != null) {
        collectDependents(view, droppedViews);
      } else if (views.isConfigured(name)) {
        throw new QueryException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "\"%s\" is defined in the configuration file".formatted(name));
      } else if (drop.mayBeMissing()) {
        notices.accept(
            new Notice("NOTICE", SqlState.SUCCESSFUL_COMPLETION, absence + ", skipping"));
      } else {
        throw new QueryException(SqlState.UNDEFINED_TABLE, absence);
      }
    }
    for (SavedView view : droppedViews.values()) {
      if (!drop.isCascade() && !names.contains(view.name())) {
        throw new QueryException(
            "2BP01",
            "cannot drop %s because view \"%s\" depends on it"
                .formatted(String.join(", ", names), view.name()));
      }
      checkOwner(view);
    }
    List.copyOf(droppedViews.values())
        .reversed()
        .forEach(view -> changeView(view.name(), view, null));
  }

  private void collectDependents(SavedView view, Map<String, SavedView> dependents) {
    if (dependents.putIfAbsent(view.name(), view) == null) {
      views.getStore().listViews().stream()
          .filter(other -> ViewCatalog.listInputNames(other).contains(view.name()))
          .forEach(other -> collectDependents(other, dependents));
    }
  }

  private void changeView(
      String name, @Nullable SavedView previous, @Nullable SavedView replacement) {
    saveView(name, previous, replacement);
    transaction.addUndoAction(() -> {
      try {
        saveView(name, replacement, previous);
      } catch (QueryException failure) {
        notices.accept(
            new Notice(
                "WARNING",
                failure.getError().sqlState(),
                "cannot restore view \"%s\": %s".formatted(name, failure.getMessage())));
      }
    });
  }

  private void saveView(
      String name, @Nullable SavedView expected, @Nullable SavedView replacement) {
    if (!views.getStore().compareAndSetView(name, expected, replacement)) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE,
          "another session has changed view \"%s\"".formatted(name));
    }
    accessControl.recordEvent(
        replacement == null ? "drop_view" : "create_view",
        client,
        Map.of("view", name, "sql", replacement == null ? "" : replacement.sql()));
    views.installViews();
  }

  private void checkOwner(SavedView view) {
    User user = accessControl.getUser(client);
    if (!user.isAdmin() && !view.owner().equals(user.name())) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be owner of view %s, which belongs to \"%s\"".formatted(view.name(), view.owner()));
    }
  }

  private @Nullable SavedView findView(String name) {
    return views.getStore().listViews().stream()
        .filter(view -> view.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  private static String getName(Statement.RelationName view) {
    if (!view.schema().isEmpty() && !view.schema().equals(ViewCatalog.SCHEMA)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "views are saved in schema public, not in \"%s\"".formatted(view.schema()));
    }
    if (view.name().isEmpty() || Utf8.encodedLength(view.name()) > MAX_NAME_BYTE_COUNT) {
      throw new QueryException(
          "42622", "the name of a view must have 1 to %d bytes".formatted(MAX_NAME_BYTE_COUNT));
    }
    return view.name();
  }
}
