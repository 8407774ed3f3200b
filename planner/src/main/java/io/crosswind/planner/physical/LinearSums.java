package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.NullTest;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Splits the sums and counts that read both one member of a join and others. The member's part is
 * summed below the join; the others' conditions and factors apply to those sums above it.
 */
final class LinearSums {
  private static final Constant ONE = Constant.ofBigint(1);

  private final VariableAllocator allocator;
  private final List<Variable> memberColumns;
  private final Map<Variable, Scalar> values;

  final List<AggregateCall> partialCalls = new ArrayList<>();
  final List<AggregateCall> mergeCalls = new ArrayList<>();

  /** The argument of each merge call, over the partial calls and the other members' columns. */
  final List<Assignment> terms = new ArrayList<>();

  /** The value of each split call's variable, over the merge calls. */
  final Map<Variable, Scalar> finalValues = new HashMap<>();

  /** {@code values} has the aggregate's input columns as expressions over the join. */
  LinearSums(
      VariableAllocator allocator, List<Variable> memberColumns, Map<Variable, Scalar> values) {
    this.allocator = allocator;
    this.memberColumns = memberColumns;
    this.values = values;
  }

  /** Returns whether {@code call} needs such a split and has got one. */
  boolean trySplit(AggregateCall call) {
    Scalar summand = findSummand(call);
    if (summand == null
        || isInMember(summand)
        || Scalars.needsGuard(summand)
        || Scalars.isVolatile(summand)
        || Scalars.hasSubquery(summand)) {
      return false;
    }
    List<AggregateCall> ownCalls = new ArrayList<>();
    Scalar term = sumOverGroup(summand, ownCalls);
    if (term == null) {
      return false;
    }
    partialCalls.addAll(ownCalls);
    terms.add(new Assignment(allocator.createVariable(term.type()), term));
    Scalar total = addSum(mergeCalls, terms.getLast().variable());
    boolean isCount = call.routine().name().equals("count");
    finalValues.put(
        call.variable(),
        Scalars.createCast(
            isCount
                ? new Coalesce(List.of(total, new Constant("0", Types.NUMERIC)), Types.NUMERIC)
                : total,
            call.variable().type()));
    return true;
  }

  /** Returns the exact number whose sum is the result of {@code call}, or null. */
  private @Nullable Scalar findSummand(AggregateCall call) {
    String name = call.routine().name();
    if (call.routine().schema() != null
        || call.isDistinct()
        || !call.order().isEmpty()
        || !(name.equals("count") || name.equals("sum"))) {
      return null;
    }
    List<Scalar> conditions =
        new ArrayList<>(
            Scalars.listConjuncts(Objects.requireNonNullElse(call.filter(), Constant.TRUE)));
    Scalar summand = ONE;
    if (name.equals("count")) {
      call.arguments().forEach(argument -> conditions.add(new NullTest(argument, false)));
    } else {
      summand = Scalars.substitute(call.arguments().getFirst(), values);
    }
    conditions.replaceAll(condition -> Scalars.substitute(condition, values));
    // The member's own conditions are innermost, so that they stay in its part.
    for (boolean isOwn : List.of(true, false)) {
      List<Scalar> group = conditions.stream().filter(each -> isInMember(each) == isOwn).toList();
      if (!group.isEmpty()) {
        summand =
            new Case(
                List.of(Scalars.conjoin(group)),
                List.of(summand, new Constant(null, summand.type())),
                summand.type());
      }
    }
    return Types.isExactNumber(summand.type()) ? summand : null;
  }

  /** Returns the sum of {@code summand} over the member's rows with equal keys, or null. */
  private @Nullable Scalar sumOverGroup(Scalar summand, List<AggregateCall> calls) {
    if (isInMember(summand)) {
      return addSum(calls, summand);
    }
    if (summand instanceof Case(var conditions, var results, var type)
        && conditions.stream().allMatch(this::isOutsideMember)
        // The member evaluates each result without the conditions that guard it.
        && results.stream().noneMatch(Scalars::canFail)) {
      List<Scalar> sums = new ArrayList<>();
      for (Scalar result : results) {
        Scalar sum = sumOverGroup(result, calls);
        if (sum == null) {
          return null;
        }
        sums.add(sum);
      }
      return new Case(conditions, sums, AggregateSplitter.getSumType(type));
    }
    List<Scalar> factors =
        summand instanceof Call product && product.routine().implementation().equals("numeric_mul")
            ? product.arguments()
            : List.of(summand, ONE);
    for (List<Scalar> pair : List.of(factors, factors.reversed())) {
      if (isOutsideMember(pair.getFirst())
          && isFinite(pair.getFirst())
          && isInMember(pair.getLast())) {
        Scalar sum = Scalars.createCast(addSum(calls, pair.getLast()), Types.NUMERIC);
        return Scalars.createCast(
            AggregateSplitter.computeNumeric(
                "*", Scalars.createCast(pair.getFirst(), Types.NUMERIC), sum),
            AggregateSplitter.getSumType(summand.type()));
      }
    }
    return null;
  }

  /** Multiplication by infinity does not distribute over a sum that has a zero. */
  private static boolean isFinite(Scalar factor) {
    return !factor.type().equals(Types.NUMERIC)
        || (factor instanceof Call cast
            && cast.routine().syntax() == Routine.Syntax.CAST
            && Types.isInteger(cast.arguments().getFirst().type()));
  }

  private Variable addSum(List<AggregateCall> calls, Scalar argument) {
    Variable sum = allocator.createVariable(AggregateSplitter.getSumType(argument.type()));
    calls.add(
        AggregateCall.of(
            sum, Routine.ofFunction("sum", Types.getBaseName(argument.type())), argument));
    return sum;
  }

  private boolean isInMember(Scalar scalar) {
    return memberColumns.containsAll(Scalars.listVariables(scalar));
  }

  private boolean isOutsideMember(Scalar scalar) {
    return Collections.disjoint(memberColumns, Scalars.listVariables(scalar));
  }
}
