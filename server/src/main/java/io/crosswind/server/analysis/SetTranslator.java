package io.crosswind.server.analysis;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Translates the set operations of one query level. */
record SetTranslator(TreeTranslator translator, Scope scope) {
  private static final int UNION = 1;
  private static final int INTERSECT = 2;

  /** The query's targets name the result's columns as those of the leftmost branch. */
  Relation translateRoot(TreeNode root) {
    Relation relation = translateOperation(root);
    TreeNode leftmost = root;
    while (!leftmost.hasTag("RANGETBLREF")) {
      leftmost = leftmost.getNode("larg");
    }
    scope.defineColumns(leftmost.getInt("rtindex"), relation.columns());
    return relation;
  }

  List<ValueType> readColumnTypes(TreeNode operation) {
    return translator.readTypes(operation, "colTypes", "colTypmods", "colCollations");
  }

  /** Translates an operand, and converts its first columns to {@code types}. */
  Relation translateOperand(TreeNode node, List<ValueType> types) {
    return convertColumns(
        node.hasTag("RANGETBLREF")
            ? translator.translateQuery(getBranchQuery(node), scope)
            : translator.descend(() -> translateOperation(node)),
        types);
  }

  TreeNode getBranchQuery(TreeNode reference) {
    return scope.getEntry(reference.getInt("rtindex")).getNode("subquery");
  }

  Relation convertColumns(Relation relation, List<ValueType> types) {
    var coercions = new Coercions(translator.catalog);
    List<Scalar> values = new ArrayList<>(relation.columns());
    for (int index = 0; index < types.size(); index++) {
      values.set(index, coercions.convertColumn(values.get(index), types.get(index)));
    }
    return translator.createProjection(relation, values);
  }

  private Relation translateOperation(TreeNode operation) {
    List<ValueType> types = readColumnTypes(operation);
    Deque<TreeNode> operands = new ArrayDeque<>();
    TreeNode left = operation;
    do {
      operands.push(left.getNode("rarg"));
      left = left.getNode("larg");
    } while (continuesUnion(left, operation));
    operands.push(left);
    List<Relation> inputs = operands.stream().map(each -> translateOperand(each, types)).toList();
    List<Variable> columns = translator.createVariables(types);
    for (int index = 0; index < columns.size(); index++) {
      translator.rows.recordDefinition(columns.get(index), inputs.getFirst().columns().get(index));
    }
    boolean isAll = operation.isTrue("all");
    SetOperator operator =
        switch (operation.getInt("op")) {
          case UNION -> SetOperator.UNION_ALL;
          case INTERSECT -> isAll ? SetOperator.INTERSECT_ALL : SetOperator.INTERSECT;
          default -> isAll ? SetOperator.EXCEPT_ALL : SetOperator.EXCEPT;
        };
    Relation result = new SetOperation(operator, inputs, columns);
    if (isAll || operator != SetOperator.UNION_ALL) {
      return result;
    }
    return columns.isEmpty()
        ? new Limit(result, List.of(), Limit.NO_OFFSET, Constant.ofBigint(1), false)
        : new Aggregate(result, columns, List.of(), List.of());
  }

  /** A step of another type converts its values twice, which may round them. */
  private static boolean continuesUnion(TreeNode step, TreeNode operation) {
    return step.hasTag("SETOPERATIONSTMT")
        && operation.getInt("op") == UNION
        && step.getInt("op") == UNION
        && (step.isTrue("all") || !operation.isTrue("all"))
        && step.getStrings("colTypes").equals(operation.getStrings("colTypes"))
        && step.getStrings("colCollations").equals(operation.getStrings("colCollations"));
  }
}
