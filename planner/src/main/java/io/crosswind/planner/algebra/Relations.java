package io.crosswind.planner.algebra;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traverses, builds and classifies relational operators. */
public final class Relations {
  private Relations() {}

  /** Returns the direct inputs, without the relations of subqueries. */
  public static List<Relation> listInputs(Relation relation) {
    return switch (relation) {
      case Scan _, Values _, TableFunction _, Input _, CommonTableScan _ -> List.of();
      case Filter filter -> List.of(filter.input());
      case Project project -> List.of(project.input());
      case Join join -> List.of(join.left(), join.right());
      case Aggregate aggregate -> List.of(aggregate.input());
      case Window window -> List.of(window.input());
      case DistinctOn distinct -> List.of(distinct.input());
      case Sort sort -> List.of(sort.input());
      case Limit limit -> List.of(limit.input());
      case SetOperation operation -> operation.inputs();
      case With with -> List.of(with.definition(), with.body());
      case Recursion recursion -> List.of(recursion.base(), recursion.step());
    };
  }

  /** {@code inputs} are in the order of {@link #listInputs}. */
  public static Relation withInputs(Relation relation, List<Relation> inputs) {
    return switch (relation) {
      case Scan _, Values _, TableFunction _, Input _, CommonTableScan _ -> relation;
      case Filter old -> new Filter(inputs.get(0), old.condition());
      case Project old -> new Project(inputs.get(0), old.assignments(), old.returnsSets());
      case Join old -> new Join(old.kind(), inputs.get(0), inputs.get(1), old.condition());
      case Aggregate old ->
          new Aggregate(inputs.get(0), old.keys(), old.groupingSets(), old.calls());
      case Window old ->
          new Window(inputs.get(0), old.partitionKeys(), old.order(), old.frame(), old.calls());
      case DistinctOn old -> new DistinctOn(inputs.get(0), old.keys(), old.order());
      case Sort old -> new Sort(inputs.get(0), old.order());
      case Limit old ->
          new Limit(inputs.get(0), old.order(), old.offset(), old.count(), old.hasTies());
      case SetOperation old -> new SetOperation(old.operator(), inputs, old.columns());
      case With old -> new With(old.tableId(), inputs.get(0), inputs.get(1));
      case Recursion old ->
          new Recursion(
              old.tableId(), inputs.get(0), inputs.get(1), old.isDistinct(), old.columns());
    };
  }

  /** Returns {@code relation} itself if {@code mapper} returns each input itself. */
  public static Relation mapInputs(Relation relation, UnaryOperator<Relation> mapper) {
    List<Relation> inputs = listInputs(relation);
    List<Relation> mapped = Scalars.mapList(inputs, mapper);
    return Scalars.isSame(mapped, inputs) ? relation : withInputs(relation, mapped);
  }

  /** Maps the inputs and the relations of this operator's subqueries. */
  public static Relation mapChildren(Relation relation, UnaryOperator<Relation> mapper) {
    return mapSubqueries(mapInputs(relation, mapper), mapper);
  }

  /** Maps the relations of this operator's subqueries. */
  public static Relation mapSubqueries(Relation relation, UnaryOperator<Relation> mapper) {
    return hasSubquery(relation)
        ? mapScalars(relation, scalar -> Scalars.mapSubqueries(scalar, mapper))
        : relation;
  }

  public static boolean hasSubquery(Relation operator) {
    for (Scalar scalar : listScalars(operator)) {
      if (Scalars.hasSubquery(scalar)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the inputs and the relations of this operator's subqueries. */
  public static List<Relation> listChildren(Relation relation) {
    if (!hasSubquery(relation)) {
      return listInputs(relation);
    }
    List<Relation> children = new ArrayList<>(listInputs(relation));
    for (Scalar scalar : listScalars(relation)) {
      Scalars.listSubqueries(scalar).forEach(subquery -> children.add(subquery.relation()));
    }
    return children;
  }

  /** Visits every operator from the top down, also inside subqueries. */
  public static void visit(Relation relation, Consumer<Relation> visitor) {
    visitor.accept(relation);
    for (Relation child : listChildren(relation)) {
      visit(child, visitor);
    }
  }

  /** Returns the table scans in pre-order, including those inside subqueries. */
  public static List<Scan> listScans(Relation relation) {
    List<Scan> scans = new ArrayList<>();
    visit(
        relation,
        operator -> {
          if (operator instanceof Scan scan) {
            scans.add(scan);
          }
        });
    return scans;
  }

  /** Searches every operator, also inside subqueries. */
  public static boolean contains(Relation relation, Predicate<Relation> predicate) {
    if (predicate.test(relation)) {
      return true;
    }
    for (Relation child : listChildren(relation)) {
      if (contains(child, predicate)) {
        return true;
      }
    }
    return false;
  }

  /** Searches every expression node, also inside subqueries. */
  public static boolean containsScalar(Relation relation, Predicate<Scalar> predicate) {
    return contains(
        relation,
        operator ->
            listScalars(operator).stream().anyMatch(each -> Scalars.contains(each, predicate)));
  }

  /** Applies {@code rule} to every operator from the bottom up, also inside subqueries. */
  public static Relation rewrite(Relation relation, UnaryOperator<Relation> rule) {
    return rule.apply(mapChildren(relation, child -> rewrite(child, rule)));
  }

  /** Replaces the subtree that is the same object as {@code target}. */
  @SuppressWarnings("ReferenceEquality")
  public static Relation replace(Relation root, Relation target, Relation replacement) {
    return root == target
        ? replacement
        : mapChildren(root, child -> replace(child, target, replacement));
  }

  /** Applies {@link Scalars#rewrite} to every expression of the subtree. */
  public static Relation rewriteScalars(Relation relation, UnaryOperator<Scalar> rule) {
    return mapScalars(
        mapInputs(relation, input -> rewriteScalars(input, rule)),
        scalar -> Scalars.rewrite(scalar, rule));
  }

  /** Returns the expressions of this operator. Its keys are not among them. */
  public static List<Scalar> listScalars(Relation relation) {
    return switch (relation) {
      case Input _, CommonTableScan _, DistinctOn _, Sort _, SetOperation _, With _, Recursion _ ->
          List.of();
      case Scan scan -> scan.sample() == null ? List.of() : List.of(scan.sample());
      case TableFunction function -> List.of(function.item());
      case Filter filter -> List.of(filter.condition());
      case Join join -> List.of(join.condition());
      case Project project -> Lists.transform(project.assignments(), Assignment::value);
      case Limit limit -> List.of(limit.offset(), limit.count());
      case Values values -> ImmutableList.copyOf(Iterables.concat(values.rows()));
      case Aggregate aggregate -> {
        List<Scalar> scalars = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
          scalars.addAll(call.arguments());
          addIfPresent(scalars, call.filter());
        }
        yield scalars;
      }
      case Window window -> {
        List<Scalar> scalars = new ArrayList<>();
        for (WindowFrame frame : window.listFrames()) {
          addIfPresent(scalars, frame.start().offset());
          addIfPresent(scalars, frame.end().offset());
        }
        for (WindowCall call : window.calls()) {
          scalars.addAll(call.arguments());
          addIfPresent(scalars, call.filter());
        }
        yield scalars;
      }
    };
  }

  private static void addIfPresent(List<Scalar> scalars, @Nullable Scalar scalar) {
    if (scalar != null) {
      scalars.add(scalar);
    }
  }

  /** Maps each of {@link #listScalars}. {@code mapper} must map a template to a template. */
  public static Relation mapScalars(Relation relation, UnaryOperator<Scalar> mapper) {
    return new OperatorMapper(mapper, variable -> variable).mapOperator(relation);
  }

  /** Returns the variables by which this operator groups, partitions or sorts. */
  public static List<Variable> listKeyVariables(Relation relation) {
    List<Variable> keys = new ArrayList<>();
    Consumer<SortKey> addSortKey = key -> keys.add(key.variable());
    switch (relation) {
      case Aggregate aggregate -> {
        keys.addAll(aggregate.keys());
        aggregate.calls().forEach(call -> call.order().forEach(addSortKey));
      }
      case Window window -> {
        keys.addAll(window.partitionKeys());
        window.order().forEach(addSortKey);
      }
      case DistinctOn distinct -> {
        keys.addAll(distinct.keys());
        distinct.order().forEach(addSortKey);
      }
      case Sort sort -> sort.order().forEach(addSortKey);
      case Limit limit -> limit.order().forEach(addSortKey);
      default -> {}
    }
    return keys;
  }

  /** Returns the variables in the keys and expressions of this operator alone. */
  public static Set<Variable> listUsedVariables(Relation relation) {
    Set<Variable> variables = new LinkedHashSet<>(listKeyVariables(relation));
    for (Scalar scalar : listScalars(relation)) {
      Scalars.collectVariables(scalar, variables);
    }
    return variables;
  }

  /** Returns the variables that this operator defines, as opposed to passing them on. */
  public static List<Variable> listDefinedVariables(Relation relation) {
    return switch (relation) {
      case Filter _, Join _, DistinctOn _, Sort _, Limit _, With _ -> List.of();
      case Project project ->
          project.assignments().stream()
              .filter(assignment -> !assignment.isIdentity())
              .map(Assignment::variable)
              .toList();
      case Aggregate aggregate -> Lists.transform(aggregate.calls(), AggregateCall::variable);
      case Window window -> Lists.transform(window.calls(), WindowCall::variable);
      default -> relation.columns();
    };
  }

  /** Returns the variables that the subtree uses and does not define. */
  public static Set<Variable> listFreeVariables(Relation relation) {
    Set<Variable> used = new LinkedHashSet<>();
    Set<Variable> defined = new HashSet<>();
    collectVariables(relation, used, defined);
    used.removeIf(defined::contains);
    return used;
  }

  private static void collectVariables(
      Relation relation, Set<Variable> used, Set<Variable> defined) {
    for (Relation input : listInputs(relation)) {
      collectVariables(input, used, defined);
    }
    defined.addAll(listDefinedVariables(relation));
    for (Scalar scalar : listScalars(relation)) {
      Scalars.collectVariables(scalar, used);
    }
  }

  /** Returns OFFSET plus LIMIT if both are valid constants. */
  public static OptionalLong findRowGoal(Limit limit) {
    Long offset = limit.offset() instanceof Constant(var text, var _) ? parseCount(text, 0) : null;
    Long count = limit.count() instanceof Constant(var text, var _) ? parseCount(text, -1) : null;
    return offset == null || count == null || offset < 0 || count < 0 || offset + count < 0
        ? OptionalLong.empty()
        : OptionalLong.of(offset + count);
  }

  private static @Nullable Long parseCount(@Nullable String text, long nullValue) {
    return text == null ? Long.valueOf(nullValue) : Longs.tryParse(text);
  }

  /** Returns whether the right input uses a column of the left one. */
  public static boolean isDependent(Join join) {
    Set<Variable> free = listFreeVariables(join.right());
    return !free.isEmpty() && join.left().columns().stream().anyMatch(free::contains);
  }

  public static boolean isBarrier(Relation operator) {
    return operator instanceof Limit limit && limit.isBarrier();
  }

  /** Returns whether removing rows from the input at {@code inputIndex} only removes rows. */
  public static boolean isMonotonic(Relation operator, int inputIndex) {
    return switch (operator) {
      case Filter _, Project _, Sort _ -> true;
      case Limit limit -> limit.isBarrier();
      case With _ -> inputIndex == 1;
      case Aggregate(var _, var keys, var sets, var calls) ->
          !keys.isEmpty() && sets.isEmpty() && calls.isEmpty();
      case Join join -> join.kind().isMonotonic(inputIndex);
      case SetOperation operation ->
          switch (operation.operator()) {
            case UNION_ALL, INTERSECT, INTERSECT_ALL -> true;
            case EXCEPT, EXCEPT_ALL -> inputIndex == 0;
          };
      default -> false;
    };
  }

  /** Replaces free variables in the subtree. */
  public static Relation substitute(Relation relation, Map<Variable, ? extends Scalar> values) {
    return values.isEmpty()
        ? relation
        : rewriteScalars(relation, Scalars.createSubstitution(values));
  }

  /** Returns whether the subtree calls a volatile function, also in a source's view. */
  public static boolean isVolatile(Relation relation) {
    return (relation instanceof Scan scan && scan.isVolatile())
        || listScalars(relation).stream().anyMatch(Scalars::isVolatile)
        || listInputs(relation).stream().anyMatch(Relations::isVolatile);
  }

  /** Returns a relation whose columns are exactly {@code columns}, which must be distinct. */
  public static Relation project(Relation relation, List<Variable> columns) {
    return relation.columns().equals(columns)
        ? relation
        : new Project(relation, columns.stream().map(Assignment::ofIdentity).toList(), false);
  }

  /** Appends computed columns. */
  public static Relation extend(Relation relation, List<Assignment> additions) {
    if (additions.isEmpty()) {
      return relation;
    }
    List<Assignment> assignments = new ArrayList<>();
    relation.columns().forEach(column -> assignments.add(Assignment.ofIdentity(column)));
    assignments.addAll(additions);
    return new Project(
        relation,
        assignments,
        additions.stream().anyMatch(each -> Scalars.returnsSet(each.value())));
  }

  /** Adds conjuncts, to the existing filter if {@code relation} is one. */
  public static Relation filter(Relation relation, Collection<? extends Scalar> conjuncts) {
    if (conjuncts.isEmpty()) {
      return relation;
    }
    if (relation instanceof Filter(var input, var condition)) {
      List<Scalar> merged = new ArrayList<>(Scalars.listConjuncts(condition));
      merged.addAll(conjuncts);
      return new Filter(input, Scalars.conjoin(merged));
    }
    return new Filter(relation, Scalars.conjoin(conjuncts));
  }

  /** Replaces every definition and use of each variable in the subtree. */
  public static Relation renameVariables(Relation relation, UnaryOperator<Variable> renaming) {
    var mapper = new OperatorMapper(scalar -> renameVariables(scalar, renaming), renaming);
    return mapper.mapOperator(mapInputs(relation, input -> renameVariables(input, renaming)));
  }

  private static Scalar renameVariables(Scalar scalar, UnaryOperator<Variable> renaming) {
    return switch (scalar) {
      case Variable variable -> renaming.apply(variable);
      case Subquery(var kind, var relation, var test, var type) ->
          new Subquery(
              kind,
              renameVariables(relation, renaming),
              test == null ? null : renameVariables(test, renaming),
              type);
      default -> Scalars.mapOperands(scalar, operand -> renameVariables(operand, renaming));
    };
  }

  /** Returns a copy in which the variables and common tables that the subtree defines are new. */
  public static Relation copyWithNewVariables(Relation relation, VariableAllocator allocator) {
    Map<Variable, Variable> variables = new HashMap<>();
    Map<Integer, Integer> tableIds = new HashMap<>();
    visit(
        relation,
        operator -> {
          listDefinedVariables(operator)
              .forEach(old -> variables.put(old, allocator.createVariable(old.type())));
          if (operator instanceof With with) {
            tableIds.put(with.tableId(), allocator.createTableId());
          } else if (operator instanceof Recursion recursion) {
            tableIds.put(recursion.tableId(), allocator.createTableId());
          }
        });
    Relation copy = renameVariables(relation, old -> variables.getOrDefault(old, old));
    return tableIds.isEmpty()
        ? copy
        : rewrite(copy, operator -> renameTable(operator, id -> tableIds.getOrDefault(id, id)));
  }

  private static Relation renameTable(Relation operator, UnaryOperator<Integer> renaming) {
    return switch (operator) {
      case With(int id, var definition, var body) -> new With(renaming.apply(id), definition, body);
      case CommonTableScan(int id, var columns) -> new CommonTableScan(renaming.apply(id), columns);
      case Recursion(int id, var base, var step, boolean isDistinct, var columns) ->
          new Recursion(renaming.apply(id), base, step, isDistinct, columns);
      default -> operator;
    };
  }

  /** Returns one indented line for each operator, for tests and diagnostics. */
  public static String formatTree(Relation relation) {
    return new TreeFormatter().formatTree(relation);
  }

  /** Returns the first operator of {@code relation} that is no projection or filter. */
  public static Relation skipRowwiseOperators(Relation relation) {
    return relation instanceof Project || relation instanceof Filter
        ? skipRowwiseOperators(listInputs(relation).getFirst())
        : relation;
  }
}
