package io.crosswind.server.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.crosswind.server.cli.SourceArguments.Source;
import io.crosswind.server.config.TableConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Writes the sections {@code source_groups}, {@code sources} and {@code tables}. Sources that have
 * mostly the same tables form a group.
 */
final class SectionWriter {
  /** A pattern's matches form a group from two on. */
  private static final int MIN_GROUP_SIZE = 3;

  /** PostgreSQL creates it without tables, so the pattern {@code *} matches it. */
  private static final String MAINTENANCE_DATABASE = "postgres";

  private final List<Source> sources;
  private final List<TableConfig> tables;
  private final Set<String> undecidedNames;
  private final Map<String, List<Source>> groups = new LinkedHashMap<>();
  private final Map<String, Set<String>> tableNamesBySource = new HashMap<>();
  private final List<String> notes = new ArrayList<>();

  SectionWriter(List<Source> sources, List<TableConfig> tables, Set<String> undecidedNames) {
    this.undecidedNames = undecidedNames;
    this.sources = sources;
    this.tables = tables;
    for (List<Source> members : clusterSources()) {
      Optional<String> proposedName =
          members.stream().map(Source::groupName).filter(Objects::nonNull).findFirst();
      if (members.size() >= (proposedName.isPresent() ? 2 : MIN_GROUP_SIZE)) {
        String name = proposedName.orElse("group");
        groups.put(groups.containsKey(name) ? name + "_" + (groups.size() + 1) : name, members);
      }
    }
  }

  /** Returns, after {@link #describeSections}, what the operator should review. */
  List<String> getNotes() {
    return notes;
  }

  Map<String, Object> describeSections() {
    Map<String, Object> sections = new LinkedHashMap<>();
    Map<Source, String> groupsBySource = new HashMap<>();
    List<Map<String, Object>> groupEntries = new ArrayList<>();
    groups.forEach((name, members) -> {
      members.forEach(member -> groupsBySource.put(member, name));
      Map<String, Object> entry = new LinkedHashMap<>(Map.of("name", name));
      entry.putAll(getSharedPassword(members));
      groupEntries.add(entry);
      notes.add(
          "Group \"%s\" has %d sources with mostly the same tables."
              .formatted(name, members.size()));
    });
    if (!groupEntries.isEmpty()) {
      sections.put("source_groups", groupEntries);
    }
    List<Map<String, Object>> sourceEntries = new ArrayList<>();
    for (Source source : sources) {
      Map<String, Object> entry = new LinkedHashMap<>(Map.of("name", source.name()));
      String group = groupsBySource.get(source);
      if (group != null) {
        entry.put("group", group);
      }
      if (listTableNames(source).isEmpty()) {
        notes.add("Source \"%s\" has no table that its role may read.".formatted(source.name()));
      } else if (group == null && source.groupName() != null) {
        notes.add(
            "Source \"%s\" is in no group, because its tables differ from those of its pattern's other matches."
                .formatted(source.name()));
      }
      entry.put("region", source.region());
      entry.put("url", source.url());
      if (group == null || getSharedPassword(getMembers(group)).isEmpty()) {
        entry.putAll(source.password());
      }
      sourceEntries.add(entry);
    }
    sections.put("sources", sourceEntries);
    sections.put("tables", describeTables());
    return sections;
  }

  /** A source joins the first one with which it shares at least half of the tables of both. */
  private List<List<Source>> clusterSources() {
    for (TableConfig table : tables) {
      table
          .partitions()
          .forEach(partition ->
              tableNamesBySource
                  .computeIfAbsent(partition.source(), _ -> new HashSet<>())
                  .add(table.name()));
    }
    List<List<Source>> clusters = new ArrayList<>();
    for (Source source : sources) {
      Set<String> names = tableNamesBySource.getOrDefault(source.name(), Set.of());
      clusters.stream()
          .filter(cluster -> {
            Set<String> firstNames =
                tableNamesBySource.getOrDefault(cluster.getFirst().name(), Set.of());
            return !names.isEmpty()
                && 2 * Sets.intersection(names, firstNames).size()
                    >= Sets.union(names, firstNames).size();
          })
          .findFirst()
          .ifPresentOrElse(
              cluster -> cluster.add(source), () -> clusters.add(new ArrayList<>(List.of(source))));
    }
    addIncompleteMembers(clusters);
    return clusters;
  }

  /**
   * Moves each match of a pattern that only lacks tables, as without a grant, to the match with the
   * most tables. Its missing tables then fail queries, instead of being left out of their totals.
   */
  private void addIncompleteMembers(List<List<Source>> clusters) {
    for (Source source : sources) {
      Set<String> names = listTableNames(source);
      if (source.groupName() == null
          || (names.isEmpty() && source.name().endsWith(MAINTENANCE_DATABASE))) {
        continue;
      }
      List<Source> own =
          clusters.stream().filter(cluster -> cluster.contains(source)).findFirst().orElseThrow();
      clusters.stream()
          .filter(cluster -> source.groupName().equals(cluster.getFirst().groupName()))
          .max(Comparator.comparingInt(cluster -> listTableNames(cluster.getFirst()).size()))
          .filter(cluster -> {
            Set<String> allNames = listTableNames(cluster.getFirst());
            return !cluster.contains(source)
                && allNames.size() > names.size()
                && allNames.containsAll(names);
          })
          .ifPresent(cluster -> {
            cluster.add(source);
            own.remove(source);
            clusters.removeIf(List::isEmpty);
          });
    }
  }

  private Set<String> listTableNames(Source source) {
    return tableNamesBySource.getOrDefault(source.name(), Set.of());
  }

  private List<Source> getMembers(String group) {
    return Objects.requireNonNull(groups.get(group));
  }

  private static Map<String, String> getSharedPassword(List<Source> members) {
    Map<String, String> password = members.getFirst().password();
    return members.stream().allMatch(member -> member.password().equals(password))
        ? password
        : Map.of();
  }

  /** One {@code all_tables} entry replaces the most common form of a group's plain entries. */
  private List<Map<String, Object>> describeTables() {
    List<Map<String, Object>> entries =
        new ArrayList<>(tables.stream().map(this::describeTable).toList());
    Function<Map<String, Object>, Map<String, Object>> omitName =
        entry -> Maps.filterKeys(entry, key -> !key.equals("name"));
    for (String group : groups.keySet()) {
      Map<String, Object> plainForm =
          entries.stream()
              .map(omitName)
              .filter(form ->
                  group.equals(form.get("group"))
                      && Set.of("group", "schema").containsAll(form.keySet()))
              .collect(
                  Collectors.groupingBy(form -> form, LinkedHashMap::new, Collectors.counting()))
              .entrySet()
              .stream()
              .max(Map.Entry.comparingByValue())
              .map(Map.Entry::getKey)
              .orElse(Map.of("group", group));
      entries.removeIf(entry -> omitName.apply(entry).equals(plainForm));
      Map<String, Object> allTables = new LinkedHashMap<>(plainForm);
      allTables.put("all_tables", true);
      entries.add(allTables);
    }
    return entries;
  }

  private Map<String, Object> describeTable(TableConfig table) {
    Map<String, Object> entry = new LinkedHashMap<>(Map.of("name", table.name()));
    Set<String> tableSources =
        Set.copyOf(Lists.transform(table.partitions(), TableConfig.Partition::source));
    Optional<String> group =
        groups.keySet().stream()
            .filter(
                name -> 2 * listMissingMembers(name, tableSources).size() < getMembers(name).size())
            .max(Comparator.comparingInt(name -> getMembers(name).size()));
    group.ifPresent(name -> entry.put("group", name));
    if (undecidedNames.contains(table.name())) {
      entry.put("copies", TableConfig.UNDECIDED_COPIES);
    }
    if (table.partitionColumn() != null) {
      entry.put("partition_column", table.partitionColumn());
    }
    if (!table.optionalColumns().isEmpty()) {
      entry.put("optional_columns", table.optionalColumns());
    }
    List<Map<String, Object>> partitions =
        table.partitions().stream().map(partition -> describePartition(table, partition)).toList();
    String listKey = table.isCopied() ? "copies" : "partitions";
    if (group.isEmpty()) {
      groups.forEach((name, members) -> {
        int missingCount = listMissingMembers(name, tableSources).size();
        if (missingCount < members.size()) {
          notes.add(
              "\"%s\" is readable at only %d of the %d members of group \"%s\", and has no rows of the others."
                  .formatted(table.name(), members.size() - missingCount, members.size(), name));
        }
      });
      entry.putAll(partitions.size() == 1 ? partitions.getFirst() : Map.of(listKey, partitions));
      return entry;
    }
    List<String> missingMembers = listMissingMembers(group.get(), tableSources);
    if (!missingMembers.isEmpty()) {
      notes.add(
          "\"%s\" is missing at the members %s of group \"%s\", so the queries that would read it there fail."
              .formatted(table.name(), missingMembers, group.get()));
    }
    Map<String, Object> sharedKeys = new LinkedHashMap<>(partitions.getFirst());
    sharedKeys.keySet().retainAll(Set.of("schema", "table", "columns"));
    partitions.forEach(partition -> sharedKeys.entrySet().retainAll(partition.entrySet()));
    entry.putAll(sharedKeys);
    Set<String> members = Set.copyOf(Lists.transform(getMembers(group.get()), Source::name));
    List<Map<String, Object>> exceptions = new ArrayList<>();
    for (Map<String, Object> partition : partitions) {
      partition.keySet().removeAll(sharedKeys.keySet());
      boolean isMember = members.contains(String.valueOf(partition.get("source")));
      if (isMember) {
        partition.remove("values");
      }
      if (!isMember || partition.size() > 1) {
        exceptions.add(partition);
      }
    }
    if (!exceptions.isEmpty() || table.isCopied()) {
      entry.put(listKey, exceptions.isEmpty() ? true : exceptions);
    }
    return entry;
  }

  private List<String> listMissingMembers(String group, Set<String> tableSources) {
    return getMembers(group).stream()
        .map(Source::name)
        .filter(name -> !tableSources.contains(name))
        .toList();
  }

  private static Map<String, Object> describePartition(
      TableConfig table, TableConfig.Partition partition) {
    Map<String, Object> entry = new LinkedHashMap<>(Map.of("source", partition.source()));
    if (partition.schema() != null) {
      entry.put("schema", partition.schema());
    }
    if (!partition.table().equals(table.name())) {
      entry.put("table", partition.table());
    }
    if (!partition.values().isEmpty()) {
      entry.put("values", partition.values());
    }
    if (!partition.columns().isEmpty()) {
      entry.put("columns", partition.columns());
    }
    return entry;
  }
}
