package io.crosswind.planner.sql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.FromEntry.*;
import io.crosswind.planner.sql.Query.*;
import io.crosswind.planner.sql.TokenStream.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the clauses of a canonical SELECT and resolves its names. A block gets a {@link Grouping}
 * for GROUP BY, HAVING or an aggregate in WINDOW; the binder adds it for other aggregates.
 */
public final class SqlParser {
  private final TokenStream tokens;
  private final Catalog catalog;
  private final AliasGenerator aliases;
  private final Predicate<Expression> isAggregate;

  /** The output column names of the query that was parsed last. */
  private List<String> outputNames = List.of();

  private SqlParser(
      String sql, Catalog catalog, AliasGenerator aliases, Predicate<Expression> isAggregate) {
    this.isAggregate = isAggregate;
    this.tokens = new TokenStream(sql);
    this.catalog = catalog;
    this.aliases = aliases;
  }

  /**
   * Parses one canonical statement.
   *
   * @throws QueryException with SQLSTATE 0A000 for syntax that it does not support
   */
  public static Query parseQuery(
      String sql, Catalog catalog, AliasGenerator aliases, Predicate<Expression> isAggregate) {
    SqlParser parser = new SqlParser(sql, catalog, aliases, isAggregate);
    Query query = parser.parseQuery(null);
    parser.tokens.accept(";");
    if (parser.tokens.peek().kind() != Kind.END) {
      throw parser.tokens.createSyntaxError();
    }
    return query;
  }

  private Query parseQuery(@Nullable Scope parent) {
    if (!tokens.accept("WITH")) {
      return parseQueryBody(parent);
    }
    Scope scope = new Scope(parent);
    boolean isRecursive = tokens.accept("RECURSIVE");
    List<CommonTable> tables = new ArrayList<>();
    do {
      tables.add(parseCommonTable(scope, isRecursive));
    } while (tokens.accept(","));
    return new With(isRecursive, tables, parseQueryBody(scope));
  }

  private CommonTable parseCommonTable(Scope scope, boolean isRecursive) {
    String writtenName = tokens.readName();
    String name = aliases.createAlias(writtenName);
    List<String> declaredNames = tokens.isAt("(") ? FromParser.parseNameList(tokens) : List.of();
    tokens.expect("AS");
    boolean isMaterialized = !tokens.accept("NOT", "MATERIALIZED") && tokens.accept("MATERIALIZED");
    tokens.expect("(");
    // A recursive reference follows the first branch, which names the columns.
    FromEntry definition = FromEntry.of(name, new CommonTableReference(name), new ArrayList<>());
    Scope bodyScope = new Scope(scope);
    if (isRecursive) {
      bodyScope.commonTables.put(writtenName, definition);
      definition.columnNames().addAll(declaredNames);
    }
    Query query = parseQuery(bodyScope);
    tokens.expect(")");
    List<String> columnNames = new ArrayList<>(declaredNames);
    columnNames.addAll(
        outputNames.subList(
            Math.min(declaredNames.size(), outputNames.size()), outputNames.size()));
    List<String> visibleNames = new ArrayList<>(columnNames);
    Expression searchClauses = parseSearchClauses(visibleNames);
    scope.commonTables.put(
        writtenName, definition.withRelation(definition.relation(), visibleNames));
    return new CommonTable(name, columnNames, isMaterialized, query, searchClauses);
  }

  /** Parses SEARCH and CYCLE, and appends the columns that they define to {@code columnNames}. */
  private @Nullable Expression parseSearchClauses(List<String> columnNames) {
    int start = tokens.getPosition();
    StringBuilder text = new StringBuilder();
    while (tokens.isAt("SEARCH") || tokens.isAt("CYCLE")) {
      boolean isCycle = tokens.isAt("CYCLE");
      tokens.skipTo(Set.of("SET"));
      tokens.expect("SET");
      columnNames.add(tokens.readName());
      if (isCycle) {
        // TO and DEFAULT accept a typed literal, but not the cast that PostgreSQL prints.
        while (tokens.accept("TO") || tokens.accept("DEFAULT")) {
          text.append(tokens.getTextSince(start)).append(' ');
          text.append(formatTypedLiteral(createExpressionParser(new Scope(null)).parseOperand()));
          start = tokens.getPosition();
        }
        tokens.expect("USING");
        columnNames.add(tokens.readName());
      }
    }
    text.append(tokens.getTextSince(start));
    return text.isEmpty() ? null : Template.ofText(text.toString());
  }

  private String formatTypedLiteral(@Nullable Expression literal) {
    return switch (literal) {
      case Constant(String text, var type) when text != null ->
          type + " " + SqlText.quoteLiteral(text) + " ";
      case Constant _ -> "NULL ";
      case Cast(Constant constant, var type) ->
          formatTypedLiteral(new Constant(constant.text(), type));
      case Cast(Cast inner, var _) -> formatTypedLiteral(inner);
      case null, default -> throw tokens.createSyntaxError();
    };
  }

  private Query parseQueryBody(@Nullable Scope parent) {
    Query query = parseBranch(parent, true);
    List<String> names = outputNames;
    while (Keywords.SET_OPERATORS.contains(tokens.peek().text())) {
      String operator = tokens.next().text() + (tokens.accept("ALL") ? " ALL" : "");
      Query branch = parseBranch(parent, false);
      query =
          query instanceof SetOperation(var previous, var branches) && previous.equals(operator)
              ? new SetOperation(operator, Expressions.concat(branches, List.of(branch)))
              : new SetOperation(operator, List.of(query, branch));
    }
    if (Keywords.CLAUSES.contains(tokens.peek().text())) {
      query = parseOuterOrder(query, parent);
    }
    outputNames = names;
    return query;
  }

  /** Wraps a set operation or VALUES in a block that has its ORDER BY and LIMIT. */
  private Select parseOuterOrder(Query query, @Nullable Scope parent) {
    FromEntry entry =
        FromEntry.of(aliases.createAlias("sorted"), new Derived(query), listValuesNames(query));
    Scope scope = new Scope(parent);
    scope.relations.put("*VALUES*", name -> new Column(entry.alias(), name));
    List<Expression> columns = entry.listColumns();
    Select select = parseOrderAndLimit(Select.of(columns, List.of(entry), List.of()), scope);
    if (query instanceof Values) {
      return select;
    }
    Map<Expression, Expression> columnsByPosition = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      columnsByPosition.put(Constant.ofInteger(i + 1), columns.get(i));
    }
    return select.withOrder(
        Trees.mapSortKeys(select.orderBy(), key -> columnsByPosition.getOrDefault(key, key)),
        select.limit());
  }

  private static List<String> listValuesNames(Query query) {
    return IntStream.rangeClosed(1, query.getColumnCount()).mapToObj(i -> "column" + i).toList();
  }

  /** An ORDER BY or LIMIT after a later branch belongs to the set operation. */
  private Query parseBranch(@Nullable Scope parent, boolean isFirst) {
    if (tokens.accept("(")) {
      Query query = parseQuery(parent);
      tokens.expect(")");
      return query;
    }
    Scope scope = new Scope(parent);
    if (!tokens.accept("VALUES")) {
      return parseSelect(scope, isFirst);
    }
    ExpressionParser parser = createExpressionParser(scope);
    List<List<Expression>> rows = new ArrayList<>();
    do {
      tokens.expect("(");
      rows.add(parser.parseExpressionList());
      tokens.expect(")");
    } while (tokens.accept(","));
    Values values = new Values(rows);
    outputNames = listValuesNames(values);
    return values;
  }

  private ExpressionParser createExpressionParser(Scope scope) {
    return new ExpressionParser(tokens, scope, this::parseQuery);
  }

  /** Parses FROM and WINDOW before the targets, which refer to them. */
  private Select parseSelect(Scope scope, boolean ownsOrder) {
    tokens.expect("SELECT");
    ExpressionParser parser = createExpressionParser(scope);
    int targetsStart = tokens.getPosition();
    skipTargets();
    int targetsEnd = tokens.getPosition();
    FromParser fromParser =
        new FromParser(tokens, scope, parser, catalog, aliases, () -> outputNames);
    Select select =
        tokens.accept("FROM") ? fromParser.parseFrom() : Select.of(List.of(), List.of(), List.of());
    if (tokens.accept("WHERE")) {
      select =
          select.withWhere(
              Expressions.concat(
                  select.where(), Expressions.splitConjuncts(parser.parseExpression())));
    }
    scope.outputSubqueries = new HashMap<>();
    select = select.withGrouping(parseGrouping(parser));
    if (tokens.accept("WINDOW")) {
      do {
        String name = tokens.readName();
        tokens.expect("AS");
        scope.windows.put(name, parser.parseWindow());
      } while (tokens.accept(","));
      // An unused window is dropped, but its aggregate still makes the block return one row.
      if (select.grouping() == null && hasAggregateInWindow(scope, select)) {
        select = select.withGrouping(Grouping.of(List.of()));
      }
    }
    select = ownsOrder ? parseOrderAndLimit(select, scope) : select;
    int end = tokens.getPosition();
    tokens.setPosition(targetsStart);
    select = parseTargets(select, parser);
    if (tokens.getPosition() != targetsEnd) {
      throw tokens.createSyntaxError();
    }
    tokens.setPosition(end);
    return fromParser.finishBlock(select);
  }

  private boolean hasAggregateInWindow(Scope scope, Select select) {
    Set<String> ownAliases = new HashSet<>();
    Expressions.listEntries(select).forEach(entry -> ownAliases.add(entry.alias()));
    Predicate<Expression> isOwnAggregate =
        isAggregate.and(node -> {
          Set<String> used = Expressions.findFreeAliases(node);
          return used.isEmpty() || !Collections.disjoint(used, ownAliases);
        });
    return scope.windows.values().stream()
        .anyMatch(window ->
            Expressions.containsShallow(Call.of("rank").withWindow(window), isOwnAggregate));
  }

  private void skipTargets() {
    tokens.skipTo(Keywords.CLAUSES);
    while ((tokens.isAt("GROUP") && tokens.peek(-1).matches("WITHIN"))
        || (tokens.isAt("FOR") && tokens.peek(-1).matches("COLLATION"))) {
      tokens.next();
      tokens.skipTo(Keywords.CLAUSES);
    }
  }

  private Select parseTargets(Select select, ExpressionParser parser) {
    List<Expression> distinctOn = null;
    if (tokens.accept("DISTINCT", "ON", "(")) {
      distinctOn = parser.parseExpressionList();
      tokens.expect(")");
    } else if (tokens.accept("DISTINCT")) {
      distinctOn = List.of();
    }
    List<Expression> targets = new ArrayList<>();
    List<String> names = new ArrayList<>();
    if (!tokens.isAtEndOfLevel() && !Keywords.CLAUSES.contains(tokens.peek().text())) {
      do {
        targets.add(parser.parseExpression());
        names.add(tokens.accept("AS") ? tokens.readName() : tokens.peek(-1).value());
      } while (tokens.accept(","));
    }
    Set<String> seenNames = new HashSet<>();
    outputNames =
        names.stream()
            .map(name -> seenNames.add(name) ? name : aliases.createAlias("?column?_"))
            .toList();
    return select.withTargets(targets).withDistinctOn(distinctOn);
  }

  private @Nullable Grouping parseGrouping(ExpressionParser parser) {
    List<Expression> keys = List.of();
    boolean isDistinct = false;
    if (tokens.accept("GROUP", "BY")) {
      isDistinct = tokens.accept("DISTINCT");
      keys = parser.parseExpressionList();
    }
    boolean hasHaving = tokens.accept("HAVING");
    if (keys.isEmpty() && !hasHaving) {
      return null;
    }
    return new Grouping(
        keys,
        keys.stream().anyMatch(SqlParser::isGroupingSet),
        isDistinct,
        hasHaving ? Expressions.splitConjuncts(parser.parseExpression()) : List.of());
  }

  private static boolean isGroupingSet(Expression key) {
    return switch (key) {
      case Call call -> call.name().equals("ROLLUP") || call.name().equals("CUBE");
      case Template(var texts, var _) ->
          texts.getFirst().equals("()") || texts.getFirst().startsWith("GROUPING SETS");
      default -> false;
    };
  }

  private Select parseOrderAndLimit(Select select, Scope scope) {
    ExpressionParser parser = createExpressionParser(scope);
    List<SortKey> orderBy = tokens.accept("ORDER", "BY") ? parser.parseSortKeys() : List.of();
    Expression offset = tokens.accept("OFFSET") ? parser.parseExpression() : null;
    Expression count = null;
    boolean hasTies = tokens.accept("FETCH", "FIRST");
    if (hasTies) {
      count = parser.parseExpression();
      tokens.expect("ROWS", "WITH", "TIES");
    } else if (!tokens.accept("LIMIT", "ALL") && tokens.accept("LIMIT")) {
      count = parser.parseExpression();
    }
    if (tokens.isAt("FOR")) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED, "row locking (FOR UPDATE, FOR SHARE) is not supported");
    }
    return select.withOrder(
        orderBy, count == null && offset == null ? null : new Limit(count, offset, hasTies));
  }
}
