package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.rules.VolatileWindowKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates one {@code QUERY}, clause by clause in the order of evaluation. */
final class QueryTranslator {
  private static final int WITH_TIES = 1;

  private final TreeTranslator translator;
  private final Scope scope;
  private final TreeNode query;
  private final CallTranslator calls;
  private final List<TreeNode> targets;

  /** The value of each target over the columns of {@link #relation}. */
  private final List<Scalar> values = new ArrayList<>();

  private Relation relation = Values.SINGLE_ROW;

  QueryTranslator(TreeTranslator translator, Scope scope) {
    this.translator = translator;
    this.scope = scope;
    query = scope.query;
    calls = new CallTranslator(translator, scope);
    targets = query.getNodes("targetList");
  }

  Relation translateQuery() {
    var setOperations = new SetTranslator(translator, scope);
    return new CommonTableTranslator(translator, scope)
        .translateWith(() -> {
          relation =
              query.hasField("setOperations")
                  ? setOperations.translateRoot(query.getNode("setOperations"))
                  : new FromTranslator(translator, scope)
                      .translateJoinTree(query.getNode("jointree"));
          translateTargets();
          addWindows();
          return addOrderAndLimit();
        });
  }

  private void translateTargets() {
    var grouping = new GroupingTranslator(translator, scope);
    grouping.translateKeys(relation);
    for (TreeNode target : targets) {
      Variable key = scope.groupKeys.get(target.getInt("ressortgroupref"));
      values.add(
          key != null ? key : translator.expressions.translate(target.getNode("expr"), scope));
    }
    Scalar having = translator.expressions.translateOptional(query.findNode("havingQual"), scope);
    preserveCorrelation(having);
    if (!query.isTrue("hasAggs")
        && having == null
        && !query.hasField("groupClause")
        && !query.hasField("groupingSets")) {
      return;
    }
    grouping.setInput(relation);
    mapOutputs(grouping::resolveKeys);
    List<Scalar> conditions =
        having == null ? List.of() : Scalars.listConjuncts(grouping.resolveKeys(having));
    relation = grouping.createAggregate(conditions);
  }

  /**
   * The volatile values of a correlated query are computed for each outer row. A condition that is
   * always true, and that no rule moves, keeps the query correlated whatever becomes of its other
   * expressions.
   */
  private void preserveCorrelation(@Nullable Scalar having) {
    Relation rows = Relations.extend(relation, scope.aggregateInputs);
    var aggregate = new Aggregate(rows, List.of(), List.of(), scope.aggregateCalls);
    var window =
        new Window(
            aggregate,
            List.of(),
            List.of(),
            WindowFrame.DEFAULT,
            scope.windowCalls.values().stream().flatMap(List::stream).toList());
    List<Scalar> expressions = new ArrayList<>(values);
    Stream.ofNullable(having).forEach(expressions::add);
    Stream.of(relation, rows, aggregate, window)
        .map(Relations::listScalars)
        .forEach(expressions::addAll);

    if (expressions.stream().noneMatch(Scalars::isVolatile)) {
      return;
    }
    Set<Variable> outerVariables = Relations.listFreeVariables(relation);
    expressions.forEach(each -> Scalars.collectVariables(each, outerVariables));
    Relations.visit(
        window,
        operator -> Relations.listDefinedVariables(operator).forEach(outerVariables::remove));
    relation =
        Relations.filter(relation, VolatileValues.createCorrelationConditions(outerVariables));
  }

  /**
   * PostgreSQL guarantees windows with the same keys one order of peers, so they become one
   * operator.
   */
  private void addWindows() {
    List<TreeNode> clauses =
        query.getNodes("windowClause").stream()
            .filter(clause -> scope.windowCalls.containsKey(clause.getInt("winref")))
            .toList();
    List<Assignment> computedKeys =
        computeTargets(
            clauses.stream()
                .flatMap(
                    clause -> Stream.of("partitionClause", "orderClause").map(clause::getNodes))
                .flatMap(List::stream)
                .map(this::findTargetIndex)
                .toList());
    reuseKeys(computedKeys, this::createWindowKeyReference);
    Map<List<List<?>>, Window> windows = new LinkedHashMap<>();
    Map<List<TreeNode>, List<SortKey>> orders = new HashMap<>();
    for (TreeNode clause : clauses) {
      List<Variable> keys = listKeys(clause.getNodes("partitionClause"));
      List<SortKey> order =
          orders.computeIfAbsent(clause.getNodes("orderClause"), this::translateOrder);
      windows.merge(
          List.of(keys, order),
          new Window(
              relation,
              keys,
              order,
              calls.translateFrame(clause),
              requireNonNull(scope.windowCalls.get(clause.getInt("winref")))),
          QueryTranslator::mergeWindows);
    }
    for (Window window : windows.values()) {
      relation = Relations.withInputs(window, List.of(relation));
    }
  }

  private static Window mergeWindows(Window first, Window second) {
    List<WindowCall> merged = new ArrayList<>(first.calls());
    for (WindowCall call : second.calls()) {
      merged.add(
          new WindowCall(
              call.variable(), call.routine(), call.arguments(), call.filter(), second.frame()));
    }
    return new Window(first.input(), first.partitionKeys(), first.order(), first.frame(), merged);
  }

  /** Outputs that are not keys are computed last, so that rows beyond LIMIT raise no error. */
  private Relation addOrderAndLimit() {
    List<Integer> sortIndexes =
        Lists.transform(query.getNodes("sortClause"), this::findTargetIndex);
    List<TreeNode> distinctClauses = query.getNodes("distinctClause");
    boolean hasTies = query.getInt("limitOption") == WITH_TIES && query.hasField("limitCount");
    List<Integer> setIndexes =
        IntStream.range(0, values.size())
            .filter(index -> Scalars.returnsSet(values.get(index)))
            .boxed()
            .toList();
    // All set-returning calls advance together. They follow the sort unless a key needs them.
    Set<Integer> earlyIndexes = new TreeSet<>(sortIndexes);
    distinctClauses.forEach(clause -> earlyIndexes.add(findTargetIndex(clause)));
    boolean expandsLate =
        !setIndexes.isEmpty()
            && !hasTies
            && (distinctClauses.isEmpty() || !sortIndexes.isEmpty())
            && Collections.disjoint(setIndexes, earlyIndexes);
    if (!expandsLate) {
      earlyIndexes.addAll(setIndexes);
    }
    reuseKeys(
        computeTargets(earlyIndexes),
        sortIndexes.isEmpty() ? Assignment::value : Assignment::variable);
    if (query.isTrue("hasDistinctOn")) {
      List<SortKey> order = translateOrder(query.getNodes("sortClause"));
      relation = new DistinctOn(relation, listKeys(distinctClauses), order);
    } else if (!distinctClauses.isEmpty()) {
      relation = new Aggregate(relation, listKeys(distinctClauses), List.of(), List.of());
    }
    List<SortKey> order = translateOrder(query.getNodes("sortClause"));
    boolean hasLimit = query.hasField("limitCount") || query.hasField("limitOffset");
    if (!order.isEmpty() && (expandsLate || !hasLimit)) {
      relation = new Sort(relation, order);
      order = List.of();
    }
    computeTargets(setIndexes);
    if (hasLimit) {
      relation =
          new Limit(
              relation,
              order,
              translateCount("limitOffset", Limit.NO_OFFSET),
              translateCount("limitCount", Limit.NO_COUNT),
              hasTies);
    }
    List<Scalar> outputs =
        IntStream.range(0, values.size())
            .filter(index -> !targets.get(index).isTrue("resjunk"))
            .mapToObj(values::get)
            .toList();
    return translator.createProjection(relation, outputs);
  }

  private Scalar translateCount(String field, Scalar defaultValue) {
    return scope.keyMatcher.translateWithoutKeys(() ->
        Objects.requireNonNullElse(
            translator.expressions.translateOptional(query.findNode(field), scope), defaultValue));
  }

  /** Makes the targets at {@code indexes} columns of {@link #relation}, in one projection. */
  private List<Assignment> computeTargets(Collection<Integer> indexes) {
    if (indexes.isEmpty()) {
      return List.of();
    }
    Set<Scalar> columns = new HashSet<>(relation.columns());
    List<Assignment> additions = new ArrayList<>();
    for (int index : indexes) {
      if (!(values.get(index) instanceof Variable) || !columns.contains(values.get(index))) {
        additions.add(translator.createAssignment(values.get(index)));
        values.set(index, additions.getLast().variable());
        columns.add(values.get(index));
      }
    }
    relation = Relations.extend(relation, additions);
    return additions;
  }

  /**
   * Like PostgreSQL, reads a computed key wherever a later expression repeats it.
   *
   * @param volatileReference returns the expression that replaces a repetition of a volatile key
   */
  private void reuseKeys(List<Assignment> keys, Function<Assignment, Scalar> volatileReference) {
    for (Assignment key : keys) {
      if (Scalars.returnsSet(key.value())) {
        mapOutputs(value -> replaceValue(value, key.value(), key.variable()));
      } else if (Scalars.isVolatile(key.value())) {
        Scalar reference = volatileReference.apply(key);
        values.replaceAll(value -> replaceValue(value, key.value(), reference));
        Scalar operand = VolatileWindowKeys.createReference(key, List.of(key.variable()));
        mapWindowOperands(value -> replaceValue(value, key.value(), operand));
      }
    }
  }

  private Scalar createWindowKeyReference(Assignment key) {
    boolean isSortKey =
        query.getNodes("sortClause").stream()
            .anyMatch(clause -> values.get(findTargetIndex(clause)).equals(key.variable()));
    return isSortKey
        ? key.variable()
        : VolatileWindowKeys.createReference(
            key,
            scope.windowCalls.values().stream()
                .flatMap(List::stream)
                .map(WindowCall::variable)
                .toList());
  }

  private static Scalar replaceValue(Scalar scalar, Scalar target, Scalar replacement) {
    return scalar.equals(target)
        ? replacement
        : Scalars.mapOperands(scalar, operand -> replaceValue(operand, target, replacement));
  }

  /** Maps the targets and the operands of the window calls. */
  private void mapOutputs(UnaryOperator<Scalar> mapper) {
    values.replaceAll(mapper);
    mapWindowOperands(mapper);
  }

  private void mapWindowOperands(UnaryOperator<Scalar> mapper) {
    for (List<WindowCall> windowCalls : scope.windowCalls.values()) {
      windowCalls.replaceAll(call ->
          new WindowCall(
              call.variable(),
              call.routine(),
              call.arguments().stream().map(mapper).toList(),
              call.filter() == null ? null : mapper.apply(call.filter())));
    }
  }

  private List<Variable> listKeys(List<TreeNode> clauses) {
    return clauses.stream()
        .map(clause -> (Variable) values.get(findTargetIndex(clause)))
        .distinct()
        .toList();
  }

  /** It may add a column to {@link #relation}. */
  private List<SortKey> translateOrder(List<TreeNode> clauses) {
    List<SortKey> order = new ArrayList<>();
    for (TreeNode clause : clauses) {
      Scalar key = calls.applyOrdering(values.get(findTargetIndex(clause)), clause);
      if (!(key instanceof Variable)) {
        Assignment assignment = translator.createAssignment(key);
        relation = Relations.extend(relation, List.of(assignment));
        key = assignment.variable();
      }
      order.add(calls.createSortKey((Variable) key, clause));
    }
    return order;
  }

  private int findTargetIndex(TreeNode clause) {
    String reference = clause.getString("tleSortGroupRef");
    return Iterables.indexOf(targets, each -> each.getString("ressortgroupref").equals(reference));
  }
}
