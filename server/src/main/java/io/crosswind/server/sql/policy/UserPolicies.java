package io.crosswind.server.sql.policy;

import com.google.common.graph.Traverser;
import com.google.common.hash.Hashing;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.rules.Barriers;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.PolicyConfig;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.NamedRelation;
import io.crosswind.server.query.QueryAccess;
import io.crosswind.server.security.User;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The policies that apply to one user. A table without any is unrestricted. */
public record UserPolicies(List<PolicyConfig> policies) {
  static final String SCHEMA = "public";

  /** A table whose policies are all for other groups gets one that allows no row. */
  public static UserPolicies selectPolicies(List<PolicyConfig> configured, User user) {
    if (user.isAdmin()) {
      return new UserPolicies(List.of());
    }
    List<PolicyConfig> selected = new ArrayList<>();
    configured.stream().filter(each -> user.groups().contains(each.group())).forEach(selected::add);
    for (PolicyConfig each : configured) {
      if (selected.stream().noneMatch(other -> other.table().equals(each.table()))) {
        selected.add(new PolicyConfig(each.table(), "", "false", Map.of()));
      }
    }
    return new UserPolicies(List.copyOf(selected));
  }

  public UserPolicies retainTables(Set<TableName> tables) {
    return new UserPolicies(
        tables.stream().flatMap(table -> listPolicies(table).stream()).toList());
  }

  /** Returns these policies, with {@code saved} instead for the tables that it covers. */
  public UserPolicies replacePolicies(List<PolicyConfig> saved) {
    return new UserPolicies(
        Stream.concat(
                saved.stream(),
                policies.stream()
                    .filter(
                        each -> saved.stream().noneMatch(old -> old.table().equals(each.table()))))
            .toList());
  }

  List<PolicyConfig> listPolicies(TableName table) {
    return policies.stream()
        .filter(each -> table.schema().equals(SCHEMA) && table.name().equals(each.table()))
        .toList();
  }

  /**
   * Throws SQLSTATE 42501 if a policy could make a granted view return rows that it hides: by
   * masking a column that its condition may read, or by removing rows that exclude others.
   */
  public void checkGrantedViews(AnalyzedQuery query, User user) {
    List<TableName> grantedViews =
        policies.isEmpty() ? List.of() : user.describeAccess(query.relations()).barrierViews();
    if (grantedViews.isEmpty()) {
      return;
    }
    Set<TableName> excludingTables = Barriers.listNonMonotonicTables(query.relation());
    for (NamedRelation view :
        Traverser.forTree(NamedRelation::inputs).breadthFirst(query.relations())) {
      for (PolicyConfig policy : policies) {
        var table = new TableName(SCHEMA, policy.table());
        if (grantedViews.contains(view.name())
            && view.dependsOn(table)
            && (!policy.masks().isEmpty()
                || (policy.rowFilter() != null && excludingTables.contains(table)))) {
          throw new QueryException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied for view %s: the policies of table %s could change which rows it hides; let the view read the source's table instead"
                  .formatted(view.name().name(), table.name()));
        }
      }
    }
  }

  /**
   * Throws SQLSTATE 55000 if {@code query} reads a table of {@code all_tables} while a policy names
   * a missing table, which may be that table under a former or misspelled name.
   */
  public void checkTableNames(AnalyzedQuery query, ClusterConfig config) {
    Predicate<String> isListed =
        name -> config.tables().stream().anyMatch(table -> table.name().equals(name));
    for (PolicyConfig policy : policies) {
      var name = new TableName(SCHEMA, policy.table());
      if (!query.catalog().tables().containsKey(name)
          && !query.catalog().unavailableTables().containsKey(name)
          && !isListed.test(name.name())
          && query.tables().stream()
              .anyMatch(table -> table.schema().equals(SCHEMA) && !isListed.test(table.name()))) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "a policy names the missing table \"%s\", so only administrators may read the tables of all_tables; correct or remove that policy"
                .formatted(policy.table()));
      }
    }
  }

  /** Adds what {@link #findChangedTable} needs for a query of {@code tables}. */
  public QueryAccess recordPolicies(QueryAccess access, Collection<TableName> tables) {
    Map<String, String> digests = new HashMap<>();
    for (TableName table : tables) {
      String digest = computeDigest(table);
      if (table.schema().equals(SCHEMA) && !(digest.isEmpty() && access.tables().contains(table))) {
        digests.put(table.name(), digest);
      }
    }
    return new QueryAccess(access.accountId(), access.tables(), access.barrierViews(), digests);
  }

  /** Returns a restricted table that a query has read under other policies, or under none. */
  public Optional<TableName> findChangedTable(QueryAccess access) {
    return Stream.concat(
            access.tables().stream(),
            access.policyDigests().keySet().stream().map(name -> new TableName(SCHEMA, name)))
        .filter(table -> !listPolicies(table).isEmpty())
        .filter(table -> !computeDigest(table).equals(access.policyDigests().get(table.name())))
        .findFirst();
  }

  private String computeDigest(TableName table) {
    List<PolicyConfig> tablePolicies = listPolicies(table);
    if (tablePolicies.isEmpty()) {
      return "";
    }
    var text = new StringBuilder();
    for (PolicyConfig policy : tablePolicies) {
      text.append("\0\0").append(PolicyRewriter.formatFilter(policy));
      new TreeMap<>(policy.masks())
          .forEach((column, mask) -> text.append('\0').append(column).append('\0').append(mask));
    }
    return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
  }
}
