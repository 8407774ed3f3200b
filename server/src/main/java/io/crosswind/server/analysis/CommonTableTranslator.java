package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Translates the WITH clause of one query level. */
record CommonTableTranslator(TreeTranslator translator, Scope scope) {
  // The values of CTEMaterialize.
  private static final int DEFAULT_MATERIALIZATION = 0;
  private static final int MATERIALIZED = 1;

  /** A table that PostgreSQL would materialize ends in a barrier, in case a rule inlines it. */
  Relation translateWith(Supplier<Relation> bodyTranslation) {
    Map<Integer, Relation> definitions = new LinkedHashMap<>();
    for (TreeNode node : scope.query.getNodes("cteList")) {
      Relation definition;
      if (node.isTrue("cterecursive")) {
        definition = translator.descend(() -> translateRecursion(node));
      } else {
        definition = translator.translateQuery(node.getNode("ctequery"), scope);
        int materialization = node.getInt("ctematerialized");
        if (materialization == MATERIALIZED
            || (materialization == DEFAULT_MATERIALIZATION && node.getInt("cterefcount") > 1)) {
          definition = Limit.createBarrier(definition);
        } else if (definition instanceof Relation.Scan scan) {
          // A policy replaces the scan by a barrier, which must not be taken for this table's own.
          definition =
              new Relation.Project(
                  scan, scan.columns().stream().map(Assignment::ofIdentity).toList(), false);
        }
      }
      definitions.put(defineTable(node, definition.columns()), definition);
    }
    Relation relation = bodyTranslation.get();
    for (int tableId : List.copyOf(definitions.keySet()).reversed()) {
      relation = new With(tableId, requireNonNull(definitions.get(tableId)), relation);
    }
    return relation;
  }

  private int defineTable(TreeNode node, List<Variable> columns) {
    int tableId = translator.allocator.createTableId();
    scope.commonTables.put(node.getString("ctename"), new Scope.CommonTable(tableId, columns));
    return tableId;
  }

  private Relation translateRecursion(TreeNode node) {
    var unionScope = new Scope(node.getNode("ctequery"), scope);
    return new CommonTableTranslator(translator, unionScope)
        .translateWith(() -> translateTerms(node, unionScope));
  }

  private Relation translateTerms(TreeNode node, Scope unionScope) {
    var sets = new SetTranslator(translator, unionScope);
    TreeNode union = unionScope.query.getNode("setOperations");
    List<ValueType> types = sets.readColumnTypes(union);
    var paths = new SearchPaths(translator, node, unionScope, types.size());
    Relation base = paths.extendBase(sets.translateOperand(union.getNode("larg"), types));
    List<ValueType> allTypes =
        base.columns().stream().map(column -> Types.removeModifier(column.type())).toList();
    int tableId = defineTable(node, translator.createVariables(allTypes));
    Relation step;
    if (allTypes.size() == types.size()) {
      step = sets.translateOperand(union.getNode("rarg"), types);
    } else {
      TreeNode query = paths.exposePreviousRow(union.getNode("rarg"), allTypes.size());
      step =
          paths.extendStep(
              sets.convertColumns(translator.translateQuery(query, unionScope), types));
    }
    return new Recursion(
        tableId, base, step, !union.isTrue("all"), translator.createVariables(allTypes));
  }
}
