package io.crosswind.planner.dialect;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints the expressions of one statement. Each text can be the operand of any operator. */
final class ScalarPrinter {
  /** The keywords among the names of PostgreSQL's functions that a call has to quote. */
  private static final Pattern QUOTED_FUNCTION =
      Pattern.compile(
          "bit|char|current_schema|current_user|extract|interval|json_object|left|like|normalize"
              + "|numeric|overlaps|overlay|position|right|session_user|substring|system_user|time"
              + "|timestamp|varchar|xmlexists|.*[^a-z0-9_].*");

  private static final Map<String, String> FUNCTION_NAMES = new ConcurrentHashMap<>();

  private final SqlTarget target;
  private final Function<Variable, Binding> bindings;
  private final BiFunction<Relation, Boolean, String> subqueryPrinter;
  private int temporaryCount;

  /** {@code subqueryPrinter} takes a relation and whether its columns are needed. */
  ScalarPrinter(
      SqlTarget target,
      Function<Variable, Binding> bindings,
      BiFunction<Relation, Boolean, String> subqueryPrinter) {
    this.target = target;
    this.bindings = bindings;
    this.subqueryPrinter = subqueryPrinter;
  }

  static String formatFunctionName(@Nullable String schema, String name) {
    String quoted =
        FUNCTION_NAMES.computeIfAbsent(
            name,
            _ -> QUOTED_FUNCTION.matcher(name).matches() ? SqlText.quoteIdentifier(name) : name);
    return schema == null ? quoted : schema + "." + quoted;
  }

  static String formatOperator(@Nullable String schema, String symbol) {
    return schema == null ? symbol : "OPERATOR(" + schema + "." + symbol + ")";
  }

  /**
   * Returns whether {@code routine} is an operator of a source's extension that {@code template}
   * names with its schema, as {@code ANY} does. Printing replaces that schema with the target's.
   */
  static boolean hasSourceOperator(Template template, Routine routine) {
    return routine.isSourceOnly()
        && routine.syntax() == Routine.Syntax.OPERATOR
        && template.texts().stream().anyMatch(text -> text.contains(SqlSyntax.formatName(routine)));
  }

  static boolean hasNestedSelect(Scalar node) {
    return node instanceof Subquery
        || (node instanceof Template template && template.texts().getFirst().startsWith("(SELECT"));
  }

  String printScalar(Scalar scalar) {
    return switch (scalar) {
      case Variable variable -> bindings.apply(variable).sql();
      case Constant constant -> printConstant(constant);
      case Parameter(int number, var type) -> "$" + number + "::" + target.formatType(type);
      case InputArray array -> target.formatInputArray(array);
      case Call call -> printCall(call);
      case Comparison(var comparator, var left, var right) ->
          "("
              + printComparand(left, right)
              + " "
              + formatComparator(comparator)
              + " "
              + printComparand(right, left)
              + ")";
      case ArrayComparison(var comparator, boolean isAny, var left, var array) ->
          "("
              + printComparand(left, array)
              + " "
              + formatComparator(comparator)
              + (isAny ? " ANY (" : " ALL (")
              + printArrayOperand(array)
              + "))";
      case ArrayConstructor(var elements, var type) ->
          elements.isEmpty()
              ? "ARRAY[]::" + target.formatType(type)
              : "ARRAY[" + printList(elements, ", ") + "]";
      case And and -> "(" + printList(and.operands(), " AND ") + ")";
      case Or or -> "(" + printList(or.operands(), " OR ") + ")";
      // NOT accepts no set-returning call.
      case Not(Comparison(var comparator, var left, var right))
          when comparator == Comparator.NOT_DISTINCT && Scalars.returnsSet(scalar) ->
          "(" + printScalar(left) + " IS DISTINCT FROM " + printScalar(right) + ")";
      case Not not -> "(NOT " + printScalar(not.operand()) + ")";
      case NullTest test -> printNullTest(test);
      case Case choice -> printCase(choice);
      case Coalesce coalesce -> "COALESCE(" + printList(coalesce.operands(), ", ") + ")";
      case Template template -> printTemplate(template);
      case Subquery subquery -> printSubquery(subquery);
    };
  }

  /** Prints a condition of a join. PostgreSQL cannot hash IS NOT DISTINCT FROM, but arrays. */
  String printJoinCondition(Scalar condition) {
    if (condition instanceof Comparison(var comparator, var left, var right)
        && comparator == Comparator.NOT_DISTINCT
        && Types.isOrderedScalar(left.type())
        && Types.hasSameBase(left.type(), right.type())) {
      return "(ARRAY[%s] %s ARRAY[%s])"
          .formatted(printScalar(left), formatComparator(Comparator.EQUAL), printScalar(right));
    }
    return printScalar(condition);
  }

  String printList(List<? extends Scalar> scalars, String separator) {
    var list = new StringJoiner(separator);
    scalars.forEach(scalar -> list.add(printScalar(scalar)));
    return list.toString();
  }

  String formatRoutineName(Routine routine) {
    return routine.equals(Routine.GROUPING)
        ? routine.name()
        : formatFunctionName(target.findSchema(routine), routine.name());
  }

  private String formatComparator(Comparator comparator) {
    boolean isQualified = target.hasUnknownSearchPath() && comparator != Comparator.NOT_DISTINCT;
    return formatOperator(isQualified ? "pg_catalog" : null, comparator.getSymbol());
  }

  private String printComparand(Scalar operand, Scalar other) {
    return operand instanceof Variable variable
            && Types.isInteger(Types.getElementType(other.type()))
        ? bindings.apply(variable).comparisonSql()
        : printScalar(operand);
  }

  /** Without the cast, ANY would read a parenthesized SELECT as a set of rows. */
  private String printArrayOperand(Scalar array) {
    String sql = printScalar(array);
    return sql.startsWith("(") ? sql + "::" + target.formatType(array.type()) : sql;
  }

  private String printConstant(Constant constant) {
    String text = constant.text();
    ValueType type = constant.type();
    if (text != null && type.equals(Types.BOOLEAN) && (text.equals("t") || text.equals("f"))) {
      return Boolean.toString(text.equals("t"));
    }
    if (text != null && type.equals(Types.INTEGER) && isShortNumber(text)) {
      return text;
    }
    if (text != null && VectorType.of(Types.getElementType(type)) == VectorType.INTERVAL) {
      // PostgreSQL cannot parse its own output for the smallest time.
      text = text.replace("-2562047788:00:54.775808", Long.MIN_VALUE + " microseconds");
    }
    String literal = text == null ? "NULL" : SqlText.quoteLiteral(text);
    if (type.equals(Types.UNKNOWN)) {
      return literal;
    }
    // A cast would check the constraints of a domain, which the NULL of an outer join need not
    // satisfy.
    String typed =
        text == null && Types.isUserDefined(type) && !Types.isArray(type)
            ? "(NULL::" + target.formatType(Types.arrayOf(type)) + ")[1]"
            : literal + "::" + target.formatType(type);
    return type.collation() == null || type.name().equals("name")
        ? typed
        : "(" + typed + " COLLATE " + type.collation() + ")";
  }

  static boolean isShortNumber(String text) {
    return !text.isEmpty()
        && text.length() < 10
        && text.chars().allMatch(character -> character >= '0' && character <= '9');
  }

  private String printCall(Call call) {
    Routine routine = call.routine();
    List<Scalar> arguments = call.arguments();
    return switch (routine.syntax()) {
      case CAST -> {
        String operand = printScalar(arguments.getFirst());
        yield (routine.isSourceInputCast()
                ? target.formatOpaqueInput(operand, call.type())
                : operand)
            + "::"
            + target.formatType(call.type());
      }
      case FUNCTION -> formatRoutineName(routine) + "(" + printList(arguments, ", ") + ")";
      case OPERATOR ->
          "("
              + (arguments.size() == 2 ? printScalar(arguments.getFirst()) + " " : "")
              + formatOperator(target.findSchema(routine), routine.name())
              + " "
              + printScalar(arguments.getLast())
              + ")";
    };
  }

  /** IS NULL would test the fields of a composite value. */
  private String printNullTest(NullTest test) {
    ValueType type = test.operand().type();
    String suffix;
    if (mayBeComposite(type)) {
      suffix = test.isNull() ? " IS NOT DISTINCT FROM NULL)" : " IS DISTINCT FROM NULL)";
    } else {
      suffix = test.isNull() ? " IS NULL)" : " IS NOT NULL)";
    }
    return "(" + printScalar(test.operand()) + suffix;
  }

  private static boolean mayBeComposite(ValueType type) {
    return type.equals(Types.RECORD) || Types.isUserDefined(type) || type.name().startsWith("pg_");
  }

  private String printCase(Case choice) {
    var sql = new StringBuilder("CASE");
    for (int index = 0; index < choice.conditions().size(); index++) {
      sql.append(" WHEN ").append(printScalar(choice.conditions().get(index)));
      sql.append(" THEN ").append(printScalar(choice.results().get(index)));
    }
    return sql.append(" ELSE ").append(printScalar(choice.results().getLast())) + " END";
  }

  private String printTemplate(Template template) {
    List<String> texts = template.texts();
    for (Routine routine : template.routines()) {
      if (hasSourceOperator(template, routine)) {
        String name = formatOperator(target.findSchema(routine), routine.name());
        texts =
            texts.stream().map(text -> text.replace(SqlSyntax.formatName(routine), name)).toList();
      }
    }
    var sql = new StringBuilder(texts.getFirst());
    for (int index = 0; index < template.operands().size(); index++) {
      sql.append(printScalar(template.operands().get(index)));
      sql.append(texts.get(index + 1));
    }
    return sql.toString();
  }

  private String printSubquery(Subquery subquery) {
    Relation relation = subquery.relation();
    return switch (subquery.kind()) {
      case SCALAR -> "(" + subqueryPrinter.apply(relation, true) + ")";
      case ARRAY -> "ARRAY(" + subqueryPrinter.apply(relation, true) + ")";
      case EXISTS -> "EXISTS (" + subqueryPrinter.apply(relation, false) + ")";
      case ANY, ALL, ROW -> printTest(subquery, requireNonNull(subquery.test()));
    };
  }

  /** Prints {@code left operator ANY (SELECT right ...)} if it can, which PostgreSQL can hash. */
  private String printTest(Subquery subquery, Scalar test) {
    Relation relation = subquery.relation();
    String quantifier = subquery.kind() == SubqueryKind.ROW ? "" : subquery.kind() + " ";
    List<Scalar> terms =
        test instanceof And || test instanceof Or ? Scalars.listOperands(test) : List.of(test);
    String operator = findOperator(terms.getFirst());
    Set<Variable> innerColumns = new HashSet<>(relation.columns());
    boolean isRowForm =
        operator != null
            && (terms.size() == 1
                || operator.equals(
                    formatComparator(
                        test instanceof And ? Comparator.EQUAL : Comparator.NOT_EQUAL)))
            && terms.stream()
                .allMatch(term ->
                    operator.equals(findOperator(term))
                        && Collections.disjoint(
                            Scalars.listVariables(Scalars.listOperands(term).getFirst()),
                            innerColumns));
    if (!isRowForm) {
      return "(true = %s(%s))".formatted(quantifier, printProjection(relation, List.of(test)));
    }
    List<Scalar> lefts = Lists.transform(terms, term -> Scalars.listOperands(term).getFirst());
    List<Scalar> rights = Lists.transform(terms, term -> Scalars.listOperands(term).getLast());
    boolean isBare =
        terms.size() == 1 && !quantifier.isEmpty() && !mayBeComposite(lefts.getFirst().type());
    String left =
        isBare
            ? printComparand(lefts.getFirst(), rights.getFirst())
            : "ROW(" + printList(lefts, ", ") + ")";
    return "(%s %s %s(%s))"
        .formatted(left, operator, quantifier, printProjection(relation, rights));
  }

  private @Nullable String findOperator(Scalar term) {
    return switch (term) {
      case Comparison comparison when comparison.comparator() != Comparator.NOT_DISTINCT ->
          formatComparator(comparison.comparator());
      case Call(var routine, var arguments, var _)
          when routine.syntax() == Routine.Syntax.OPERATOR && arguments.size() == 2 ->
          formatOperator(target.findSchema(routine), routine.name());
      default -> null;
    };
  }

  private String printProjection(Relation relation, List<Scalar> values) {
    List<Assignment> assignments = new ArrayList<>();
    for (Scalar value : values) {
      assignments.add(new Assignment(new Variable(- ++temporaryCount, value.type()), value));
    }
    return subqueryPrinter.apply(new Project(relation, assignments, false), true);
  }
}
