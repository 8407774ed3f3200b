package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.AllTablesConfig;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.source.SourceSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The logical tables that {@code all_tables} entries stand for. See journal/source-groups.md.
 *
 * @param config the configuration with an entry for each of them
 * @param omittedTables why each other table of a member is not a logical table
 */
record GroupTables(ClusterConfig config, Map<TableName, QueryError> omittedTables) {
  private static final int MAX_NAMED_MEMBER_COUNT = 10;

  /** A member that has never been imported counts as having every table. Idempotent. */
  static GroupTables expandConfig(ClusterConfig config, Map<String, SourceState> states) {
    if (config.allTables().isEmpty()) {
      return new GroupTables(config, Map.of());
    }
    Set<String> takenNames = new HashSet<>();
    config.tables().forEach(table -> takenNames.add(table.name()));
    config.views().forEach(view -> takenNames.add(view.name()));
    Map<String, List<AllTablesConfig>> entriesByName = new TreeMap<>();
    Map<String, QueryError> errorsByName = new TreeMap<>();
    for (AllTablesConfig entry : config.allTables()) {
      Map<String, Set<String>> namesByMember = mapTableNames(entry, states);
      Set<String> names = new HashSet<>();
      namesByMember.values().forEach(names::addAll);
      names.removeAll(takenNames);
      for (String name : names) {
        List<String> lackingMembers =
            namesByMember.entrySet().stream()
                .filter(member -> !member.getValue().contains(name))
                .map(Map.Entry::getKey)
                .toList();
        if (lackingMembers.isEmpty()) {
          entriesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(entry);
        } else {
          errorsByName.putIfAbsent(name, createMissingTableError(name, entry, lackingMembers));
        }
      }
    }
    List<TableConfig> tables = new ArrayList<>();
    entriesByName.forEach((name, entries) -> {
      if (entries.size() == 1) {
        errorsByName.remove(name);
        tables.add(entries.getFirst().createTable(name));
      } else {
        errorsByName.put(name, createAmbiguityError(name, entries));
      }
    });
    Map<TableName, QueryError> omittedTables = new LinkedHashMap<>();
    errorsByName.forEach((name, error) -> omittedTables.put(new TableName("public", name), error));
    return new GroupTables(config.replaceTables(tables), omittedTables);
  }

  /** Returns the first few of {@code members}, for a message. */
  static String formatMembers(List<String> members) {
    String names =
        members.stream()
            .limit(MAX_NAMED_MEMBER_COUNT)
            .map("source \"%s\""::formatted)
            .collect(Collectors.joining(", "));
    return members.size() > MAX_NAMED_MEMBER_COUNT
        ? "%s and %d more".formatted(names, members.size() - MAX_NAMED_MEMBER_COUNT)
        : names;
  }

  /** Returns the table names of each imported member. A parent table covers its children. */
  private static Map<String, Set<String>> mapTableNames(
      AllTablesConfig entry, Map<String, SourceState> states) {
    Map<String, Set<String>> namesByMember = new LinkedHashMap<>();
    for (String member : entry.members()) {
      SourceState state = states.get(member);
      SourceSchema schema = state == null ? null : state.schema();
      if (state != null && schema != null) {
        Set<TableName> childTables = Set.copyOf(schema.childTables());
        namesByMember.put(
            member,
            schema.tables().stream()
                .map(SourceTable::name)
                .filter(name ->
                    !childTables.contains(name)
                        && (entry.schema() == null
                            ? state.bindings().isBoundToOwnName(name)
                            : name.schema().equals(entry.schema())))
                .map(TableName::name)
                .collect(Collectors.toSet()));
      }
    }
    return namesByMember;
  }

  private static QueryError createMissingTableError(
      String name, AllTablesConfig entry, List<String> lackingMembers) {
    return QueryError.of(
            SqlState.UNDEFINED_TABLE,
            "table \"%s\" of group \"%s\" is missing or unreadable at %s"
                .formatted(name, entry.group(), formatMembers(lackingMembers)))
        .withSource(lackingMembers.getFirst());
  }

  private static QueryError createAmbiguityError(String name, List<AllTablesConfig> entries) {
    return QueryError.of(
        SqlState.UNDEFINED_TABLE,
        "table \"%s\" is in the all_tables entries of each of the groups %s; give it an entry of its own"
            .formatted(name, entries.stream().map(AllTablesConfig::group).toList()));
  }
}
