package io.crosswind.planner.physical;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dataflow.Engine;
import io.crosswind.planner.dataflow.Fragment;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.plan.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Tells which stages have the same rows wherever they run, and in whatever order inputs arrive. */
record Replication(LogicalQuery query) {
  /** The other deterministic aggregates return one of their arguments. */
  private static final Set<String> ARITHMETIC_AGGREGATES = Set.of("sum", "avg");

  /**
   * {@code fragment} has one stage. It and its replicas must run {@link #breakTies} of its task.
   */
  boolean canReplicate(Fragment fragment) {
    String node = fragment.placements().getFirst().node();
    boolean isRepeatable =
        switch (fragment.task()) {
          case Task.Evaluation(var engine, var relation, var _) when engine == Engine.JAVA ->
              isDeterministic(
                  Relations.rewrite(
                      relation,
                      each ->
                          each instanceof Limit limit && canBreakTies(limit)
                              ? limit.input()
                              : each));
          case Task.Evaluation(var engine, var relation, var _) ->
              engine == Engine.POSTGRES
                  && !Relations.contains(relation, this::needsCoordinator)
                  && isDeterministic(relation);
          case Task.Selection(var keys, var operations) ->
              keys.isEmpty() && operations.apply(List.of()) instanceof Operation.Guard;
          default -> false;
        };
    return isRepeatable
        && fragment.fragmentInputs().stream().allMatch(input -> readsAllRows(input, node));
  }

  /** Orders each top-N by all its columns, so that only identical rows tie. */
  Task breakTies(Task task) {
    return task instanceof Task.Evaluation(var engine, var relation, var scans)
            && engine == Engine.JAVA
        ? new Task.Evaluation(
            engine,
            Relations.rewrite(
                relation,
                each ->
                    each instanceof Limit limit && canBreakTies(limit)
                        ? orderTotally(limit)
                        : each),
            scans)
        : task;
  }

  /** A LIMIT without an order would no longer stop its input early. */
  private boolean canBreakTies(Limit limit) {
    return !limit.order().isEmpty()
        && haveIdentityEquality(limit.columns())
        && query.canEvaluateInJava(orderTotally(limit));
  }

  private static Limit orderTotally(Limit limit) {
    List<SortKey> order = new ArrayList<>(limit.order());
    List<Variable> sorted = Lists.transform(limit.order(), SortKey::variable);
    limit.columns().stream()
        .filter(column -> !sorted.contains(column))
        .forEach(column -> order.add(new SortKey(column, false, false)));
    return new Limit(limit.input(), order, limit.offset(), limit.count(), limit.hasTies());
  }

  private static boolean isDeterministic(Relation relation) {
    return Determinism.isDeterministic(relation)
        && !Relations.contains(relation, Replication::choosesAmongEqualValues);
  }

  /** Of 1.0 and 1.00, the value that arrives first represents both. */
  private static boolean choosesAmongEqualValues(Relation operator) {
    return switch (operator) {
      case Aggregate aggregate ->
          !haveIdentityEquality(aggregate.keys())
              || aggregate.calls().stream()
                  .anyMatch(call ->
                      (call.isDistinct() || !ARITHMETIC_AGGREGATES.contains(call.routine().name()))
                          && !Types.hasIdentityEquality(call.variable().type()));
      case SetOperation set ->
          set.operator() != SetOperator.UNION_ALL && !haveIdentityEquality(set.columns());
      default -> false;
    };
  }

  private static boolean haveIdentityEquality(List<Variable> columns) {
    return columns.stream().map(Variable::type).allMatch(Types::hasIdentityEquality);
  }

  /** Other SQL may read the session's state. A row goal's batch is a LIMIT WITH TIES. */
  private boolean needsCoordinator(Relation operator) {
    return !(operator instanceof Relation.Input)
        && !query.canEvaluateInJava(
            operator instanceof Limit(var input, var order, var offset, var count, var _)
                ? new Limit(input, order, offset, count, false)
                : operator);
  }

  private static boolean readsAllRows(FragmentInput input, String node) {
    return switch (input.routing()) {
      case ALL -> true;
      case SAME_INDEX -> input.producer().countParts() == 1;
      case SAME_NODE -> input.producer().getNodeShares().keySet().equals(Set.of(node));
      case PARTITION, REPLICA -> false;
    };
  }
}
