package io.crosswind.server.session;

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
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ViewConfig;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.security.User;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks access to a result of release 0.2.0, whose report does not record the grants it used. */
record UnrecordedGrantCheck(
    Supplier<ClusterConfig> config,
    LocalDatabase database,
    RequestFactory requests,
    AccessControl accessControl) {
  /**
   * Throws SQLSTATE 42501 if the client lacks a grant that the query's SQL needs now, or can no
   * longer read a source table that its stages name.
   */
  void checkGrants(Client client, QueryReport report, SessionSettings settings) {
    User user = accessControl.getUser(client);
    Set<TableName> readableTables = new HashSet<>(listTables(client, report.sql(), settings));
    for (ViewConfig view : config.get().views()) {
      var name = new TableName(ViewCatalog.SCHEMA, view.name());
      if (user.hasGrantOnView(name)) {
        readableTables.addAll(
            listTables(client, "TABLE " + SqlText.quoteTableName(name), settings));
      }
    }
    ListMultimap<List<String>, TableName> logicalNames = ArrayListMultimap.create();
    for (LogicalTable table : database.getCatalog().tables().values()) {
      Stream.concat(
              table.partitions().stream().map(LogicalTable.Partition::table),
              table.copies().stream())
          .filter(part -> isNamedByStage(part, report))
          .forEach(part ->
              logicalNames.put(
                  List.of(part.source(), SqlText.quoteTableName(part.name())), table.name()));
    }
    for (List<TableName> names : Multimaps.asMap(logicalNames).values()) {
      if (names.stream()
          .noneMatch(name -> user.canReadTable(name) || readableTables.contains(name))) {
        throw accessControl.denyTable(client, names.getFirst(), report.sql());
      }
    }
  }

  /**
   * Returns the tables that the client may read with {@code sql}; none if it no longer resolves.
   */
  private List<TableName> listTables(Client client, String sql, SessionSettings settings) {
    try {
      return List.copyOf(requests.analyzeWithGrants(client, sql, settings).tables());
    } catch (QueryException failure) {
      String sqlState = failure.getError().sqlState();
      if (!sqlState.startsWith("42") || sqlState.equals(SqlState.INSUFFICIENT_PRIVILEGE)) {
        throw failure;
      }
      return List.of();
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
