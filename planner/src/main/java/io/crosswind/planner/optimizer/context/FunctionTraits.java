package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.schema.SemanticResolver;
import io.crosswind.planner.schema.SemanticResolver.FunctionProperties;
import io.crosswind.planner.schema.SemanticResolver.Volatility;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Cast;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.Not;
import io.crosswind.planner.sql.Expression.Operator;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expression.Template;
import io.crosswind.planner.sql.Expression.Window;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Classifies expressions by the functions and operators in them. */
public final class FunctionTraits {
  public static final Set<String> COMPARISONS = Set.of("=", "<", "<=", ">", ">=", "<>");

  private static final FunctionProperties SPECIAL_SYNTAX =
      new FunctionProperties(Volatility.IMMUTABLE, false, false, false);
  private static final FunctionProperties UNRESOLVED =
      new FunctionProperties(Volatility.VOLATILE, false, false, true);

  /** Functions that return NULL for any NULL argument and that rarely raise an error. */
  private static final Set<String> STRICT_FUNCTIONS =
      Set.of(
          "lower",
          "upper",
          "btrim",
          "ltrim",
          "rtrim",
          "TRIM",
          "substr",
          "SUBSTRING",
          "substring",
          "\"substring\"",
          "\"left\"",
          "\"right\"",
          "length",
          "md5",
          "replace",
          "split_part",
          "lpad",
          "rpad",
          "date_trunc",
          "date_part",
          "EXTRACT",
          "date",
          "to_char",
          "abs",
          "round",
          "floor",
          "ceil",
          "trunc");

  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of("COALESCE", "NULLIF", "GREATEST", "LEAST", "concat");
  private static final Set<String> STRICT_OPERATORS =
      Set.of(
          "=", "<", "<=", ">", ">=", "<>", "+", "-", "*", "/", "%", "~~", "~~*", "!~~", "~", "->",
          "->>");
  private static final Set<String> TOTAL_OPERATORS =
      Set.of(
          "=", "<", "<=", ">", ">=", "<>", "+", "-", "*", "||", "~~", "~~*", "!~~", "!~~*", "->",
          "->>");

  private final SemanticResolver resolver;
  private final Map<String, FunctionProperties> propertiesByName = new HashMap<>();

  FunctionTraits(SemanticResolver resolver) {
    this.resolver = resolver;
  }

  static boolean isSpecialSyntax(Call call) {
    return Character.isUpperCase(call.name().charAt(0));
  }

  FunctionProperties getProperties(Call call) {
    return isSpecialSyntax(call)
        ? SPECIAL_SYNTAX
        : propertiesByName.computeIfAbsent(
            call.name(), name -> resolver.findFunction(name.replace("\"", "")).orElse(UNRESOLVED));
  }

  public boolean isAggregate(Expression node) {
    return node instanceof Call call && call.window() == null && getProperties(call).isAggregate();
  }

  private boolean isVolatileCall(Expression node) {
    return node instanceof Call call && getProperties(call).volatility() == Volatility.VOLATILE;
  }

  public boolean isVolatile(Expression expression) {
    return Expressions.contains(expression, this::isVolatileCall);
  }

  public boolean isVolatile(Query query) {
    return Expressions.contains(query, this::isVolatileCall);
  }

  boolean returnsSet(Expression expression) {
    return Expressions.containsShallow(
        expression, node -> node instanceof Call call && getProperties(call).returnsSet());
  }

  public boolean hasSetReturningOutput(Select select) {
    return Expressions.listOutputExpressions(select).stream().anyMatch(this::returnsSet);
  }

  public static Set<Call> listWindowCalls(Select select) {
    Set<Call> calls = new LinkedHashSet<>();
    for (Expression output : Expressions.listOutputExpressions(select)) {
      Expressions.visitShallow(
          output,
          node -> {
            if (node instanceof Call call && call.window() != null) {
              calls.add(call);
            }
          });
    }
    return calls;
  }

  public static List<Window> listWindows(Select select) {
    return listWindowCalls(select).stream()
        .map(call -> Objects.requireNonNull(call.window()))
        .toList();
  }

  /** Returns whether each row of the join yields exactly one row, before ORDER BY and LIMIT. */
  public boolean isRowPreserving(Select select) {
    return select.grouping() == null
        && select.distinctOn() == null
        && listWindows(select).isEmpty()
        && !hasSetReturningOutput(select);
  }

  /** Returns whether {@code expression} is NULL when all columns of {@code aliases} are. */
  public static boolean isStrict(Expression expression, Set<String> aliases) {
    return switch (expression) {
      case Column column -> aliases.contains(column.relation());
      case Cast cast -> isStrict(cast.operand(), aliases);
      case Not not -> isStrict(not.operand(), aliases);
      case Operator(var symbol, var left, var right) ->
          (STRICT_OPERATORS.contains(symbol)
                  || (symbol.equals("||") && isTextConcatenation(left, right)))
              && (isStrict(left, aliases) || isStrict(right, aliases));
      case Call call ->
          STRICT_FUNCTIONS.contains(call.name())
              && call.arguments().stream()
                  .flatMap(argument ->
                      argument instanceof Template words && isKeywordArgument(words)
                          ? words.operands().stream()
                          : Stream.of(argument))
                  .anyMatch(argument -> isStrict(argument, aliases));
      default -> false;
    };
  }

  /** Array concatenation is not strict, and a scalar text operand could be an array's element. */
  private static boolean isTextConcatenation(Expression left, Expression right) {
    return Stream.of(left, right)
        .allMatch(operand ->
            (operand instanceof Constant constant && constant.type().equals("text"))
                || (operand instanceof Cast cast && cast.type().equals("text")));
  }

  /** Returns whether it is an argument list such as {@code year FROM x}. */
  private static boolean isKeywordArgument(Template template) {
    String firstText = template.texts().getFirst();
    return !firstText.startsWith("(") && !firstText.startsWith("CASE");
  }

  /**
   * Returns whether {@code expression} may be evaluated on rows that a later join removes. Division
   * and parsing may not, because queries commonly rely on a join to remove their invalid operands.
   */
  public static boolean isSafeToEvaluateEarly(Expression expression, TypeResolver types) {
    return !Expressions.contains(expression, node -> mayFail(node, types));
  }

  /** Returns whether {@code node} itself, not counting its operands, commonly raises errors. */
  public static boolean mayFail(Expression node, TypeResolver types) {
    return switch (node) {
      case Operator(var symbol, var _, var right) ->
          !TOTAL_OPERATORS.contains(symbol)
              && !((symbol.equals("/") || symbol.equals("%")) && isNonZeroConstant(right));
      case Cast(var operand, var type) -> !isTotalCast(types.getType(operand).name(), type);
      case Call call ->
          !STRICT_FUNCTIONS.contains(call.name()) && !TOTAL_FUNCTIONS.contains(call.name());
      case Sublink _ -> true;
      default -> false;
    };
  }

  /**
   * Returns whether {@code node} is an operator or a cast that queries commonly guard with another
   * condition, such as a division. A cast between integers is not one.
   */
  public static boolean needsGuard(Expression node, TypeResolver types) {
    boolean isCandidate =
        node instanceof Cast(var operand, var type)
            ? !(Types.isInteger(type) && Types.isInteger(types.getType(operand).name()))
            : node instanceof Operator;
    return isCandidate && mayFail(node, types);
  }

  public static boolean containsGuardedOperation(Expression expression, TypeResolver types) {
    return Expressions.contains(expression, node -> needsGuard(node, types));
  }

  private static boolean isNonZeroConstant(Expression expression) {
    return expression instanceof Cast cast
        ? isNonZeroConstant(cast.operand())
        : expression instanceof Constant(var text, var _)
            && text != null
            && text.matches("[1-9][0-9.]*");
  }

  private static boolean isTotalCast(String fromType, String toType) {
    String from = Types.getBaseName(fromType);
    boolean isFromNumber = Types.isInteger(from) || from.equals("numeric");
    boolean isFromDate = from.equals("date") || from.startsWith("timestamp");
    return Types.isString(toType)
        || Types.isWiderInteger(toType, from)
        || (isFromNumber && (toType.equals("numeric") || toType.equals("double precision")))
        || (from.equals("boolean") && toType.equals("integer"))
        || (isFromDate && (toType.equals("date") || toType.startsWith("timestamp")));
  }
}
