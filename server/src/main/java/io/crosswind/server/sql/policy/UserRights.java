package io.crosswind.server.sql.policy;

import com.google.common.base.Suppliers;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.rules.Normalizer;
import io.crosswind.planner.rules.SourceFunctions;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.config.PolicyConfig;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.CatalogPolicies;
import io.crosswind.server.query.NamedRelation;
import io.crosswind.server.query.QueryAccess;
import io.crosswind.server.security.Grant;
import io.crosswind.server.security.User;
import io.crosswind.server.sql.systemcatalog.CatalogRewriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a user may read under the policies of one catalog. A wildcard grants no table that may have
 * rows which a policy hides from the user.
 *
 * @param hasHadPolicies whether this or an earlier catalog of the node has policies
 */
public record UserRights(User user, CatalogPolicies catalog, boolean hasHadPolicies) {
  public UserPolicies selectPolicies() {
    return UserPolicies.selectPolicies(catalog.policies(), user);
  }

  public boolean canReadAllTables() {
    return user.canReadAllTables()
        && catalog.policies().stream().map(PolicyConfig::table).noneMatch(this::isRestricted);
  }

  /** An extension's function may read any table, so a policy excludes it from {@code *}. */
  public boolean canReadTable(TableName table) {
    return user.canReadTable(table)
        && findRestrictedOrigin(table).isEmpty()
        && (!Grant.isExtension(table) || canReadAllTables() || user.hasGrantInSchema(table));
  }

  /** Returns a table whose policies keep the user's wildcards from granting {@code table}. */
  public Optional<String> findRestrictedOrigin(TableName table) {
    return catalog.aliases().get(table).stream()
        .filter(name -> isRestricted(name) && !user.hasGrantOnView(table))
        .min(Comparator.naturalOrder());
  }

  /**
   * Throws unless the policies were written for the tables that {@code query} reads: SQLSTATE 40001
   * if one has since been removed or mapped anew, and 55000 if one may be a restricted table under
   * another name, or has lost a mask to a rename.
   *
   * @param pinnedTables the tables whose policies were saved with the query
   */
  public void checkTables(AnalyzedQuery query, List<PinnedTable> pinnedTables) {
    if (user.isAdmin() || !hasHadPolicies) {
      return;
    }
    for (TableName table : query.tables()) {
      boolean isPinned =
          table.schema().equals(UserPolicies.SCHEMA)
              && pinnedTables.stream().anyMatch(each -> each.table().name().equals(table.name()));
      if (!isPinned
          && !isSubset(query.catalog().tables().get(table), catalog.tables().get(table))) {
        throw new QueryException(
            QueryError.of(
                    SqlState.SERIALIZATION_FAILURE,
                    "table \"%s\" was removed or reconfigured after the analysis; run the query again"
                        .formatted(table.name()))
                .withKind(QueryError.Kind.SCHEMA_CHANGED));
      }
      checkRenamedColumns(query, table);
      for (String missingName : catalog.missingTables().get(table)) {
        if (isRestricted(missingName)) {
          throw new QueryException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "a policy names the missing table \"%s\", so the users that it restricts may not read the tables of all_tables; correct or remove that policy"
                  .formatted(missingName));
        }
      }
    }
  }

  /**
   * Returns the rights that the user needs for {@code query}, which is readable and not rewritten.
   */
  public QueryAccess describeAccess(AnalyzedQuery query) {
    Set<TableName> tables = new LinkedHashSet<>();
    Set<TableName> barrierViews = new LinkedHashSet<>();
    Traverser.<NamedRelation>forTree(
            relation -> isBarrier(relation) ? List.of() : relation.inputs())
        .depthFirstPreOrder(query.relations())
        .forEach(relation -> {
          if (isBarrier(relation)) {
            barrierViews.add(relation.name());
          } else if (relation.viewSql() == null) {
            tables.add(relation.name());
          }
        });
    SourceFunctions.listExtensions(query.relation())
        .forEach(extension -> tables.add(Grant.qualifyExtension(extension)));
    if (CatalogRewriter.readsUserCatalog(query)) {
      tables.add(user.isAdmin() ? QueryAccess.ADMIN_CATALOG : QueryAccess.OWN_CATALOG);
    }
    return new QueryAccess(user.accountId(), List.copyOf(tables), List.copyOf(barrierViews));
  }

  /** Returns a relation of {@code access} that the user may not read as the query did. */
  public Optional<TableName> findRevokedRelation(QueryAccess access) {
    return Stream.concat(
            access.tables().stream()
                .filter(table ->
                    table.equals(QueryAccess.ADMIN_CATALOG)
                        ? !user.isAdmin()
                        : !table.equals(QueryAccess.OWN_CATALOG) && !canReadTable(table)),
            access.barrierViews().stream()
                .filter(view -> !user.hasGrantOnView(view) && !canReadAllTables()))
        .findFirst()
        .or(() -> selectPolicies().findChangedTable(access));
  }

  /**
   * A mask would otherwise hide the new column of its name, and show the renamed one. Only a query
   * that reads the latter fails.
   */
  private void checkRenamedColumns(AnalyzedQuery query, TableName table) {
    SetMultimap<String, String> formerNames = catalog.formerColumnNames().get(table);
    LogicalTable definition = catalog.tables().get(table);
    if (formerNames == null || definition == null) {
      return;
    }
    Supplier<Set<String>> usedNames = Suppliers.memoize(() -> listUsedColumns(query, table));
    for (PolicyConfig policy : selectPolicies().listPolicies(table)) {
      for (Column column : definition.columns()) {
        Set<String> maskedNames =
            Sets.intersection(formerNames.get(column.name()), policy.masks().keySet());
        if (!maskedNames.isEmpty()
            && !policy.masks().containsKey(column.name())
            && usedNames.get().contains(column.name())) {
          throw new QueryException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "a policy of table \"%s\" is invalid: the masked column \"%s\" may have been renamed to \"%s\", which needs a mask too; the column's own name as its mask shows its values"
                  .formatted(table.name(), Collections.min(maskedNames), column.name()));
        }
      }
    }
  }

  private static Set<String> listUsedColumns(AnalyzedQuery query, TableName table) {
    var allocator = new VariableAllocator(query.nextVariableId());
    return Relations.listScans(Normalizer.flatten(query.relation(), allocator)).stream()
        .filter(scan -> scan.table().equals(table))
        .flatMap(scan -> scan.columnNames().stream())
        .collect(Collectors.toSet());
  }

  /** Returns whether the policies of {@code table}, which has some, hide anything from the user. */
  private boolean isRestricted(String table) {
    return !user.isAdmin()
        && catalog.policies().stream()
            .noneMatch(policy ->
                policy.table().equals(table)
                    && policy.rowFilter() == null
                    && policy.masks().isEmpty()
                    && user.groups().contains(policy.group()));
  }

  private static boolean isSubset(@Nullable LogicalTable analyzed, @Nullable LogicalTable current) {
    return analyzed != null
        && current != null
        && listStoredNames(current).containsAll(listStoredNames(analyzed));
  }

  private static Set<Map.Entry<String, TableName>> listStoredNames(LogicalTable table) {
    return CatalogPolicies.listStoredTables(table).stream()
        .map(stored -> Map.entry(stored.source(), stored.name()))
        .collect(Collectors.toSet());
  }

  private boolean isBarrier(NamedRelation relation) {
    return user.hasGrantOnView(relation.name()) && !canReadInputs(relation);
  }

  private boolean canReadInputs(NamedRelation relation) {
    return relation.viewSql() == null
        ? canReadTable(relation.name())
        : relation.inputs().stream()
            .allMatch(input -> user.hasGrantOnView(input.name()) || canReadInputs(input));
  }
}
