package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.cardinality.RelationEstimator;
import io.crosswind.planner.dataflow.Capabilities;
import io.crosswind.planner.dataflow.ErrorFlags;
import io.crosswind.planner.dataflow.GuardFlags;
import io.crosswind.planner.dialect.Dialect;
import io.crosswind.planner.dialect.mysql.DeferredErrors;
import io.crosswind.planner.locality.LocalityRewriter;
import io.crosswind.planner.locality.Locator;
import io.crosswind.planner.plan.JavaSupport;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.rules.Normalizer;
import io.crosswind.planner.rules.Rule;
import io.crosswind.planner.rules.RuleTrace;
import io.crosswind.planner.rules.SourceClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A normalized query, with what all its physical plans share. Not thread-safe. */
public final class LogicalQuery implements Capabilities {
  final PlanningRequest request;
  final VariableAllocator allocator;
  final Dialect dialect;
  final JavaSupport javaSupport;
  final Locator locator;
  final RelationEstimator estimator;
  final LocalityRewriter localityRewriter;
  final Relation root;
  final long constantsHash;
  private final Set<String> sources = new LinkedHashSet<>();
  private final boolean allowsNodeStages;
  private final IdentityHashMap<Relation, Map<Object, Object>> derivedValues =
      new IdentityHashMap<>();
  private final Map<Long, Integer> guardFailureCounts;
  private final IdentityHashMap<Relation, Integer> relationIds;
  private final Relation normalized;
  private final Set<TableName> deferringTables;
  private final boolean allowsSourceJoins;

  public LogicalQuery(PlanningRequest request) {
    this(request, null);
  }

  /** With an {@code original}, creates its {@link #withoutSourceJoins} variant. */
  private LogicalQuery(PlanningRequest input, @Nullable LogicalQuery original) {
    allowsSourceJoins = original == null;
    guardFailureCounts = original == null ? new HashMap<>() : original.guardFailureCounts;
    relationIds = original == null ? new IdentityHashMap<>() : original.relationIds;
    allocator =
        original == null ? new VariableAllocator(input.nextVariableId()) : original.allocator;
    if (original == null) {
      var guards = new GuardFlags(input.relation(), input.catalog());
      request = input.withCatalog(guards.getCatalog());
      Relation unchecked = Normalizer.normalize(request, allocator);
      guards.checkLostColumns(unchecked);
      SourceClock.checkSources(request.relation(), unchecked, request.catalog());
      Locator uncheckedLocator = createLocator(unchecked, this::isPushdownEnabled);
      deferringTables =
          DeferredErrors.listDeferringTables(
              request.relation(), unchecked, request.catalog(), uncheckedLocator);
      var flags = new ErrorFlags(guards, allocator);
      normalized =
          flags.addChecks(
              DeferredErrors.addChecks(
                  unchecked, request.catalog(), deferringTables, uncheckedLocator, flags));
    } else {
      request = input;
      deferringTables = original.deferringTables;
      normalized = original.normalized;
    }
    dialect = new SourceDialects(request, Relations.listScans(normalized), deferringTables);
    javaSupport = new JavaSupport(request.settings(), request.catalog().locale());
    locator = new Locator(request.catalog(), dialect, this::isPushdownEnabled);
    estimator = original == null ? new RelationEstimator(request.catalog()) : original.estimator;
    localityRewriter = new LocalityRewriter(locator, estimator, allocator, allowsEarlyErrors());

    for (Scan scan : Relations.listScans(normalized)) {
      locator.findLocation(scan).ifPresent(location -> sources.addAll(location.sources()));
    }
    constantsHash = Fingerprints.hashConstants(normalized);
    SessionSettings settings = request.settings();
    allowsNodeStages =
        !request.options().disabledRewrites().contains(Rewrite.ALL)
            && settings.equals(settings.toPortable())
            && sources.stream().allMatch(dialect::printsSessionText)
            && (!hasTimestampsWithZone(normalized)
                || request
                    .timeZones()
                    .agreeOn(
                        sources.stream().filter(dialect::hasTimeZoneRules).toList(),
                        settings.timeZone()));
    Rule splitting = Rule.of("SplitDisjunctions", new DisjunctionSplitter(this)::splitDisjunctions);
    Relation reduced = new WideColumns(this).reduceTransfers(normalized);
    root = groupByLocation(RuleTrace.NONE.applyRule(splitting, reduced));
  }

  public RelationEstimator getEstimator() {
    return estimator;
  }

  /** Returns whether a source joins some of its tables, which the nodes could do instead. */
  public boolean hasSourceJoin() {
    return allowsNodeStages
        && derive(
            root,
            "source join",
            () ->
                Relations.contains(
                        root,
                        each ->
                            each instanceof Join join
                                && locator.isLocal(join.left())
                                && locator.isLocal(join.right())
                                && locator.isLocal(join))
                    && canJoinHiddenRowsAtNodes());
  }

  /** A join inside a barrier stays at a MySQL source if a node would see unmappable values. */
  private boolean canJoinHiddenRowsAtNodes() {
    Locator withoutJoins =
        createLocator(normalized, each -> !(each instanceof Join) && isPushdownEnabled(each));
    return DeferredErrors.listDeferringTables(
            request.relation(), normalized, request.catalog(), withoutJoins)
        .isEmpty();
  }

  private Locator createLocator(Relation query, Predicate<Relation> isAllowed) {
    return new Locator(
        request.catalog(),
        new SourceDialects(request, Relations.listScans(query), Set.of()),
        isAllowed);
  }

  /**
   * Returns this query with all its joins at the nodes. The two share their corrections, and the
   * keys of their common subtrees.
   */
  public LogicalQuery withoutSourceJoins() {
    return derive(root, "without source joins", () -> new LogicalQuery(request, this));
  }

  public Set<String> listSources() {
    return sources;
  }

  /** Makes later plans assume less than the guard {@code guardId}, which has failed. */
  public void recordGuardFailure(long guardId) {
    guardFailureCounts.merge(guardId, 1, Integer::sum);
  }

  int countGuardFailures(long guardId) {
    return guardFailureCounts.getOrDefault(guardId, 0);
  }

  /**
   * Returns false if one stage in the private PostgreSQL must do all that the sources do not,
   * because the text of a value would change between nodes.
   */
  boolean allowsNodeStages() {
    return allowsNodeStages;
  }

  /** Returns false after a data error, which an evaluation that no row needs may have raised. */
  boolean allowsEarlyErrors() {
    return Collections.disjoint(
        request.options().disabledRewrites(), List.of(Normalizer.FALLIBLE_PUSHDOWN, Rewrite.ALL));
  }

  /** Returns whether {@code scalar} may be evaluated for rows that a join will remove. */
  boolean canEvaluateEarly(Scalar scalar) {
    return Scalars.canEvaluateEarly(scalar, allowsEarlyErrors());
  }

  boolean isEnabled(Rewrite rewrite) {
    Set<String> disabled = request.options().disabledRewrites();
    return disabled.isEmpty()
        || !(disabled.contains(Rewrite.ALL) || disabled.contains(rewrite.getOptionName()));
  }

  /** Returns a rewritten subtree in the form that the physical planners expect. */
  Relation normalize(Relation relation) {
    return groupByLocation(Normalizer.applyRules(relation, request, allocator));
  }

  private Relation groupByLocation(Relation relation) {
    return RuleTrace.NONE.applyRule(
        Rule.of("GroupByLocation", localityRewriter::rewrite), relation);
  }

  /** Computes a value once for a subtree, so that all plans share its variables and identity. */
  @SuppressWarnings("unchecked")
  <T> T derive(Relation relation, Object tag, Supplier<T> supplier) {
    Map<Object, Object> values = derivedValues.computeIfAbsent(relation, _ -> new HashMap<>());
    Object value = values.get(tag);
    if (value == null) {
      value = requireNonNull(supplier.get());
      values.put(tag, value);
    }
    return (T) value;
  }

  /** Returns a key that identifies one use of a subtree in all plans. */
  long getKey(Relation relation, String purpose) {
    return Fingerprints.mix(
        relationIds.computeIfAbsent(relation, _ -> relationIds.size() + 1), purpose.hashCode());
  }

  long getShape(Relation relation) {
    return derive(relation, "shape", () -> Fingerprints.hashRelation(relation));
  }

  Set<Variable> listFreeVariables(Relation relation) {
    return derive(relation, "free", () -> Relations.listFreeVariables(relation));
  }

  boolean canSendValues(ValueType type, Dialect.ParameterUse use, List<String> targetSources) {
    return targetSources.stream().allMatch(source -> dialect.canSendValues(type, use, source));
  }

  double getMaxParameterBytes(List<String> targetSources) {
    return targetSources.stream()
        .mapToDouble(dialect::getMaxParameterBytes)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  boolean canCorrelate(List<String> targetSources) {
    return targetSources.stream().allMatch(dialect::canCorrelate);
  }

  @Override
  public boolean canEvaluateAtSources(Relation operator, List<String> targetSources) {
    return !Relations.hasSubquery(operator) && locator.canEvaluate(operator, targetSources);
  }

  @Override
  public boolean canEvaluateInJava(Relation operator) {
    return allowsNodeStages
        && isEnabled(Rewrite.JAVA_OPERATORS)
        && javaSupport.canEvaluateOperator(operator);
  }

  private boolean isPushdownEnabled(Relation operator) {
    return switch (operator) {
      case Scan _ -> true;
      case Filter _, Project _ -> isEnabled(Rewrite.FILTER_PUSHDOWN);
      case Join _ -> allowsSourceJoins && isEnabled(Rewrite.JOIN_PUSHDOWN);
      default -> isEnabled(Rewrite.SUBTREE_PUSHDOWN);
    };
  }

  /** Any type but a built-in scalar may contain one. */
  private static boolean hasTimestampsWithZone(Relation relation) {
    return Relations.contains(
        relation,
        operator ->
            Relations.listDefinedVariables(operator).stream()
                .map(Variable::type)
                .anyMatch(type ->
                    !Types.isOrderedScalar(type) || Types.hasSameBase(type, Types.TIMESTAMPTZ)));
  }
}
