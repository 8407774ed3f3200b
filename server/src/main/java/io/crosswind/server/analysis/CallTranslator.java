package io.crosswind.server.analysis;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.algebra.WindowFrame.Bound;
import io.crosswind.planner.algebra.WindowFrame.BoundKind;
import io.crosswind.planner.algebra.WindowFrame.Exclusion;
import io.crosswind.planner.algebra.WindowFrame.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates aggregate calls, window calls and their clauses. A call becomes a variable. */
record CallTranslator(TreeTranslator translator, Scope scope) {
  // The FRAMEOPTION bits of parsenodes.h. Each END bit is the START bit shifted left by one.
  private static final int ROWS = 0x4;
  private static final int GROUPS = 0x8;
  private static final int START_UNBOUNDED_PRECEDING = 0x20;
  private static final int START_UNBOUNDED_FOLLOWING = 0x80;
  private static final int START_CURRENT_ROW = 0x200;
  private static final int START_OFFSET_PRECEDING = 0x800;
  private static final int EXCLUSION_SHIFT = 15;
  private static final List<Exclusion> EXCLUSIONS =
      List.of(Exclusion.NO_OTHERS, Exclusion.CURRENT_ROW, Exclusion.GROUP, Exclusion.TIES);

  /** Adds the call to the query level that it belongs to, which may be an outer one. */
  Scalar addAggregate(TreeNode node) {
    Scope owner = scope.getAncestor(node.getInt("agglevelsup"));
    if (node.hasTag("GROUPINGFUNC") && !owner.query.hasField("groupingSets")) {
      return new Constant("0", Types.INTEGER);
    }
    boolean wasInCall = owner.isInAggregateCall;
    owner.isInAggregateCall = true;
    AggregateCall call =
        node.hasTag("AGGREF") ? translateAggregate(node, owner) : translateGrouping(node, owner);
    owner.isInAggregateCall = wasInCall;
    owner.aggregateCalls.add(call);
    return call.variable();
  }

  private AggregateCall translateGrouping(TreeNode node, Scope owner) {
    return AggregateCall.of(
        translator.allocator.createVariable(Types.INTEGER),
        Routine.GROUPING,
        node.getNumbers("refs").stream()
            .map(reference -> owner.groupKeys.get(reference.intValue()))
            .toArray(Scalar[]::new));
  }

  private AggregateCall translateAggregate(TreeNode node, Scope owner) {
    ExpressionTranslator expressions = translator.expressions;
    Scalar filter = expressions.translateOptional(node.findNode("aggfilter"), scope);
    boolean isWithinGroup = !node.getString("aggkind").equals("n");
    List<TreeNode> entries = node.getNodes("args");
    List<Scalar> values =
        expressions.translateAll(Lists.transform(entries, entry -> entry.getNode("expr")), scope);
    int argumentCount = (int) entries.stream().filter(entry -> !entry.isTrue("resjunk")).count();
    if (!isWithinGroup) {
      List<Scalar> unified =
          new Coercions(translator.catalog)
              .unifyCollations(values.subList(0, argumentCount), node.getOid("inputcollid"));
      IntStream.range(0, argumentCount).forEach(index -> values.set(index, unified.get(index)));
    }
    List<SortKey> order = new ArrayList<>();
    for (TreeNode clause : node.getNodes("aggorder")) {
      int index =
          Iterables.indexOf(
              entries,
              entry -> entry.getInt("ressortgroupref") == clause.getInt("tleSortGroupRef"));
      Scalar value = values.get(index);
      // The call must not evaluate its sort key for the rows that its filter rejects.
      if (filter != null && Scalars.canFail(value)) {
        value =
            new Case(
                List.of(filter), List.of(value, new Constant(null, value.type())), value.type());
      }
      Variable key = addAggregateInput(applyOrdering(value, clause), owner);
      order.add(createSortKey(key, clause));
      values.set(index, key);
    }
    // Direct arguments are evaluated for each group.
    owner.isInAggregateCall = false;
    return new AggregateCall(
        translator.allocator.createVariable(expressions.readType(node, "aggtype", "", "aggcollid")),
        expressions.getFunction(node.getOid("aggfnoid")),
        isWithinGroup
            ? expressions.translateAll(node.getNodes("aggdirectargs"), scope)
            : List.copyOf(values.subList(0, argumentCount)),
        node.hasField("aggdistinct"),
        order,
        isWithinGroup,
        filter);
  }

  /** Returns a column of the aggregation's input that has {@code value}. */
  Variable addAggregateInput(Scalar value, Scope owner) {
    if (value instanceof Variable variable
        && owner.columns.values().stream().anyMatch(entry -> entry.containsValue(variable))) {
      return variable;
    }
    owner.aggregateInputs.add(translator.createAssignment(value));
    return owner.aggregateInputs.getLast().variable();
  }

  Variable addWindowCall(TreeNode node) {
    ExpressionTranslator expressions = translator.expressions;
    var call =
        new WindowCall(
            translator.allocator.createVariable(
                expressions.readType(node, "wintype", "", "wincollid")),
            expressions.getFunction(node.getOid("winfnoid")),
            expressions.translateOperands(node, "args", "inputcollid", scope),
            expressions.translateOptional(node.findNode("aggfilter"), scope));
    scope.windowCalls.computeIfAbsent(node.getInt("winref"), _ -> new ArrayList<>()).add(call);
    return call.variable();
  }

  WindowFrame translateFrame(TreeNode clause) {
    int options = clause.getInt("frameOptions");
    int exclusionBits = options >> EXCLUSION_SHIFT;
    return scope.keyMatcher.translateWithoutKeys(() ->
        new WindowFrame(
            (options & ROWS) != 0 ? Unit.ROWS : (options & GROUPS) != 0 ? Unit.GROUPS : Unit.RANGE,
            translateBound(options, clause.findNode("startOffset")),
            translateBound(options >> 1, clause.findNode("endOffset")),
            EXCLUSIONS.get(Integer.SIZE - Integer.numberOfLeadingZeros(exclusionBits))));
  }

  private Bound translateBound(int options, @Nullable TreeNode offset) {
    BoundKind kind = BoundKind.FOLLOWING;
    if ((options & START_UNBOUNDED_PRECEDING) != 0) {
      kind = BoundKind.UNBOUNDED_PRECEDING;
    } else if ((options & START_UNBOUNDED_FOLLOWING) != 0) {
      kind = BoundKind.UNBOUNDED_FOLLOWING;
    } else if ((options & START_CURRENT_ROW) != 0) {
      kind = BoundKind.CURRENT_ROW;
    } else if ((options & START_OFFSET_PRECEDING) != 0) {
      kind = BoundKind.PRECEDING;
    }
    return new Bound(kind, translator.expressions.translateOptional(offset, scope));
  }

  /** Returns a value whose default order is that of {@code value} under the clause's operator. */
  Scalar applyOrdering(Scalar value, TreeNode clause) {
    String symbol = getSortOperator(clause);
    return switch (symbol) {
      case "<", ">", "#<#", "#>#" -> value; // The last two are the default order of hstore.
      case "~<~", "~>~" -> Coercions.applyCollation(value, "pg_catalog.\"C\"");
      default -> throw TreeTranslator.refuseFeature("ORDER BY ... USING " + symbol);
    };
  }

  SortKey createSortKey(Variable variable, TreeNode clause) {
    return new SortKey(
        variable, getSortOperator(clause).contains(">"), clause.isTrue("nulls_first"));
  }

  private String getSortOperator(TreeNode clause) {
    return translator.catalog.getOperator(clause.getOid("sortop")).routine().name();
  }
}
