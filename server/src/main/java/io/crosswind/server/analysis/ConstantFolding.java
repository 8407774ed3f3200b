package io.crosswind.server.analysis;

import static java.util.Comparator.naturalOrder;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.server.analysis.SystemCatalog.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts what PostgreSQL's {@code eval_const_expressions} leaves of an expression. It calls no
 * function, so it keeps each branch that depends on the value of a computed constant.
 */
final class ConstantFolding {
  private static final long BOOLEAN_OID = 16;
  private static final Set<String> INTEGER_TYPES = Set.of("smallint", "integer", "bigint");

  /** Stable SQL functions whose inlined bodies are immutable except for a cast to text. */
  private static final Set<String> INLINED_TEXT_FUNCTIONS =
      Set.of("textanycat", "anytextcat", "quote_literal", "quote_nullable");

  /** The fields that hold a node's type. Nodes without one are Boolean, or wrap an argument. */
  private static final List<String> TYPE_FIELDS =
      List.of(
          "consttype",
          "paramtype",
          "typeId",
          "funcresulttype",
          "opresulttype",
          "resulttype",
          "casetype",
          "coalescetype",
          "minmaxtype",
          "array_typeid",
          "row_typeid",
          "refrestype");

  private final TreeTranslator translator;
  private final Scope scope;

  /** The result of {@code CASETESTEXPR}. */
  private final Result placeholder;

  /** The classes of folded expressions. An unfolded node has the maximum of its operands. */
  enum Kind {
    NULL,
    NON_NULL_CONSTANT,
    /** A constant that may be NULL. */
    UNKNOWN_CONSTANT,
    /** It is not a constant, and reads no column of its query level. */
    COLUMN_FREE,
    /** It may read a column of its query level. */
    GENERAL,
    /** It contains a subquery or an outer aggregate, of which no two uses are equal. */
    SUBQUERY;

    boolean isConstant() {
      return compareTo(UNKNOWN_CONSTANT) <= 0;
    }
  }

  /** {@code literal} is the output text of a constant, or null if that is not known. */
  private record Result(Kind kind, @Nullable String literal) {
    static Result of(Kind kind) {
      return new Result(kind, null);
    }

    static Result of(boolean value) {
      return new Result(Kind.NON_NULL_CONSTANT, value ? "t" : "f");
    }

    boolean isNull() {
      return kind == Kind.NULL;
    }
  }

  private ConstantFolding(TreeTranslator translator, Scope scope, Result placeholder) {
    this.translator = translator;
    this.scope = scope;
    this.placeholder = placeholder;
  }

  static Kind classifyExpression(TreeNode node, TreeTranslator translator, Scope scope) {
    return new ConstantFolding(translator, scope, Result.of(Kind.COLUMN_FREE))
        .foldNode(node)
        .kind();
  }

  private Result foldNode(TreeNode node) {
    return switch (node.tag()) {
      case "CONST" -> {
        String literal = translator.findConstantValue(node);
        yield new Result(literal == null ? Kind.NULL : Kind.NON_NULL_CONSTANT, literal);
      }
      // A custom plan has the values of the parameters.
      case "PARAM" -> Result.of(Kind.UNKNOWN_CONSTANT);
      case "VAR" -> Result.of(node.getInt("varlevelsup") == 0 ? Kind.GENERAL : Kind.COLUMN_FREE);
      // In a grouping key, an aggregate belongs to an outer query.
      case "SUBLINK", "AGGREF", "GROUPINGFUNC" -> Result.of(Kind.SUBQUERY);
      case "CASETESTEXPR" -> placeholder;
      case "NAMEDARGEXPR", "COLLATEEXPR" -> foldArgument(node);
      case "RELABELTYPE" -> Result.of(foldArgument(node).kind());
      case "COERCETODOMAIN" ->
          translator.catalog.hasDomainConstraints(node.getOid("resulttype"))
              ? combineOperands(foldOperands(node), /* isFoldable= */ false)
              : foldArgument(node);
      case "COERCEVIAIO" -> foldTextConversion(node);
      case "ARRAYCOERCEEXPR" -> {
        Result element =
            withPlaceholder(Result.of(Kind.UNKNOWN_CONSTANT)).foldNode(node.getNode("elemexpr"));
        yield combineOperands(List.of(foldArgument(node)), element.kind().isConstant());
      }
      case "FUNCEXPR" ->
          foldCall(node, translator.catalog.getFunction(node.getOid("funcid")), foldOperands(node));
      case "OPEXPR", "DISTINCTEXPR", "NULLIFEXPR", "SCALARARRAYOPEXPR" -> foldOperator(node);
      case "BOOLEXPR" -> foldBooleanOperator(node);
      case "NULLTEST" -> foldNullTest(node);
      case "CASEEXPR" -> foldCase(node);
      case "COALESCEEXPR" -> foldCoalesce(node);
      case "ARRAYEXPR", "ROWEXPR", "MINMAXEXPR", "SUBSCRIPTINGREF", "FIELDSELECT", "BOOLEANTEST" ->
          combineOperands(foldOperands(node), /* isFoldable= */ true);
      default -> combineOperands(foldOperands(node), /* isFoldable= */ false);
    };
  }

  private ConstantFolding withPlaceholder(Result value) {
    return new ConstantFolding(translator, scope, value);
  }

  private Result foldArgument(TreeNode node) {
    return foldNode(node.getNode("arg"));
  }

  /** The results are in order only if all operands of {@code node} are in one field. */
  private List<Result> foldOperands(TreeNode node) {
    List<Result> results = new ArrayList<>();
    for (Object field : node.fields().values()) {
      for (Object element : field instanceof List<?> list ? list : List.of(field)) {
        if (element instanceof TreeNode operand) {
          results.add(foldNode(operand));
        }
      }
    }
    return results;
  }

  /**
   * {@code isFoldable} tells whether the node is evaluated if all {@code operands} are constant.
   */
  private static Result combineOperands(List<Result> operands, boolean isFoldable) {
    Kind minimum = isFoldable ? Kind.UNKNOWN_CONSTANT : Kind.COLUMN_FREE;
    Kind kind =
        Stream.concat(Stream.of(minimum), operands.stream().map(Result::kind))
            .max(naturalOrder())
            .orElseThrow();
    boolean mayDropSubquery =
        kind == Kind.SUBQUERY && operands.contains(Result.of(Kind.UNKNOWN_CONSTANT));
    return Result.of(mayDropSubquery ? Kind.GENERAL : kind);
  }

  private Result foldTextConversion(TreeNode node) {
    Kind kind = foldArgument(node).kind();
    boolean isFoldable =
        kind == Kind.NULL
            || !kind.isConstant()
            || (hasImmutableOutput(node.getNode("arg"))
                && translator.catalog.hasImmutableInput(node.getOid("resulttype")));
    return Result.of(isFoldable ? kind : Kind.COLUMN_FREE);
  }

  /** {@code constant} must be a node that folds to a constant. */
  private boolean hasImmutableOutput(TreeNode constant) {
    if (constant.hasTag("COLLATEEXPR") || constant.hasTag("NAMEDARGEXPR")) {
      return hasImmutableOutput(constant.getNode("arg"));
    }
    return translator.catalog.hasImmutableOutput(
        TYPE_FIELDS.stream()
            .filter(constant::hasField)
            .map(constant::getOid)
            .findFirst()
            .orElse(BOOLEAN_OID));
  }

  private Result foldCall(TreeNode node, Routine routine, List<Result> arguments) {
    if (routine.isStrict() && arguments.stream().anyMatch(Result::isNull)) {
      return Result.of(Kind.NULL);
    }
    boolean isImmutable =
        routine.volatility() == Volatility.IMMUTABLE
            || (routine.schema() == null
                && INLINED_TEXT_FUNCTIONS.contains(routine.implementation())
                && arguments.stream().allMatch(argument -> argument.kind().isConstant())
                && node.getNodes("args").stream().allMatch(this::hasImmutableOutput));
    // An implicit built-in cast, as of an integer literal to numeric, does not return NULL.
    boolean isNonNull =
        isImmutable
            && routine.schema() == null
            && "2".equals(node.findString("funcformat"))
            && arguments.stream().allMatch(argument -> argument.kind() == Kind.NON_NULL_CONSTANT);
    return isNonNull ? Result.of(Kind.NON_NULL_CONSTANT) : combineOperands(arguments, isImmutable);
  }

  private Result foldOperator(TreeNode node) {
    Operator operator = translator.catalog.getOperator(node.getOid("opno"));
    List<Result> operands = foldOperands(node);
    if (node.hasTag("OPEXPR")) {
      Result comparison = compareLiterals(node, operator, operands);
      return comparison != null ? comparison : foldCall(node, operator.routine(), operands);
    }
    boolean hasNull = operands.stream().anyMatch(Result::isNull);
    if (node.hasTag("NULLIFEXPR") && hasNull) {
      return operands.getFirst();
    }
    return combineOperands(
        operands,
        operator.routine().volatility() == Volatility.IMMUTABLE
            || (node.hasTag("DISTINCTEXPR") && hasNull));
  }

  /** Returns null unless it is an equality or inequality of integer or text literals. */
  private @Nullable Result compareLiterals(
      TreeNode node, Operator operator, List<Result> operands) {
    String left = operands.getFirst().literal();
    String right = operands.getLast().literal();
    List<String> types = operator.routine().argumentTypes();
    boolean isEquality = operator.comparator() == Comparator.EQUAL;
    if (left == null
        || right == null
        || !(isEquality || operator.comparator() == Comparator.NOT_EQUAL)
        || !(INTEGER_TYPES.containsAll(types) || types.equals(List.of("text", "text")))
        // Only the default collation is certain to be deterministic.
        || translator.catalog.findCollation(node.getOid("inputcollid")) != null) {
      return null;
    }
    return Result.of(left.equals(right) == isEquality);
  }

  private Result foldBooleanOperator(TreeNode node) {
    String operator = node.getString("boolop");
    List<Result> operands =
        ExpressionTranslator.listBooleanOperands(node, scope).stream().map(this::foldNode).toList();
    if (operator.equals("not")) {
      Result operand = operands.getFirst();
      return operand.literal() == null ? operand : Result.of(operand.equals(Result.of(false)));
    }
    boolean isOr = operator.equals("or");
    if (operands.contains(Result.of(isOr))) {
      return Result.of(isOr);
    }
    return operands.stream().allMatch(Result.of(!isOr)::equals)
        ? Result.of(!isOr)
        : combineOperands(operands, /* isFoldable= */ true);
  }

  private Result foldNullTest(TreeNode node) {
    Result operand = foldArgument(node);
    boolean isRow = node.isTrue("argisrow");
    return !isRow && (operand.isNull() || operand.kind() == Kind.NON_NULL_CONSTANT)
        ? Result.of(operand.isNull() == (node.getInt("nulltesttype") == 0))
        : combineOperands(List.of(operand), !isRow);
  }

  private Result foldCase(TreeNode node) {
    Result operand = node.hasField("arg") ? foldArgument(node) : Result.of(Kind.COLUMN_FREE);
    TreeNode defaultResult = node.getNode("defresult");
    List<Result> remaining = new ArrayList<>();
    for (TreeNode branch : node.getNodes("args")) {
      Result condition = withPlaceholder(operand).foldNode(branch.getNode("expr"));
      if (condition.equals(Result.of(true))) {
        defaultResult = branch.getNode("result");
        break;
      }
      if (!condition.isNull() && !condition.equals(Result.of(false))) {
        remaining.add(condition.kind().isConstant() ? Result.of(Kind.UNKNOWN_CONSTANT) : condition);
        remaining.add(foldNode(branch.getNode("result")));
      }
    }
    remaining.add(foldNode(defaultResult));
    return combineAlternatives(remaining);
  }

  private Result foldCoalesce(TreeNode node) {
    List<Result> remaining = new ArrayList<>();
    for (Result operand : foldOperands(node)) {
      if (!operand.isNull()) {
        remaining.add(operand);
      }
      if (operand.kind() == Kind.NON_NULL_CONSTANT) {
        break;
      }
    }
    return remaining.isEmpty() ? Result.of(Kind.NULL) : combineAlternatives(remaining);
  }

  private static Result combineAlternatives(List<Result> remaining) {
    return remaining.size() == 1
        ? remaining.getFirst()
        : combineOperands(remaining, /* isFoldable= */ true);
  }
}
