package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Volatility;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the grouping keys that are constant, or not constant, whatever PostgreSQL's planner
 * simplifies. It evaluates nothing, so a key may be in neither class.
 */
record GroupKeyClassifier(TreeTranslator translator) {
  /** The immutable routines whose result is NULL only for a NULL argument. */
  private static final Pattern NON_NULL_ROUTINE =
      Pattern.compile(
          "[-+*/%^]|\\|\\||make_[a-z]+|date_trunc|timezone|[blr]trim|round|like_escape|similar_to_escape");

  /** The values of CoercionForm for an explicit and an implicit cast. */
  private static final Set<String> CAST_FORMATS = Set.of("1", "2");

  /** The types text, bigint, integer and numeric. */
  private static final Set<Long> TEXT_AND_NUMBER_OIDS = Set.of(25L, 20L, 23L, 1700L);

  /** What is certain to remain of an expression, for any values of its constants. */
  private enum Kind {
    /** A column, or a volatile or set-returning call. */
    VARIABLE,
    VARIABLE_OR_NULL,
    /** A call that reads the clock or the session, which the planner never evaluates. */
    STABLE,
    /** Anything but the constant NULL. */
    NOT_NULL,
    UNKNOWN
  }

  /** Returns whether {@code node} has only literals, parameters and immutable calls. */
  boolean isConstant(TreeNode node) {
    Routine routine = findRoutine(node);
    return (routine == null
            ? Set.of("CONST", "PARAM", "RELABELTYPE", "COLLATEEXPR").contains(node.tag())
            : routine.volatility() == Volatility.IMMUTABLE
                || isConcatenationOfLiterals(node, routine))
        && listOperands(node).stream().allMatch(this::isConstant);
  }

  /** PostgreSQL inlines the stable function of {@code 'Q' || 1}, and finds it immutable. */
  private static boolean isConcatenationOfLiterals(TreeNode call, Routine routine) {
    return routine.name().equals("||")
        && listOperands(call).stream()
            .allMatch(each ->
                each.hasTag("CONST") && TEXT_AND_NUMBER_OIDS.contains(each.getOid("consttype")));
  }

  /** Returns whether {@code key} has no subquery, and reads the clock or the session. */
  boolean isStable(TreeNode key) {
    return !hasSubquery(key) && classifyNode(key, Kind.UNKNOWN) == Kind.STABLE;
  }

  /** Returns whether {@code key} has no subquery, and is computed for each row or always NULL. */
  boolean isComputedPerRow(TreeNode key) {
    Kind kind = classifyNode(key, Kind.UNKNOWN);
    return !hasSubquery(key) && (kind == Kind.VARIABLE || kind == Kind.VARIABLE_OR_NULL);
  }

  /** In a grouping key, an aggregate belongs to an outer query. */
  private static boolean hasSubquery(TreeNode node) {
    return Set.of("SUBLINK", "AGGREF", "GROUPINGFUNC").contains(node.tag())
        || listOperands(node).stream().anyMatch(GroupKeyClassifier::hasSubquery);
  }

  /** {@code caseOperand} is the kind of the operand of the enclosing simple CASE. */
  private Kind classifyNode(TreeNode node, Kind caseOperand) {
    if (node.hasTag("CASEEXPR")) {
      Kind operand =
          node.hasField("arg") ? classifyNode(node.getNode("arg"), caseOperand) : caseOperand;
      TreeNode condition = node.getNodes("args").getFirst().getNode("expr");
      return getVariableIf(classifyNode(condition, operand) == Kind.VARIABLE);
    }
    List<Kind> operands =
        listOperands(node).stream().map(each -> classifyNode(each, caseOperand)).toList();
    return switch (node.tag()) {
      case "CONST" -> translator.findConstantValue(node) == null ? Kind.UNKNOWN : Kind.NOT_NULL;
      case "VAR" -> node.getInt("varlevelsup") == 0 ? Kind.VARIABLE : Kind.UNKNOWN;
      // It remains in a generic plan, which PostgreSQL may choose for any execution.
      case "PARAM" -> Kind.NOT_NULL;
      case "SQLVALUEFUNCTION" -> Kind.STABLE;
      case "ARRAYEXPR" -> operands.contains(Kind.VARIABLE) ? Kind.VARIABLE : Kind.NOT_NULL;
      case "CASETESTEXPR" -> caseOperand;
      case "RELABELTYPE", "COLLATEEXPR", "NAMEDARGEXPR", "COERCEVIAIO" -> operands.getFirst();
      case "COALESCEEXPR" -> getVariableIf(operands.getFirst() == Kind.VARIABLE);
      // One constant field of a row can be the result, or decide a test of the row.
      case "BOOLEXPR", "ROWEXPR" ->
          getVariableIf(!operands.isEmpty() && operands.stream().allMatch(Kind.VARIABLE::equals));
      case "FUNCEXPR", "OPEXPR" -> classifyCall(node, operands);
      default -> getVariableIf(operands.contains(Kind.VARIABLE));
    };
  }

  private Kind classifyCall(TreeNode call, List<Kind> arguments) {
    Routine routine = requireNonNull(findRoutine(call));
    boolean isVariable =
        arguments.contains(Kind.VARIABLE)
            || routine.volatility() == Volatility.VOLATILE
            || routine.returnsSet();
    boolean hasVariableOrNull = arguments.contains(Kind.VARIABLE_OR_NULL);
    if (routine.isStrict() && (hasVariableOrNull || arguments.contains(Kind.UNKNOWN))) {
      return isVariable || hasVariableOrNull ? Kind.VARIABLE_OR_NULL : Kind.UNKNOWN;
    }
    if (isVariable) {
      return Kind.VARIABLE;
    }
    if (!arguments.stream().allMatch(kind -> kind == Kind.STABLE || kind == Kind.NOT_NULL)) {
      return Kind.UNKNOWN;
    }
    if (arguments.contains(Kind.STABLE)
        || (arguments.isEmpty() && routine.volatility() == Volatility.STABLE)) {
      return Kind.STABLE;
    }
    boolean isNotNull =
        routine.volatility() == Volatility.STABLE
            || NON_NULL_ROUTINE.matcher(routine.name()).matches()
            || isCaseConversion(routine)
            || (call.hasField("funcformat") && CAST_FORMATS.contains(call.getString("funcformat")));
    return isNotNull ? Kind.NOT_NULL : Kind.UNKNOWN;
  }

  /** The {@code lower} and {@code upper} of a range are NULL if it is empty or unbounded. */
  private static boolean isCaseConversion(Routine routine) {
    return Set.of("lower", "upper").contains(routine.name())
        && routine.argumentTypes().equals(List.of("text"));
  }

  private static Kind getVariableIf(boolean isVariable) {
    return isVariable ? Kind.VARIABLE : Kind.UNKNOWN;
  }

  private @Nullable Routine findRoutine(TreeNode node) {
    return switch (node.tag()) {
      case "FUNCEXPR" -> translator.catalog.getFunction(node.getOid("funcid"));
      case "OPEXPR" -> translator.catalog.getOperator(node.getOid("opno")).routine();
      default -> null;
    };
  }

  /** The operands are in order only if all of them are in one field. */
  private static List<TreeNode> listOperands(TreeNode node) {
    List<TreeNode> operands = new ArrayList<>();
    for (Object field : node.fields().values()) {
      for (Object element : field instanceof List<?> list ? list : List.of(field)) {
        if (element instanceof TreeNode operand) {
          operands.add(operand);
        }
      }
    }
    return operands;
  }
}
