package io.crosswind.server.migration;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.NamedRelation;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.query.ViewDefinition;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.security.User;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks access to a result of release 0.2.0, whose report does not record the grants it used. */
public record UnrecordedGrantCheck(
    Predicate<NamedRelation> isBarrierView,
    LocalDatabase database,
    Analyzer analyzer,
    AccessControl accessControl) {
  /** Analyzes a query as a client's, and throws SQLSTATE 42501 if it lacks a grant. */
  public interface Analyzer {
    AnalyzedQuery analyzeWithGrants(Client client, String sql, SessionSettings settings);
  }

  /**
   * Throws SQLSTATE 42501 if the client lacks a grant that the query's SQL needs now. If its names
   * may have changed their meaning, the client must also be able to read the tables of its stages.
   */
  public void checkGrants(Client client, QueryReport report, SessionSettings settings) {
    User user = accessControl.getUser(client);
    // A user can change a saved view, so that its tables say nothing about the result.
    Optional<AnalyzedQuery> query =
        analyzeQuery(client, report.sql(), settings)
            .filter(analyzed ->
                listUngrantedViews(user, analyzed.relations())
                    .noneMatch(UnrecordedGrantCheck::isSavedSinceUpgrade));
    if (query.isPresent()
        && listUngrantedViews(user, query.get().relations()).findAny().isEmpty()) {
      return;
    }
    Set<TableName> readableTables =
        query.map(analyzed -> Set.copyOf(analyzed.tables())).orElse(Set.of());
    for (SnapshotReport snapshot : report.snapshots()) {
      List<List<TableName>> tables =
          new ArrayList<>(
              listLogicalNames(snapshot.source(), table -> isNamedByStage(table, report)));
      var inlinedViews = InlinedViews.findViews(report, snapshot.server(), database.getCatalog());
      // Views with one definition have the same rows, so a grant on any of them suffices.
      for (String definition : inlinedViews.definitions()) {
        List<TableName> names =
            listLogicalNames(
                    snapshot.source(), table -> definition.equals(table.traits().clockDefinition()))
                .stream()
                .flatMap(List::stream)
                .toList();
        if (!names.isEmpty()) {
          tables.add(names);
        }
      }
      if (inlinedViews.hasUnknownView()
          && !containsSourceView(readableTables, report, snapshot.server())) {
        tables.addAll(listLogicalNames(snapshot.source(), _ -> true));
      } else if (tables.isEmpty() && query.isEmpty()) {
        tables.addAll(listLogicalNames(snapshot.source(), table -> !table.isHeap()));
      }
      for (List<TableName> names : tables) {
        if (names.stream()
            .noneMatch(name -> user.canReadTable(name) || readableTables.contains(name))) {
          throw accessControl.denyTable(client, names.getFirst(), report.sql());
        }
      }
    }
  }

  /** Returns whether one of {@code names} may be a view of a source on {@code server}. */
  private boolean containsSourceView(Set<TableName> names, QueryReport report, String server) {
    return report.snapshots().stream()
        .filter(snapshot -> snapshot.server().equals(server))
        .flatMap(snapshot -> listLogicalNames(snapshot.source(), table -> !table.isHeap()).stream())
        .flatMap(List::stream)
        .anyMatch(names::contains);
  }

  /** Returns the views that the user may read only with the grants on their inputs. */
  private Stream<ViewDefinition> listUngrantedViews(User user, List<NamedRelation> relations) {
    return relations.stream()
        .filter(relation ->
            relation.view() != null
                && !(user.hasGrantOnView(relation.name()) && isBarrierView.test(relation)))
        .flatMap(view ->
            Stream.concat(Stream.ofNullable(view.view()), listUngrantedViews(user, view.inputs())));
  }

  private static boolean isSavedSinceUpgrade(ViewDefinition view) {
    return view.origin() != null || view.settings() != null;
  }

  /** Returns the logical names of each table of {@code source} that {@code filter} accepts. */
  private Collection<List<TableName>> listLogicalNames(
      String source, Predicate<SourceTable> filter) {
    ListMultimap<TableName, TableName> logicalNames = ArrayListMultimap.create();
    for (LogicalTable table : database.getCatalog().tables().values()) {
      Stream.concat(
              table.partitions().stream().map(LogicalTable.Partition::table),
              table.copies().stream())
          .filter(part -> part.source().equals(source) && filter.test(part))
          .forEach(part -> logicalNames.put(part.name(), table.name()));
    }
    return Multimaps.asMap(logicalNames).values();
  }

  /** Returns empty if {@code sql} no longer resolves. */
  private Optional<AnalyzedQuery> analyzeQuery(
      Client client, String sql, SessionSettings settings) {
    try {
      return Optional.of(analyzer.analyzeWithGrants(client, sql, settings));
    } catch (QueryException failure) {
      String sqlState = failure.getError().sqlState();
      if (!sqlState.startsWith("42") || sqlState.equals(SqlState.INSUFFICIENT_PRIVILEGE)) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  private static boolean isNamedByStage(SourceTable table, QueryReport report) {
    String name = SqlText.quoteTableName(table.name());
    return report.snapshots().stream()
        .filter(snapshot -> snapshot.source().equals(table.source()))
        .flatMap(snapshot ->
            report.stages().stream().filter(stage -> stage.site().equals(snapshot.server())))
        .anyMatch(stage -> stage.sql().contains(name));
  }
}
