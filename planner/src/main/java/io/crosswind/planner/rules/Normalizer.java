package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.FallibleVariables;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.validation.PlanValidator;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Applies the logical rules in a fixed order. */
public final class Normalizer {
  /**
   * The name under which a session disables the pushdown of conditions that can fail. Such a
   * condition then sees only the rows that the joins below it yield.
   */
  public static final String FALLIBLE_PUSHDOWN = "fallible_pushdown";

  private final PlanningRequest request;
  private final VariableAllocator allocator;
  private final RuleTrace trace;
  private Relation relation;

  private Normalizer(
      Relation relation, PlanningRequest request, VariableAllocator allocator, RuleTrace trace) {
    this.relation = relation;
    this.request = request;
    this.allocator = allocator;
    this.trace = trace;
  }

  /** Binds the query of {@code request} and applies the rules. */
  public static Relation normalize(PlanningRequest request, VariableAllocator allocator) {
    return normalize(request, allocator, RuleTrace.NONE);
  }

  /** Records the rules in {@code trace}. */
  public static Relation normalize(
      PlanningRequest request, VariableAllocator allocator, RuleTrace trace) {
    if (PlanValidator.IS_ENABLED) {
      PlanValidator.validatePlan("analysis", request.relation());
    }
    var normalizer = new Normalizer(request.relation(), request, allocator, trace);
    normalizer.applyRule("BindQuery", _ -> QueryBinder.bindQuery(request, allocator));
    normalizer.applyRules(/* isResult= */ true);
    // A second application would add a second reduction.
    if (normalizer.isEnabled(Rewrite.SUBQUERY_FLATTENING)
        && normalizer.hasOperator(ArrayJoins::isCandidate)) {
      normalizer.applyRule("ExpandArrayJoins", new ArrayJoins(allocator)::expandArrays);
      normalizer.applyRules(/* isResult= */ false);
    }
    // It comes last, because other rules would move the rows above the joins again.
    if (normalizer.hasOperator(WideRows::isTooWide)) {
      normalizer.applyRule(
          Rule.ofOperators("PackWideRows", each -> WideRows.packRows(each, allocator)));
      normalizer.applyRule(createPruningRule(/* keepsNestedOrder= */ true));
    }
    return OutputFunctions.formatResult(normalizer.relation, request.catalog(), allocator);
  }

  /** Keeps the columns of {@code subtree}, which may have free variables and common tables. */
  public static Relation applyRules(
      Relation subtree, PlanningRequest request, VariableAllocator allocator) {
    return new Normalizer(subtree, request, allocator, RuleTrace.NONE)
        .applyRules(/* isResult= */ false);
  }

  /**
   * Prepares a query that PostgreSQL plans as a whole. It undoes only what would keep PostgreSQL
   * from planning the query as it would the client's text: every printed WITH query is
   * materialized.
   */
  public static Relation flatten(Relation query, VariableAllocator allocator) {
    Relation pruned =
        RuleTrace.NONE.applyRule(
            createPruningRule(/* keepsNestedOrder= */ true),
            VolatileWindowKeys.resolveReferences(query));
    return RuleTrace.NONE.applyRule(createInliningRule(allocator), pruned);
  }

  private static Rule createPruningRule(boolean keepsNestedOrder) {
    return Rule.of("PruneColumns", plan -> new ColumnPruner(keepsNestedOrder).pruneColumns(plan));
  }

  private static Rule createInliningRule(VariableAllocator allocator) {
    return Rule.of("InlineCommonTables", plan -> CommonTables.inlineCheapTables(plan, allocator));
  }

  /** {@code isResult} tells whether the relation is a whole query that no rule has changed. */
  private Relation applyRules(boolean isResult) {
    boolean isTopLevelUnion = new ResultUnions(relation).isTopLevelUnion(relation);
    // The fallback plan is one statement, in which PostgreSQL appends the branches in order, and
    // evaluates none beyond a LIMIT.
    boolean isFallback = !isEnabled(Rewrite.ALL);
    var constraints = new Constraints(request.catalog());
    applyRule(createPruningRule(/* keepsNestedOrder= */ true));
    applyRule("SimplifyExpressions", ExpressionSimplifier::simplifyExpressions);
    boolean isFlattening = isEnabled(Rewrite.SUBQUERY_FLATTENING);
    if (isFlattening && hasOperator(With.class::isInstance)) {
      applyRule(createInliningRule(allocator));
    }
    simplifyOperators();
    pushPredicates(false);
    // No condition moves below the row numbers that this rule adds, so it follows the pushdown.
    applyRule(
        "PropagateSortKeys", each -> SortKeyPropagator.propagateKeys(each, constraints, allocator));
    if (isResult && !isFallback) {
      applyRule(
          "SortUnionResult",
          each -> SortKeyPropagator.sortUnionResult(each, isTopLevelUnion, constraints, allocator));
      applyRule(
          "SortJoinResult", each -> SortKeyPropagator.sortJoinResult(each, constraints, allocator));
    }
    if (isFallback) {
      applyRule(Rule.ofOperators("AddConditionBarriers", LateConditions::addBarrier));
      applyRule(Rule.ofOperators("PreserveJoinOrder", LateConditions::preserveJoinOrder));
    }
    if (!isEnabled(FALLIBLE_PUSHDOWN)) {
      applyRule(Rule.ofOperators("LimitByKeyPrefix", LateConditions::limitByKeyPrefix));
    }
    if (isFlattening && hasOperator(Normalizer::isNested)) {
      applyRule(createPruningRule(/* keepsNestedOrder= */ false));
      applyRule(
          "UnnestSubqueries",
          new SubqueryUnnester(constraints, allocator, isEnabled(FALLIBLE_PUSHDOWN))
              ::unnestSubqueries);
      simplifyOperators();
      pushPredicates(true);
    }
    if (isEnabled(Rewrite.PARTITION_PRUNING)) {
      applyRule("PrunePartitions", new PartitionPruner(request.catalog())::prunePartitions);
    }
    simplifyOperators();
    applyRule(createPruningRule(/* keepsNestedOrder= */ isFallback));
    simplifyOperators();
    if (isEnabled(Rewrite.TOP_N_PUSHDOWN) && hasOperator(Relations::isBarrier)) {
      applyRule(Rule.ofOperators("PushComparisonsIntoBarriers", Barriers::pushComparisons));
    }
    if (isEnabled(Rewrite.TOP_N_PUSHDOWN) && hasOperator(Window.class::isInstance)) {
      applyRule("LimitWindows", WindowLimits::limitWindows);
    }
    return relation;
  }

  private static boolean isNested(Relation operator) {
    return Relations.hasSubquery(operator)
        || (operator instanceof Join join && Relations.isDependent(join));
  }

  private void simplifyOperators() {
    applyRule(
        Rule.ofOperators(
            "SimplifyOperators",
            operator ->
                ProjectionMerger.mergeInputs(
                    OperatorSimplifier.simplifyOperator(operator),
                    OperatorSimplifier::simplifyOperator)));
  }

  /**
   * A correlated condition hinders decorrelation if it is copied or enters a barrier, so both come
   * after it.
   */
  private void pushPredicates(boolean copiesCorrelations) {
    if (isEnabled(Rewrite.FILTER_PUSHDOWN)) {
      var inference =
          new PredicateInference(isEnabled(Rewrite.FILTER_PROPAGATION), copiesCorrelations);
      Set<Variable> outerVariables =
          copiesCorrelations && hasOperator(Relations::isBarrier)
              ? FallibleVariables.listLeakproofVariables(relation)
              : Set.of();
      applyRule(
          "PushPredicates",
          new PredicatePushdown(inference, allocator, isEnabled(FALLIBLE_PUSHDOWN), outerVariables)
              ::pushPredicates);
      simplifyOperators();
    }
  }

  private void applyRule(String name, UnaryOperator<Relation> rewrite) {
    applyRule(Rule.of(name, rewrite));
  }

  private void applyRule(Rule rule) {
    relation = trace.applyRule(rule, relation);
  }

  private boolean hasOperator(Predicate<Relation> predicate) {
    return Relations.contains(relation, predicate);
  }

  private boolean isEnabled(Rewrite rewrite) {
    return isEnabled(rewrite.getOptionName());
  }

  private boolean isEnabled(String rewriteName) {
    Set<String> disabled = request.options().disabledRewrites();
    return !disabled.contains(rewriteName) && !disabled.contains(Rewrite.ALL);
  }
}
