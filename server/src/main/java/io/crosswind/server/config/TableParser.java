package io.crosswind.server.config;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Reads one entry of {@code tables}. */
record TableParser(Set<String> sourceNames, Map<String, List<String>> membersByGroup) {
  private static final int MAX_IDENTIFIER_BYTE_COUNT = 63;

  /**
   * The keys {@code schema}, {@code table} and {@code columns} are defaults for each partition.
   * Beside {@code group}, an entry of {@code partitions} describes a member or adds another source.
   */
  TableConfig parseTable(YamlValue table, Function<YamlValue, String> nameParser) {
    table.checkKeys(
        "name",
        "source",
        "group",
        "all_tables",
        "partitions",
        "copies",
        "schema",
        "table",
        "columns",
        "optional_columns",
        "partition_column",
        "trust_values",
        "keep_last_proof");
    String name = nameParser.apply(table.getValue("name"));
    Optional<YamlValue> group = table.findValue("group");
    List<YamlValue> entries = new ArrayList<>(table.listItems("partitions"));
    if (table
        .findValue("copies")
        .filter(value -> !value.isList() && value.asString().equals(TableConfig.UNDECIDED_COPIES))
        .isPresent()) {
      throw table
          .getValue("copies")
          .createError(
              "the sources of table \"%s\" have rows in common. If they are partitions, delete this key. If they are copies, make them equal, and rename the key partitions to copies instead, or write copies: true if there is none"
                  .formatted(name));
    }
    Optional<YamlValue> copiesFlag =
        table.findValue("copies").filter(value -> group.isPresent() && !value.isList());
    List<YamlValue> copies = copiesFlag.isPresent() ? List.of() : table.listItems("copies");
    boolean isCopied = copiesFlag.map(YamlValue::asBoolean).orElse(!copies.isEmpty());
    boolean hasSource = table.findValue("source").isPresent();
    boolean hasPartitions = !entries.isEmpty() || (group.isPresent() && !isCopied);
    if (Collections.frequency(List.of(hasSource, hasPartitions, isCopied), true) != 1) {
      throw table.createError(
          "expected exactly one of the keys source, group, partitions and copies");
    }
    Optional<YamlValue> column = table.findValue("partition_column");
    if (column.isPresent() && isCopied) {
      throw column.get().createError("copies cannot have a partition column");
    }
    for (YamlValue partition : entries) {
      partition.checkKeys("source", "values", "schema", "table", "columns");
      if (column.isEmpty() && !partition.listItems("values").isEmpty()) {
        throw partition.getValue("values").createError("values require the key partition_column");
      }
    }
    copies.forEach(copy -> copy.checkKeys("source", "schema", "table", "columns"));
    entries.addAll(hasSource ? List.of(table) : copies);
    Map<String, YamlValue> entriesBySource = new LinkedHashMap<>();
    group
        .map(this::listMembers)
        .orElse(List.of())
        .forEach(member -> entriesBySource.put(member, table));
    Set<String> usedSources = new HashSet<>();
    for (YamlValue entry : entries) {
      YamlValue source = entry.getValue("source");
      if (!sourceNames.contains(source.asString())) {
        throw source.createError("\"%s\" is not listed under sources".formatted(source.asString()));
      }
      entriesBySource.put(ConfigLoader.addUnique(usedSources, source, source.asString()), entry);
    }
    return new TableConfig(
        name,
        column.map(TableParser::parseIdentifier).orElse(null),
        table.findValue("trust_values").map(YamlValue::asBoolean).orElse(false),
        table.listItems("optional_columns").stream().map(TableParser::parseIdentifier).toList(),
        isCopied,
        entriesBySource.entrySet().stream()
            .map(entry -> parsePartition(entry.getKey(), entry.getValue(), table, name))
            .toList(),
        group.map(YamlValue::asString).orElse(null),
        table.findValue("keep_last_proof").map(YamlValue::asBoolean).orElse(false));
  }

  /** Returns empty for {@code all_tables: false}. */
  Optional<AllTablesConfig> parseAllTables(YamlValue entry, List<AllTablesConfig> earlierEntries) {
    entry.checkKeys("group", "all_tables", "schema");
    YamlValue group = entry.getValue("group");
    var parsed =
        new AllTablesConfig(
            group.asString(),
            listMembers(group),
            entry.findValue("schema").map(TableParser::parseIdentifier).orElse(null));
    if (earlierEntries.contains(parsed)) {
      throw group.createError("\"%s\" is used twice with all_tables".formatted(parsed.group()));
    }
    return Optional.of(parsed).filter(_ -> entry.getValue("all_tables").asBoolean());
  }

  /** Returns the list in {@code membersByGroup} of the group that {@code name} refers to. */
  static List<String> getMembers(Map<String, List<String>> membersByGroup, YamlValue name) {
    List<String> members = membersByGroup.get(name.asString());
    if (members == null) {
      throw name.createError(
          "\"%s\" is not listed under source_groups, which has %s"
              .formatted(name.asString(), membersByGroup.keySet()));
    }
    return members;
  }

  private List<String> listMembers(YamlValue group) {
    List<String> members = getMembers(membersByGroup, group);
    if (members.isEmpty()) {
      throw group.createError("no source has \"group: %s\"".formatted(group.asString()));
    }
    return List.copyOf(members);
  }

  static String parseIdentifier(YamlValue value) {
    String name = value.asString();
    if (name.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_BYTE_COUNT) {
      throw value.createError(
          "a name must be at most %d bytes long".formatted(MAX_IDENTIFIER_BYTE_COUNT));
    }
    return name;
  }

  private static TableConfig.Partition parsePartition(
      String source, YamlValue entry, YamlValue table, String logicalName) {
    Map<String, String> columns = new LinkedHashMap<>();
    Map<String, List<String>> candidateColumns = new LinkedHashMap<>();
    for (YamlValue level : List.of(table, entry)) {
      level
          .findValue("columns")
          .map(YamlValue::asMap)
          .orElse(Map.of())
          .forEach((key, value) -> {
            String name = parseIdentifier(key);
            if (value.isList()) {
              columns.remove(name);
              candidateColumns.put(name, parseCandidates(value));
            } else {
              candidateColumns.remove(name);
              columns.put(name, parseExpression(value));
            }
          });
    }
    return new TableConfig.Partition(
        source,
        findName(entry, table, "schema").orElse(null),
        findName(entry, table, "table").orElse(logicalName),
        Collections.unmodifiableMap(columns),
        entry.listItems("values").stream().map(YamlValue::asText).toList(),
        Collections.unmodifiableMap(candidateColumns));
  }

  private static List<String> parseCandidates(YamlValue list) {
    List<String> candidates = new ArrayList<>();
    for (YamlValue item : list.asList()) {
      String sql = parseExpression(item);
      List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
      if (tokens.size() != 1 || !tokens.getFirst().isIdentifier()) {
        throw item.createError(
            "expected the name of a stored column, or NULL, got \"%s\"".formatted(sql));
      }
      if (candidates.contains(TableConfig.Partition.NULL_EXPRESSION)) {
        throw item.createError("no column can follow NULL");
      }
      candidates.add(sql);
    }
    if (candidates.isEmpty()) {
      throw list.createError("expected at least one name of a stored column");
    }
    return List.copyOf(candidates);
  }

  private static Optional<String> findName(YamlValue entry, YamlValue table, String key) {
    return entry.findValue(key).or(() -> table.findValue(key)).map(TableParser::parseIdentifier);
  }

  /** Returns the expression without leading and trailing comments, once it is safe to enclose. */
  private static String parseExpression(YamlValue value) {
    if (value.isNullWord()) {
      return TableConfig.Partition.NULL_EXPRESSION;
    }
    String text = value.asString();
    List<SqlToken> tokens;
    try {
      tokens = SqlLexer.tokenizeSql(text);
    } catch (QueryException failure) {
      throw value.createError("expected an SQL expression: " + failure.getMessage());
    }
    int depth = 0;
    int bracketDepth = 0;
    boolean isValid = !tokens.isEmpty();
    for (SqlToken token : tokens) {
      depth += token.getDepthChange();
      bracketDepth += token.matches("[") ? 1 : token.matches("]") ? -1 : 0;
      isValid &=
          depth >= 0 && !token.matches(";") && !(token.matches(",") && depth + bracketDepth == 0);
    }
    if (!isValid || depth != 0) {
      throw value.createError("expected one SQL expression with balanced parentheses");
    }
    return text.substring(tokens.getFirst().start(), tokens.getLast().end());
  }
}
