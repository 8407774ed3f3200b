package io.crosswind.planner.validation;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.rules.Rule;
import io.crosswind.planner.rules.RuleTrace;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class PlanValidatorTest {
  private static final Variable ID = new Variable(1, Types.BIGINT);
  private static final Variable NAME = new Variable(2, Types.TEXT);
  private static final Variable RESULT = new Variable(3, Types.BIGINT);
  private static final Relation IDS = Values.createEmpty(List.of(ID));
  private static final Relation NAMES = Values.createEmpty(List.of(NAME));
  private static final Relation CORRELATED_NAMES = new Filter(NAMES, new NullTest(ID, true));

  static Stream<Arguments> listInvalidPlans() {
    return Stream.of(
        arguments(CORRELATED_NAMES, "is not in scope"),
        arguments(new Join(JoinKind.FULL, IDS, CORRELATED_NAMES, Constant.TRUE), "is not in scope"),
        arguments(
            new Join(JoinKind.INNER, CORRELATED_NAMES, IDS, Constant.TRUE), "is not in scope"),
        arguments(computeResult(IDS, new Variable(ID.id(), Types.INTEGER)), "is not in scope"),
        arguments(new Limit(IDS, List.of(), Limit.NO_OFFSET, ID, false), "is not in scope"),
        arguments(new Join(JoinKind.INNER, IDS, IDS, Constant.TRUE), "is defined again"),
        arguments(
            new Sort(IDS, List.of(new SortKey(NAME, false, false))), "not a column of the input"),
        arguments(new Filter(IDS, ID), "expected type boolean, got bigint"),
        arguments(computeResult(NAMES, NAME), "expected type bigint, got text"),
        arguments(
            computeResult(IDS, new Subquery(SubqueryKind.SCALAR, NAMES, null, Types.BIGINT)),
            "expected type bigint, got text"),
        arguments(
            new SetOperation(SetOperator.UNION_ALL, List.of(IDS, NAMES), List.of(RESULT)),
            "expected type bigint, got text"),
        arguments(new CommonTableScan(7, List.of(ID)), "common table 7 is not in scope"),
        arguments(new With(7, IDS, new CommonTableScan(7, List.of(RESULT, NAME))), "1 values"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidPlans")
  void rejectsInvalidPlan(Relation plan, String expectedMessage) {
    assertThatIllegalStateException()
        .isThrownBy(() -> PlanValidator.validatePlan("the test", plan))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void acceptsCorrelatedInputsAndSubqueries() {
    var exists = new Subquery(SubqueryKind.EXISTS, CORRELATED_NAMES, null, Types.BOOLEAN);
    assertThatNoException()
        .isThrownBy(() -> {
          PlanValidator.validatePlan("the test", new Filter(IDS, exists));
          PlanValidator.validatePlan(
              "the test", new Join(JoinKind.LEFT, IDS, CORRELATED_NAMES, Constant.TRUE));
          PlanValidator.validateRewrite("Identity", CORRELATED_NAMES, CORRELATED_NAMES);
        });
  }

  /** Also fails if the build does not turn the validator on. */
  @Test
  void namesTheRuleThatBreaksAPlan() {
    assertThatIllegalStateException()
        .isThrownBy(() -> RuleTrace.NONE.applyRule(Rule.of("ReplaceInput", _ -> NAMES), IDS))
        .withMessageContaining("after rule ReplaceInput: the columns changed");
    assertThatIllegalStateException()
        .isThrownBy(
            () -> RuleTrace.NONE.applyRule(Rule.of("AddFilter", _ -> CORRELATED_NAMES), NAMES))
        .withMessageContainingAll("after rule AddFilter", "is not in scope");
  }

  private static Relation computeResult(Relation input, Scalar value) {
    return new Project(input, List.of(new Assignment(RESULT, value)), false);
  }
}
