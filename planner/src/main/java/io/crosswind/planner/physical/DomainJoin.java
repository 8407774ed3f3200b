package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dialect.Dialect.ParameterUse;
import io.crosswind.planner.locality.Location;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Evaluates a correlated local subtree at its sources, once for each distinct value of its outer
 * variables (Neumann and Kemper, Unnesting Arbitrary Queries, 2015). Each result row carries those
 * values, by which it is joined to the outer rows.
 */
final class DomainJoin {
  /** The cost of starting a parameterized subplan, beyond its index lookups. */
  private static final double ITERATION_SECONDS = 5e-6;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Relation relation;
  private final Dataset outer;
  private final List<Variable> outerVariables;
  private final List<Variable> domain;

  /**
   * A {@code relation} that is a LIMIT or is marked as partial is evaluated at each source apart.
   */
  DomainJoin(PlanBuilder builder, Relation relation, Dataset outer) {
    this.builder = builder;
    this.relation = relation;
    this.outer = outer;
    query = builder.query;
    outerVariables = List.copyOf(query.listFreeVariables(relation));
    domain =
        query.derive(
            relation,
            DomainJoin.class,
            () ->
                outerVariables.stream()
                    .map(each -> query.allocator.createVariable(each.type()))
                    .toList());
  }

  /**
   * Returns {@link Chooser#INVALID} if the sources cannot do the join, or would scan for each
   * value.
   */
  double estimateSeconds() {
    Location location = findLocation().orElse(null);
    if (location == null
        || outerVariables.isEmpty()
        || !query.canCorrelate(location.sources())
        || !query.isEnabled(Rewrite.SEMI_JOIN_REDUCTION)
        || !outer.columns().containsAll(outerVariables)
        || Relations.isVolatile(relation)
        || !relation.columns().stream().map(Variable::type).allMatch(Types::isTransportable)
        || !outerVariables.stream()
            .map(Variable::type)
            .allMatch(type ->
                Types.hasIdentityEquality(type)
                    && query.canSendValues(type, ParameterUse.ROWS, location.sources()))) {
      return Chooser.INVALID;
    }
    Estimate estimate = estimateRows(location);
    return outer.rowCount() * outer.getEstimate().estimateWidth(outerVariables)
            > query.getMaxParameterBytes(location.sources())
        ? Chooser.INVALID
        : estimate.estimateFetchSeconds();
  }

  Dataset planJoin() {
    Location location = findLocation().orElseThrow();
    FragmentInput fragmentInput = builder.dataflow.createKeyInput(outer.share(), outerVariables);
    var values =
        new Aggregate(new Relation.Input(fragmentInput.id(), domain), domain, List.of(), List.of());
    Relation inner =
        Relations.substitute(relation, KeyFilterPushdown.mapByPosition(outerVariables, domain));
    return builder.sourcePlanner.createStatement(
        new Join(JoinKind.INNER, values, inner, Constant.TRUE),
        location,
        List.of(fragmentInput),
        estimateRows(location),
        Fingerprints.mix(query.getKey(relation, "domain"), outer.getLogicalKey()));
  }

  /** Returns the conditions under which a result row belongs to an outer row. */
  List<Scalar> listConditions() {
    List<Scalar> conditions = new ArrayList<>();
    for (int index = 0; index < domain.size(); index++) {
      Variable variable = outerVariables.get(index);
      Comparator comparator = ignoresNull(variable) ? Comparator.EQUAL : Comparator.NOT_DISTINCT;
      conditions.add(new Comparison(comparator, domain.get(index), variable));
    }
    return conditions;
  }

  /** Returns whether the outer rows in which any outer variable is NULL have no result. */
  boolean ignoresNulls() {
    return outerVariables.stream().allMatch(this::ignoresNull);
  }

  private boolean ignoresNull(Variable variable) {
    return isEmptyIfNull(relation, variable);
  }

  private boolean isEmptyIfNull(Relation subtree, Variable variable) {
    return switch (subtree) {
      case Filter filter ->
          Scalars.rejectsNulls(filter.condition(), Set.of(variable))
              || isEmptyIfNull(filter.input(), variable);
      case Aggregate aggregate ->
          (!KeyFilterPushdown.listGroupKeys(aggregate).isEmpty()
                  || query.locator.isPartial(aggregate))
              && isEmptyIfNull(aggregate.input(), variable);
      case Join join when join.kind() != JoinKind.FULL ->
          isEmptyIfNull(join.left(), variable)
              || (join.kind() == JoinKind.INNER && isEmptyIfNull(join.right(), variable));
      case Project _, Limit _, Sort _, Window _, DistinctOn _ ->
          isEmptyIfNull(Relations.listInputs(subtree).getFirst(), variable);
      default -> false;
    };
  }

  private Optional<Location> findLocation() {
    return relation instanceof Limit limit
        ? query
            .locator
            .findLocation(limit.input())
            .filter(location -> query.canEvaluateAtSources(limit, location.sources()))
        : query.locator.findLocation(relation);
  }

  private Estimate estimateRows(Location location) {
    int sourceCount = location.sources().size();
    Estimate once =
        relation instanceof Limit limit
            ? builder.estimator.estimateEarlyStop(
                limit, builder.estimator.estimateRows(limit.input()), sourceCount)
            : builder.estimator.estimateRows(relation);
    double valueCount = outer.getEstimate().countGroups(outerVariables, 1);
    Map<Variable, ValueCounts> restricted = new HashMap<>(once.restricted());
    for (Variable column : once.columns()) {
      ValueCounts values = once.countValues(column);
      double domainSize = Math.max(values.domainSize(), valueCount);
      restricted.put(
          column,
          new ValueCounts(
              values.distinctCount() * valueCount,
              domainSize,
              values.spread(),
              values.widthBytes()));
    }
    for (int index = 0; index < domain.size(); index++) {
      restricted.put(domain.get(index), outer.countValues(outerVariables.get(index)));
    }
    return new Estimate(
        Stream.concat(domain.stream(), relation.columns().stream()).toList(),
        once.rowCount() * valueCount,
        restricted,
        once.sourceShares(),
        once.cost().addSeconds(ITERATION_SECONDS * sourceCount).multiply(Math.max(1, valueCount)),
        once.statistics());
  }
}
