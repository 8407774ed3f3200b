package io.crosswind.server.sql.parser;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.parameter.ParameterValues;
import io.crosswind.server.sql.parser.CopyOptions.Format;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Parses {@code COPY}. {@code TO STDOUT} takes an option list or the older keyword options. */
public final class CopyParser {
  private static final Set<String> OPTIONS_WITH_VALUE =
      Set.of("format", "delimiter", "null", "quote", "escape", "encoding");
  private static final Map<Format, Set<String>> OPTIONS_BY_FORMAT =
      Map.of(
          Format.BINARY, Set.of("format", "encoding"),
          Format.TEXT, Set.of("format", "encoding", "header", "delimiter", "null"),
          Format.CSV,
              Set.of(
                  "format",
                  "encoding",
                  "header",
                  "delimiter",
                  "null",
                  "quote",
                  "escape",
                  "force_quote"));

  private final SqlFragment text;
  private final TokenCursor tokens;
  private final Map<String, String> options = new HashMap<>();
  private Set<String> forceQuoteColumns = Set.of();

  CopyParser(SqlFragment text, TokenCursor tokens) {
    this.text = text;
    this.tokens = tokens;
  }

  /** Parses the tokens after COPY. */
  Statement parseCopy() {
    SqlFragment query;
    String tableName = null;
    List<String> columns = List.of();
    if (tokens.isAt("(")) {
      query = tokens.readParenthesized();
    } else {
      List<String> table = tokens.readIdentifiers(".");
      columns = tokens.isAt("(") ? readColumnList() : List.of();
      if (tokens.acceptTokens("from")) {
        return new WriteParser(text, tokens, "copy").parseCopyFrom(table, columns.size());
      }
      tableName = joinQuoted(table, ".");
      query = formatSelect(tableName, columns);
    }
    tokens.expectTokens("to");
    if (!tokens.acceptTokens("stdout")) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "COPY writes only to STDOUT; use \\copy in psql to write a file on the client");
    }
    tokens.acceptTokens("with");
    if (tokens.acceptTokens("(")) {
      do {
        parseListedOption();
      } while (tokens.acceptTokens(","));
      tokens.expectTokens(")");
      tokens.expectEnd();
    }
    while (!tokens.isAtEnd()) {
      parseKeywordOption();
    }
    return new Statement.Copy(query, tableName, columns, createOptions());
  }

  /**
   * Returns the query of {@code copy}, given the analysis of {@code copy.query()}. COPY of a table
   * omits its inheritance children and, without a column list, its generated columns.
   *
   * @param getGeneratedColumns maps the name of a temporary table to its generated columns
   */
  public static SqlFragment resolveQuery(
      Statement.Copy copy,
      AnalyzedQuery query,
      Function<String, ? extends Collection<String>> getGeneratedColumns) {
    if (copy.table() == null) {
      return copy.query();
    }
    Set<String> generatedNames = new HashSet<>();
    query
        .temporaryTables()
        .forEach(table -> generatedNames.addAll(getGeneratedColumns.apply(table.name())));
    query.relations().stream()
        .flatMap(relation -> Stream.ofNullable(query.catalog().tables().get(relation.name())))
        .flatMap(table -> table.columns().stream())
        .filter(Column::isGenerated)
        .forEach(column -> generatedNames.add(column.name()));
    List<String> columns =
        copy.columns().isEmpty() && !generatedNames.isEmpty()
            ? query.columns().stream()
                .map(ResultColumn::name)
                .filter(name -> !generatedNames.contains(name))
                .toList()
            : copy.columns();
    return formatSelect((query.readsInheritanceParent() ? "ONLY " : "") + copy.table(), columns);
  }

  private static SqlFragment formatSelect(String table, List<String> columns) {
    return new SqlFragment(
        "SELECT %s FROM %s".formatted(columns.isEmpty() ? "*" : joinQuoted(columns, ", "), table),
        0);
  }

  private List<String> readColumnList() {
    tokens.expectTokens("(");
    List<String> columns = tokens.readIdentifiers(",");
    tokens.expectTokens(")");
    return columns;
  }

  static String joinQuoted(List<String> identifiers, String separator) {
    return identifiers.stream()
        .map(SqlText::quoteIdentifier)
        .collect(Collectors.joining(separator));
  }

  private void parseListedOption() {
    String name = tokens.readIdentifier();
    if (name.equals("header")) {
      addOption(name, Boolean.toString(tokens.readBooleanOption()));
    } else if (name.equals("force_quote")) {
      addForceQuote(this::readColumnList);
    } else if (OPTIONS_WITH_VALUE.contains(name)) {
      addOption(name, tokens.readValue());
    } else {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "option \"%s\" not recognized for COPY TO".formatted(name));
    }
  }

  private void parseKeywordOption() {
    if (tokens.isAt("csv") || tokens.isAt("binary")) {
      addOption("format", tokens.readIdentifier());
    } else if (tokens.acceptTokens("header")) {
      addOption("header", "true");
    } else if (tokens.acceptTokens("force", "quote")) {
      addForceQuote(() -> tokens.readIdentifiers(","));
    } else {
      String name =
          tokens.readToken(token -> OPTIONS_WITH_VALUE.stream().anyMatch(token::matches)).value();
      tokens.acceptTokens("as");
      addOption(name, tokens.readValue());
    }
  }

  private void addForceQuote(Supplier<List<String>> columnReader) {
    addOption("force_quote", "");
    forceQuoteColumns = tokens.acceptTokens("*") ? Set.of("*") : Set.copyOf(columnReader.get());
  }

  private void addOption(String name, String value) {
    if (options.put(name, value) != null) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "COPY option \"%s\" is given twice".formatted(name));
    }
  }

  private CopyOptions createOptions() {
    String formatName = options.getOrDefault("format", "text");
    Format format =
        switch (formatName) {
          case "text" -> Format.TEXT;
          case "csv" -> Format.CSV;
          case "binary" -> Format.BINARY;
          default -> throw createValueError("format \"%s\" not recognized".formatted(formatName));
        };
    for (String name : options.keySet()) {
      if (!Objects.requireNonNull(OPTIONS_BY_FORMAT.get(format)).contains(name)) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "COPY option \"%s\" is not available with format %s".formatted(name, formatName));
      }
    }
    ParameterValues.normalizeEncoding(options.getOrDefault("encoding", "UTF8"));
    boolean isCsv = format == Format.CSV;
    byte delimiter = getCharacter("delimiter", isCsv ? ',' : '\t');
    byte quote = getCharacter("quote", '"');
    String nullText = options.getOrDefault("null", isCsv ? "" : "\\N");
    String reservedCharacters =
        isCsv ? "\r\n" + (char) quote : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789";
    if (reservedCharacters.indexOf(delimiter) >= 0) {
      throw createValueError("delimiter cannot be \"%c\"".formatted(delimiter));
    }
    if (nullText
        .chars()
        .anyMatch(character ->
            character == delimiter
                || character == '\r'
                || character == '\n'
                || (isCsv && character == quote))) {
      throw createValueError("null text cannot contain the delimiter, the quote or a line break");
    }
    return new CopyOptions(
        format,
        Boolean.parseBoolean(options.get("header")),
        delimiter,
        nullText,
        quote,
        getCharacter("escape", (char) quote),
        forceQuoteColumns);
  }

  private byte getCharacter(String name, char defaultValue) {
    byte[] value =
        options.getOrDefault(name, String.valueOf(defaultValue)).getBytes(StandardCharsets.UTF_8);
    if (value.length != 1) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY %s must be a single one-byte character".formatted(name));
    }
    return value[0];
  }

  private static QueryException createValueError(String problem) {
    return new QueryException(SqlState.INVALID_PARAMETER_VALUE, "COPY " + problem);
  }
}
