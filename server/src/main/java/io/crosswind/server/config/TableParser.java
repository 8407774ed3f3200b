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
record TableParser(Set<String> sourceNames) {
  private static final int MAX_IDENTIFIER_BYTE_COUNT = 63;

  /** The keys {@code schema}, {@code table} and {@code columns} are defaults for each partition. */
  TableConfig parseTable(YamlValue table, Function<YamlValue, String> nameParser) {
    table.checkKeys(
        "name",
        "source",
        "partitions",
        "copies",
        "schema",
        "table",
        "columns",
        "optional_columns",
        "partition_column",
        "trust_values");
    String name = nameParser.apply(table.getValue("name"));
    List<YamlValue> entries = new ArrayList<>(table.listItems("partitions"));
    List<YamlValue> copies = table.listItems("copies");
    boolean hasSource = table.findValue("source").isPresent();
    if (Collections.frequency(List.of(hasSource, !entries.isEmpty(), !copies.isEmpty()), true)
        != 1) {
      throw table.createError("expected exactly one of the keys source, partitions and copies");
    }
    Optional<YamlValue> column = table.findValue("partition_column");
    if (column.isPresent() && !copies.isEmpty()) {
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
    Set<String> usedSources = new HashSet<>();
    return new TableConfig(
        name,
        column.map(TableParser::parseIdentifier).orElse(null),
        table.findValue("trust_values").map(YamlValue::asBoolean).orElse(false),
        table.listItems("optional_columns").stream().map(TableParser::parseIdentifier).toList(),
        !copies.isEmpty(),
        entries.stream().map(entry -> parsePartition(entry, table, name, usedSources)).toList());
  }

  static String parseIdentifier(YamlValue value) {
    String name = value.asString();
    if (name.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_BYTE_COUNT) {
      throw value.createError(
          "a name must be at most %d bytes long".formatted(MAX_IDENTIFIER_BYTE_COUNT));
    }
    return name;
  }

  private TableConfig.Partition parsePartition(
      YamlValue entry, YamlValue table, String logicalName, Set<String> usedSources) {
    YamlValue source = entry.getValue("source");
    if (!sourceNames.contains(source.asString())) {
      throw source.createError("\"%s\" is not listed under sources".formatted(source.asString()));
    }
    Map<String, String> columns = new LinkedHashMap<>();
    for (YamlValue level : List.of(table, entry)) {
      level
          .findValue("columns")
          .map(YamlValue::asMap)
          .orElse(Map.of())
          .forEach((key, value) -> columns.put(parseIdentifier(key), parseExpression(value)));
    }
    return new TableConfig.Partition(
        ConfigLoader.addUnique(usedSources, source, source.asString()),
        findName(entry, table, "schema").orElse(null),
        findName(entry, table, "table").orElse(logicalName),
        Collections.unmodifiableMap(columns),
        entry.listItems("values").stream().map(YamlValue::asText).toList());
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
