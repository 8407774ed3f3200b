package io.crosswind.planner.sql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.FromEntry.*;
import io.crosswind.planner.sql.Query.*;
import io.crosswind.planner.sql.TokenStream.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses one FROM clause. It replaces USING with equalities and join aliases with their columns.
 */
final class FromParser {
  private static final Set<String> JOIN_KEYWORDS = Set.of("JOIN", "LEFT", "RIGHT", "FULL", "CROSS");
  private static final Set<String> SYSTEM_SCHEMAS = Set.of("pg_catalog", "information_schema");

  /** A join tree, as a block without targets, and its output columns. */
  private record Item(Select block, List<Map.Entry<String, Expression>> columns) {}

  private final TokenStream tokens;
  private final Scope scope;
  private final ExpressionParser parser;
  private final Catalog catalog;
  private final AliasGenerator aliases;
  private final Supplier<List<String>> lastOutputNames;
  private final JoinFlattener flattener;
  private final Set<String> namesWithUsingAlias = new HashSet<>();

  FromParser(
      TokenStream tokens,
      Scope scope,
      ExpressionParser parser,
      Catalog catalog,
      AliasGenerator aliases,
      Supplier<List<String>> lastOutputNames) {
    this.tokens = tokens;
    this.scope = scope;
    this.parser = parser;
    this.catalog = catalog;
    this.aliases = aliases;
    this.lastOutputNames = lastOutputNames;
    this.flattener = new JoinFlattener(aliases);
  }

  /** Returns a block that has only the entries and the conditions of inner joins. */
  Select parseFrom() {
    Select block = parseItem().block();
    while (tokens.accept(",")) {
      block = flattener.joinBlocks(block, JoinType.INNER, parseItem().block(), List.of());
    }
    return block;
  }

  /** Completes the block that this clause belongs to, once all its other clauses are parsed. */
  Select finishBlock(Select select) {
    return flattener.finishBlock(select);
  }

  private Item parseItem() {
    tokens.accept("LATERAL");
    boolean isOnly = tokens.accept("ONLY");
    if (parser.isAtSubquery()) {
      Query query = parser.parseSubquery();
      List<String> names = lastOutputNames.get();
      String alias = tokens.readName();
      return defineEntry(
          alias, new Derived(query), tokens.isAt("(") ? parseNameList(tokens) : names);
    }
    if (tokens.accept("(")) {
      return parseJoin();
    }
    int nameLength = tokens.peek(1).matches(".") ? 3 : 1;
    if (tokens.peek().kind() == Kind.KEYWORD || tokens.peek(nameLength).matches("(")) {
      return parseFunction();
    }
    return parseTable(isOnly);
  }

  private Item parseTable(boolean isOnly) {
    int start = tokens.getPosition();
    String firstName = tokens.readName();
    boolean isQualified = tokens.accept(".");
    TableName name =
        isQualified
            ? new TableName(firstName, tokens.readName())
            : new TableName("pg_catalog", firstName);
    String nameText = tokens.getTextSince(start);
    String alias = tokens.peek().kind() == Kind.NAME ? tokens.readName() : name.name();
    List<String> writtenNames = tokens.isAt("(") ? parseNameList(tokens) : List.of();
    Optional<FromEntry> commonTable =
        isQualified ? Optional.empty() : scope.findName(level -> level.commonTables, firstName);
    if (commonTable.isPresent()) {
      List<String> names = List.copyOf(commonTable.get().columnNames());
      FromEntry entry =
          FromEntry.of(aliases.createAlias(alias), commonTable.get().relation(), names);
      return bindEntry(alias, entry, writtenNames.isEmpty() ? names : writtenNames);
    }
    LogicalTable table = catalog.tables().get(name);
    if (table == null) {
      if (!SYSTEM_SCHEMAS.contains(name.schema())) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED, "relation " + nameText + " is not in the catalog");
      }
      return defineEntry(alias, new SystemTable(SqlText.quoteTableName(name)), writtenNames);
    }
    List<String> names = table.columns().stream().map(column -> column.name()).toList();
    FromEntry entry =
        FromEntry.of(aliases.createAlias(alias), new Table(name, isOnly, parseSample()), names);
    return bindEntry(alias, entry, writtenNames.isEmpty() ? names : writtenNames);
  }

  private @Nullable Expression parseSample() {
    if (!tokens.accept("TABLESAMPLE")) {
      return null;
    }
    String method = tokens.next().text();
    Expression percentage = parseRequiredOperand();
    return tokens.accept("REPEATABLE")
        ? new Template(
            List.of("TABLESAMPLE " + method + " (", ") REPEATABLE (", ")"),
            List.of(percentage, parseRequiredOperand()))
        : new Template(List.of("TABLESAMPLE " + method + " (", ")"), List.of(percentage));
  }

  private Expression parseRequiredOperand() {
    Expression operand = parser.parseOperand();
    if (operand == null) {
      throw tokens.createSyntaxError();
    }
    return operand;
  }

  private Item parseFunction() {
    boolean isRowsFrom = tokens.accept("ROWS");
    Expression call = parseRequiredOperand();
    if (isRowsFrom) {
      call = Template.format("ROWS ?", call);
    }
    if (tokens.accept("WITH", "ORDINALITY")) {
      call = Template.format("? WITH ORDINALITY", call);
    }
    String alias = tokens.readName();
    List<String> names = new ArrayList<>();
    List<String> types = new ArrayList<>();
    if (tokens.accept("(")) {
      do {
        names.add(tokens.readName());
        int start = tokens.getPosition();
        tokens.skipTo(Set.of(","));
        if (tokens.getPosition() > start) {
          types.add(tokens.getTextSince(start));
        }
      } while (tokens.accept(","));
      tokens.expect(")");
    }
    return defineEntry(alias, new FunctionScan(call, types), names);
  }

  private Item defineEntry(String writtenAlias, Relation relation, List<String> names) {
    return bindEntry(
        writtenAlias, FromEntry.of(aliases.createAlias(writtenAlias), relation, names), names);
  }

  private Item bindEntry(String writtenAlias, FromEntry entry, List<String> writtenNames) {
    if (writtenNames.size() > entry.columnNames().size()) {
      throw tokens.createSyntaxError();
    }
    scope.relations.put(
        writtenAlias,
        name -> {
          if (name.equals(JoinFlattener.WHOLE_ROW)) {
            return flattener.referenceWholeRow(entry);
          }
          int index = writtenNames.indexOf(name);
          if (index < 0 && entry.relation() instanceof Table) {
            throw new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "system column %s.%s is not supported".formatted(writtenAlias, name));
          }
          return new Column(entry.alias(), index < 0 ? name : entry.columnNames().get(index));
        });
    List<Map.Entry<String, Expression>> columns = new ArrayList<>();
    for (int i = 0; i < writtenNames.size(); i++) {
      columns.add(
          Map.entry(writtenNames.get(i), new Column(entry.alias(), entry.columnNames().get(i))));
    }
    return new Item(Select.of(List.of(), List.of(entry), List.of()), columns);
  }

  private Item parseJoin() {
    Item left = parseItem();
    String keyword = tokens.peek().text();
    if (!JOIN_KEYWORDS.contains(keyword)) {
      throw tokens.createSyntaxError();
    }
    tokens.next();
    tokens.accept("JOIN");
    Item right = parseItem();
    List<Expression> on = new ArrayList<>();
    List<Map.Entry<String, Expression>> columns = new ArrayList<>();
    List<String> usingNames = tokens.accept("USING") ? parseNameList(tokens) : List.of();
    for (String name : usingNames) {
      Expression leftColumn = findJoinColumn(left, name);
      Expression rightColumn = findJoinColumn(right, name);
      on.add(new Operator("=", leftColumn, rightColumn));
      // COALESCE resolves the common type as USING does, and its first argument is preserved.
      Expression merged =
          keyword.equals("RIGHT")
              ? Call.of("COALESCE", rightColumn, leftColumn)
              : Call.of("COALESCE", leftColumn, rightColumn);
      if (keyword.equals("FULL") && namesWithUsingAlias.contains(name)) {
        // PostgreSQL deparses the columns of both joins to the same unqualified name.
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "FULL JOIN USING (%s) over a join that has a USING alias is not supported"
                .formatted(name));
      }
      columns.add(Map.entry(name, merged));
      scope.mergedColumns.put(name, merged);
    }
    if (tokens.accept("AS")) {
      bindJoinAlias(tokens.readName(), List.copyOf(columns));
      namesWithUsingAlias.addAll(usingNames);
    } else if (tokens.accept("ON")) {
      on.addAll(
          Expressions.splitConjuncts(
              tokens.accept("TRUE") ? Constant.TRUE : parseRequiredOperand()));
    }
    tokens.expect(")");
    Expressions.concat(left.columns(), right.columns()).stream()
        .filter(column -> !usingNames.contains(column.getKey()))
        .forEach(columns::add);
    if (tokens.peek().kind() == Kind.NAME) {
      String alias = tokens.readName();
      List<String> names = tokens.isAt("(") ? parseNameList(tokens) : List.of();
      for (int i = 0; i < Math.min(names.size(), columns.size()); i++) {
        columns.set(i, Map.entry(names.get(i), columns.get(i).getValue()));
      }
      bindJoinAlias(alias, columns);
    }
    Select block =
        switch (keyword) {
          case "LEFT" -> flattener.joinBlocks(left.block(), JoinType.LEFT, right.block(), on);
          case "RIGHT" -> flattener.joinBlocks(right.block(), JoinType.LEFT, left.block(), on);
          case "FULL" -> flattener.joinBlocks(left.block(), JoinType.FULL, right.block(), on);
          default -> flattener.joinBlocks(left.block(), JoinType.INNER, right.block(), on);
        };
    return new Item(block, columns);
  }

  private Expression findJoinColumn(Item item, String name) {
    for (Map.Entry<String, Expression> column : item.columns()) {
      if (column.getKey().equals(name)) {
        return column.getValue();
      }
    }
    List<FromEntry> entries =
        item.block().from().stream().filter(entry -> entry.columnNames().isEmpty()).toList();
    if (entries.size() != 1) {
      throw tokens.createSyntaxError();
    }
    return new Column(entries.getFirst().alias(), name);
  }

  private void bindJoinAlias(String alias, List<Map.Entry<String, Expression>> columns) {
    scope.relations.put(
        alias,
        name ->
            columns.stream()
                .filter(column -> column.getKey().equals(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElseThrow(() ->
                    new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "whole-row reference to join alias %s is not supported".formatted(alias))));
  }

  static List<String> parseNameList(TokenStream tokens) {
    List<String> names = new ArrayList<>();
    tokens.expect("(");
    do {
      names.add(tokens.readName());
    } while (tokens.accept(","));
    tokens.expect(")");
    return names;
  }
}
