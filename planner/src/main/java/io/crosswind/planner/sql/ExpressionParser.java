package io.crosswind.planner.sql;

import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.TokenStream.Kind;
import io.crosswind.planner.sql.TokenStream.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses canonical expressions. Every operator is parenthesized, so there is no precedence: an
 * expression is a sequence of operands and words, which {@link ExpressionSequence} classifies.
 */
final class ExpressionParser {
  private static final Set<String> WORDS_BEFORE_LABEL = Set.of("NAME", "AS", "COLLATE", ".");
  private static final Set<String> TYPE_NAME_WORDS =
      Set.of(
          "varying",
          "precision",
          "with",
          "without",
          "time",
          "zone",
          "year",
          "month",
          "day",
          "hour",
          "minute",
          "second",
          "to");

  private static final Pattern TYPE_WITH_MODIFIER =
      Pattern.compile(
          "(character varying|character|numeric|timestamp|time)\\([-0-9,]+\\)([a-z ]*)");

  private final TokenStream tokens;
  private final Scope scope;
  private final Function<Scope, Query> queryParser;

  ExpressionParser(TokenStream tokens, Scope scope, Function<Scope, Query> queryParser) {
    this.tokens = tokens;
    this.scope = scope;
    this.queryParser = queryParser;
  }

  Expression parseExpression() {
    return parseUntil(Keywords.CLAUSE_TERMINATORS);
  }

  List<Expression> parseExpressionList() {
    List<Expression> expressions = new ArrayList<>();
    do {
      expressions.add(parseExpression());
    } while (tokens.accept(","));
    return expressions;
  }

  List<SortKey> parseSortKeys() {
    List<SortKey> keys = new ArrayList<>();
    do {
      Expression expression = parseExpression();
      StringBuilder direction = new StringBuilder();
      if (tokens.accept("DESC")) {
        direction.append(" DESC");
      } else if (tokens.accept("USING")) {
        direction.append(" USING ").append(tokens.next().text());
      }
      if (tokens.accept("NULLS")) {
        direction.append(" NULLS ").append(tokens.next().text());
      }
      keys.add(new SortKey(expression, direction.toString()));
    } while (tokens.accept(","));
    return keys;
  }

  Expression parseUntil(Set<String> terminators) {
    return parseSequence(terminators).toExpression();
  }

  private ExpressionSequence parseSequence(Set<String> terminators) {
    ExpressionSequence sequence = new ExpressionSequence();
    while (!tokens.isAtEndOfLevel()
        && !(terminators.contains(tokens.peek().text())
            && !isAtCall()
            && !tokens.peek(-1).matches("COLLATION"))) {
      Token first = tokens.peek();
      if (first.matches("OPERATOR") && isAtCall()) {
        // OPERATOR(schema.symbol) is six tokens, and stays text.
        for (int index = 0; index < 6; index++) {
          sequence.addWord(tokens.next());
        }
        continue;
      }
      Expression operand = parseOperand();
      if (operand == null) {
        sequence.addWord(tokens.next());
      } else {
        sequence.addOperand(operand, first);
      }
    }
    if (sequence.isEmpty()) {
      throw tokens.createSyntaxError();
    }
    return sequence;
  }

  private boolean isAtCall() {
    Kind kind = tokens.peek().kind();
    return (kind == Kind.NAME || kind == Kind.KEYWORD)
        && tokens.peek(1).matches("(")
        && !tokens.peek(1).hasLeadingSpace();
  }

  /** Returns whether the next token opens a parenthesized query. */
  boolean isAtSubquery() {
    if (!tokens.isAt("(")) {
      return false;
    }
    return Keywords.QUERY_STARTS.contains(tokens.peek(1).text())
        || (tokens.peek(1).matches("(")
            && Keywords.SET_OPERATORS.contains(tokens.peekAfterGroup(1).text()));
  }

  Query parseSubquery() {
    int start = tokens.getPosition();
    tokens.expect("(");
    Query query = queryParser.apply(scope);
    tokens.expect(")");
    return scope.outputSubqueries == null
        ? query
        : scope.outputSubqueries.computeIfAbsent(tokens.getTextSince(start), _ -> query);
  }

  /** Returns null, and consumes nothing, if the next token is a word and not an operand. */
  @Nullable Expression parseOperand() {
    Expression operand = parsePrimary();
    while (operand != null) {
      if (tokens.accept("::")) {
        operand = new Cast(operand, parseTypeName());
      } else if (tokens.isAt("[")) {
        operand = parseSubscripts(operand);
      } else if (tokens.accept(".")) {
        operand = new Template(List.of("(", ")." + tokens.next().text()), List.of(operand));
      } else {
        break;
      }
    }
    return operand;
  }

  private Expression parseSubscripts(Expression array) {
    List<String> texts = new ArrayList<>(List.of("("));
    List<Expression> operands = new ArrayList<>(List.of(array));
    while (tokens.accept("[")) {
      texts.add(operands.size() == 1 ? ")[" : "][");
      operands.add(parseUntil(Set.of()));
      tokens.expect("]");
    }
    texts.add("]");
    return new Template(texts, operands);
  }

  private @Nullable Expression parsePrimary() {
    Token token = tokens.peek();
    return switch (token.kind()) {
      case NUMBER -> {
        String text = tokens.next().text();
        yield new Constant(text, text.contains(".") ? "numeric" : "integer");
      }
      case STRING -> {
        String text = tokens.next().value();
        yield createLiteral(text, tokens.accept("::") ? parseTypeName() : "unknown");
      }
      case PARAMETER -> new Parameter(parseParameterNumber());
      case NAME -> parseName();
      case KEYWORD -> parseKeyword();
      case PUNCTUATION -> token.matches("(") ? parseParenthesized() : null;
      case OPERATOR, END -> null;
    };
  }

  /** PostgreSQL prints a literal before its type modifier has truncated or rounded it. */
  private static Expression createLiteral(String text, String type) {
    Matcher modifier = TYPE_WITH_MODIFIER.matcher(type);
    if (!modifier.matches()) {
      return new Constant(text, type);
    }
    String baseType = modifier.group(1) + modifier.group(2);
    return new Cast(new Constant(text, baseType.equals("character") ? "bpchar" : baseType), type);
  }

  private int parseParameterNumber() {
    String text = tokens.peek().text();
    if (text.length() < 2 || text.length() > 6) {
      throw tokens.createSyntaxError();
    }
    return Integer.parseInt(tokens.next().text().substring(1));
  }

  private @Nullable Expression parseName() {
    Token previous = tokens.peek(-1);
    if (WORDS_BEFORE_LABEL.contains(previous.text())) {
      return null;
    }
    if (isAtCall()) {
      return parseCall(tokens.next().text());
    }
    if (tokens.peek(1).matches(".")) {
      Token qualifier = tokens.next();
      tokens.next();
      return isAtCall()
          ? parseCall(qualifier.text() + "." + tokens.next().text())
          : parseColumn(qualifier.value());
    }
    if (tokens.isAt("true") || tokens.isAt("false")) {
      return new Constant(tokens.next().text(), "boolean");
    }
    if (tokens.peek(1).matches("=>") || tokens.peek(-2).matches("EXTRACT")) {
      return null;
    }
    Expression merged =
        scope.findName(level -> level.mergedColumns, tokens.peek().value()).orElse(null);
    if (merged != null) {
      tokens.next();
    }
    return merged;
  }

  private Expression parseColumn(String alias) {
    if (tokens.accept("*")) {
      if (tokens.accept("::")) {
        parseTypeName(); // The row's own type, which only prevents the expansion of the star.
      }
      return scope.resolveColumn(alias, JoinFlattener.WHOLE_ROW);
    }
    return scope.resolveColumn(alias, tokens.readName());
  }

  private @Nullable Expression parseKeyword() {
    if (tokens.accept("NULL", "::")) {
      return new Constant(null, parseTypeName());
    }
    if (tokens.accept("CASE")) {
      Expression body = parseUntil(Set.of());
      tokens.expect("END");
      return Template.format("CASE ? END", body);
    }
    if (tokens.isAt("ARRAY") && tokens.peek(1).matches("[")) {
      tokens.expect("ARRAY", "[");
      List<Expression> elements = tokens.isAt("]") ? List.of() : parseExpressionList();
      tokens.expect("]");
      return new ArrayConstructor(elements);
    }
    if (tokens.accept("ARRAY")) {
      return new Sublink(SublinkKind.ARRAY, "", List.of(), parseSubquery());
    }
    if (tokens.accept("EXISTS")) {
      return new Sublink(SublinkKind.EXISTS, "", List.of(), parseSubquery());
    }
    if (isAtCall()) {
      return parseCall(tokens.next().text());
    }
    return switch (tokens.peek().text()) {
      case "CURRENT_DATE",
          "CURRENT_TIME",
          "CURRENT_TIMESTAMP",
          "LOCALTIME",
          "LOCALTIMESTAMP",
          "CURRENT_USER",
          "CURRENT_ROLE",
          "SESSION_USER",
          "USER",
          "CURRENT_CATALOG",
          "CURRENT_SCHEMA" ->
          Template.ofText(tokens.next().text());
      default -> null;
    };
  }

  private Expression parseParenthesized() {
    if (isAtSubquery()) {
      return new Sublink(SublinkKind.SCALAR, "", List.of(), parseSubquery());
    }
    tokens.expect("(");
    if (tokens.accept(")")) {
      return Template.ofText("()");
    }
    Expression expression = parseSequence(Set.of()).toParenthesizedExpression();
    tokens.expect(")");
    return expression;
  }

  private Expression parseCall(String name) {
    tokens.expect("(");
    boolean isDistinct = tokens.accept("DISTINCT");
    List<Expression> arguments = new ArrayList<>();
    if (!tokens.isAt(")")) {
      do {
        arguments.add(parseUntil(Keywords.ARGUMENT_TERMINATORS));
      } while (tokens.accept(","));
    }
    boolean isWithinGroup = tokens.accept(")", "WITHIN", "GROUP", "(");
    List<SortKey> orderBy = tokens.accept("ORDER", "BY") ? parseSortKeys() : List.of();
    tokens.expect(")");
    Expression filter = null;
    if (tokens.accept("FILTER", "(", "WHERE")) {
      filter = parseExpression();
      tokens.expect(")");
    }
    Window window = null;
    if (tokens.accept("OVER")) {
      window = tokens.isAt("(") ? parseWindow() : resolveWindow();
    }
    return new Call(name, arguments, isDistinct, orderBy, isWithinGroup, filter, window);
  }

  private Window resolveWindow() {
    Window window = scope.windows.get(tokens.readName());
    if (window == null) {
      throw tokens.createSyntaxError();
    }
    return window;
  }

  Window parseWindow() {
    tokens.expect("(");
    Window base =
        tokens.peek().kind() == Kind.NAME
            ? resolveWindow()
            : new Window(List.of(), List.of(), null);
    List<Expression> partitionBy =
        tokens.accept("PARTITION", "BY") ? parseExpressionList() : base.partitionBy();
    List<SortKey> orderBy = tokens.accept("ORDER", "BY") ? parseSortKeys() : base.orderBy();
    Expression frame = tokens.isAt(")") ? null : parseUntil(Set.of());
    tokens.expect(")");
    return new Window(partitionBy, orderBy, frame);
  }

  String parseTypeName() {
    int start = tokens.getPosition();
    tokens.readName();
    if (tokens.accept(".")) {
      tokens.readName();
    }
    while (true) {
      if (tokens.isAt("(") && !tokens.peek().hasLeadingSpace()) {
        tokens.next();
        tokens.skipTo(Set.of());
        tokens.expect(")");
      } else if (TYPE_NAME_WORDS.contains(tokens.peek().text())) {
        tokens.next();
      } else if (!tokens.accept("[", "]")) {
        return tokens.getTextSince(start);
      }
    }
  }
}
