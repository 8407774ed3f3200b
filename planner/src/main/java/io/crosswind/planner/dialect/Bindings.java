package io.crosswind.planner.dialect;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.dialect.Binding.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The SQL text of each variable at the current point of a statement, and where it may be repeated.
 */
final class Bindings {
  /** PostgreSQL's grammar drops parentheses, and folds negations into a number. */
  private static final Pattern LITERAL_PATTERN =
      Pattern.compile("[( -]*+(\\w++|E?(?:'[^']*+')++)\\)*+");

  /** A longer expression is not repeated, so that the text grows linearly with the relation. */
  static final int MAX_REPEATED_LENGTH = 300;

  private final Map<Variable, Binding> bindings = new HashMap<>();

  /**
   * Two inputs of a stage may read one dataset. The later one hides the earlier one's variables
   * until an operator drops them.
   */
  private final List<Map.Entry<Variable, Binding>> shadowedBindings = new ArrayList<>();

  private int depth;

  boolean isInSubquery() {
    return depth > 0;
  }

  SelectBlock printInSubquery(Supplier<SelectBlock> printer) {
    depth++;
    SelectBlock block = printer.get();
    depth--;
    return block;
  }

  /** Prints {@code relation}, and restores the variables that were hidden only inside it. */
  SelectBlock printInScope(Relation relation, Supplier<SelectBlock> printer) {
    int outerCount = shadowedBindings.size();
    if (relation instanceof Input input) {
      input.columns().stream()
          .filter(bindings::containsKey)
          .forEach(column -> shadowedBindings.add(Map.entry(column, getBinding(column))));
    }
    SelectBlock block = printer.get();
    for (int index = shadowedBindings.size() - 1; index >= outerCount; index--) {
      if (!relation.columns().contains(shadowedBindings.get(index).getKey())) {
        Map.Entry<Variable, Binding> shadowed = shadowedBindings.remove(index);
        bindings.put(shadowed.getKey(), shadowed.getValue());
      }
    }
    return block;
  }

  void bindColumn(Variable variable, String sql, String comparisonSql) {
    bindings.put(variable, new Binding(sql, comparisonSql, Kind.COLUMN, depth));
  }

  void bindAlias(Variable alias, Variable original) {
    bindings.put(alias, getBinding(original));
  }

  void bindVariable(Variable variable, String sql, Kind kind) {
    bindings.put(variable, new Binding(sql, sql, kind, depth));
  }

  Binding getBinding(Variable variable) {
    return requireNonNull(bindings.get(variable), () -> "no operator supplies " + variable);
  }

  boolean isLocal(Variable variable, Kind kind) {
    Binding binding = getBinding(variable);
    return binding.kind() == kind && binding.depth() == depth;
  }

  List<String> listTexts(List<Variable> variables) {
    List<String> texts = new ArrayList<>(variables.size());
    variables.forEach(variable -> texts.add(getBinding(variable).sql()));
    return texts;
  }

  List<String> listSortTexts(Collection<SortKey> order) {
    return order.stream()
        .map(key -> getBinding(key.variable()).comparisonSql() + CallPrinter.formatDirection(key))
        .toList();
  }

  /** ORDER BY reads a bare constant as a position, and merges equal volatile expressions. */
  boolean isSortable(Variable variable) {
    Binding binding = getBinding(variable);
    return binding.kind() != Kind.SINGLE_USE
        && (binding.kind() == Kind.COLUMN
            || (binding.sql().contains("(") && !isLiteral(binding.sql())));
  }

  private static boolean isLiteral(String sql) {
    return LITERAL_PATTERN.matcher(sql).matches();
  }

  /** Returns whether {@code expressions} can repeat the texts of their variables. */
  boolean canInline(SelectBlock block, List<? extends Scalar> expressions) {
    for (Scalar expression : expressions) {
      // A nested SELECT can read only the plain columns of a grouped one.
      boolean needsColumns =
          block.groupBy != null
              && Scalars.contains(
                  expression,
                  node ->
                      ScalarPrinter.hasNestedSelect(node)
                          && !Scalars.listVariables(node).stream()
                              .allMatch(each -> getBinding(each).kind() == Kind.COLUMN));
      if (needsColumns
          || Scalars.listVariables(expression).stream()
              .anyMatch(variable -> isLocal(variable, Kind.SINGLE_USE))) {
        return false;
      }
    }
    return true;
  }

  /** Keeps PostgreSQL from repeating a long expression too, which can grow exponentially. */
  void preventMerge(SelectBlock block, List<Scalar> values) {
    Set<Variable> seen = new HashSet<>();
    Predicate<Scalar> isRepeated =
        node ->
            node instanceof Variable variable
                && bindings.containsKey(variable)
                && getBinding(variable).sql().length() > MAX_REPEATED_LENGTH
                && !seen.add(variable);
    if (block.limit.isEmpty()
        && values.stream().anyMatch(each -> Scalars.contains(each, isRepeated))) {
      block.limit = " OFFSET 0";
    }
  }

  static Kind classifyExpression(Scalar value, String sql) {
    if (sql.length() > MAX_REPEATED_LENGTH
        || Scalars.contains(value, ScalarPrinter::hasNestedSelect)
        || Scalars.isVolatile(value)
        || Scalars.returnsSet(value)) {
      return Kind.SINGLE_USE;
    }
    boolean isCall = value instanceof Call || value instanceof Case || value instanceof Coalesce;
    return isCall
            && value.type().collation() == null
            && !sql.contains(" COLLATE ")
            && !isLiteral(sql)
        ? Kind.GROUPABLE
        : Kind.EXPRESSION;
  }
}
