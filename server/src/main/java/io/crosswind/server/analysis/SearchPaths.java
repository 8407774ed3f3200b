package io.crosswind.server.analysis;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.ArrayConstructor;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the columns of SEARCH and CYCLE to a recursive table, as rewriteSearchCycle.c does. They are
 * the sequence, the cycle mark and the path, and for BREADTH FIRST a hidden last column, the depth.
 *
 * @param columnCount the number of the table's own columns
 */
record SearchPaths(TreeTranslator translator, TreeNode table, Scope scope, int columnCount) {
  private static final ValueType PATH_TYPE = Types.arrayOf(Types.RECORD);

  Relation extendBase(Relation base) {
    return extendTerm(base, null);
  }

  /** {@code step} ends in the added columns of the previous row. */
  Relation extendStep(Relation step) {
    List<Variable> previous = step.columns().subList(columnCount, step.columns().size());
    TreeNode cycle = table.findNode("cycle_clause");
    if (cycle == null) {
      return extendTerm(step, previous);
    }
    Variable mark = previous.get(table.hasField("search_clause") ? 1 : 0);
    Scalar isOpen =
        new Comparison(Comparator.NOT_EQUAL, mark, translateField(cycle, "cycle_mark_value"));
    return extendTerm(new Filter(step, isOpen), previous);
  }

  /** Returns the recursive term's query with the working table's added columns as outputs. */
  TreeNode exposePreviousRow(TreeNode term, int totalColumnCount) {
    TreeNode query = scope.getEntry(term.getInt("rtindex")).getNode("subquery");
    int entryIndex =
        1 + Iterables.indexOf(query.getNodes("rtable"), each -> each.isTrue("self_reference"));
    if (entryIndex == 0) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "with a SEARCH or CYCLE clause, the recursive reference to WITH query \"%s\" must be at the top level of its right-hand SELECT"
              .formatted(table.getString("ctename")));
    }
    List<TreeNode> targets = new ArrayList<>(query.getNodes("targetList"));
    List<TreeNode> distinctClauses = new ArrayList<>(query.getNodes("distinctClause"));
    for (int number = columnCount + 1; number <= totalColumnCount; number++) {
      var column =
          new TreeNode(
              "VAR", Map.of("varno", "" + entryIndex, "varattno", "" + number, "varlevelsup", "0"));
      String reference = Integer.toString(-number);
      targets.add(
          new TreeNode("TARGETENTRY", Map.of("expr", column, "ressortgroupref", reference)));
      if (query.hasField("distinctClause") && !query.isTrue("hasDistinctOn")) {
        distinctClauses.add(new TreeNode("SORTGROUPCLAUSE", Map.of("tleSortGroupRef", reference)));
      }
    }
    Map<String, Object> fields = new HashMap<>(query.fields());
    fields.put("targetList", targets);
    fields.put("distinctClause", distinctClauses);
    return new TreeNode(query.tag(), fields);
  }

  private Relation extendTerm(Relation term, @Nullable List<Variable> previous) {
    List<Scalar> values = new ArrayList<>(term.columns().subList(0, columnCount));
    Scalar depth = null;
    TreeNode search = table.findNode("search_clause");
    if (search != null) {
      List<String> names = search.getStrings("search_col_list");
      List<Scalar> fields = listFields(term, names);
      if (search.isTrue("search_breadth_first")) {
        depth = previous == null ? Constant.ofBigint(0) : incrementDepth(previous.getLast());
        fields.addFirst(depth);
        values.add(
            RowValues.createRow(
                fields,
                Stream.concat(Stream.of("*DEPTH*"), names.stream()).toList(),
                Types.RECORD));
      } else {
        Scalar row = RowValues.createRow(fields, names, Types.RECORD);
        values.add(appendToPath(previous == null ? null : previous.getFirst(), row));
      }
    }
    TreeNode cycle = table.findNode("cycle_clause");
    if (cycle != null) {
      List<String> names = cycle.getStrings("cycle_col_list");
      Scalar row = RowValues.createRow(listFields(term, names), names, Types.RECORD);
      Scalar path = previous == null ? null : previous.get(search == null ? 1 : 2);
      Scalar mark = translateField(cycle, "cycle_mark_default");
      if (path != null) {
        mark =
            new Case(
                List.of(new ArrayComparison(Comparator.EQUAL, true, row, path)),
                List.of(translateField(cycle, "cycle_mark_value"), mark),
                mark.type());
      }
      values.add(mark);
      values.add(appendToPath(path, row));
    }
    if (depth != null) {
      values.add(depth);
    }
    return translator.createProjection(term, values);
  }

  private List<Scalar> listFields(Relation term, List<String> names) {
    List<String> columnNames = table.getStrings("ctecolnames");
    return new ArrayList<>(
        Lists.transform(names, name -> term.columns().get(columnNames.indexOf(name))));
  }

  private Scalar translateField(TreeNode clause, String field) {
    return translator.expressions.translate(clause.getNode(field), scope);
  }

  private static Scalar incrementDepth(Variable depth) {
    return new Call(
        Routine.ofOperator("+", "int8pl", "bigint", "bigint"),
        List.of(depth, Constant.ofBigint(1)),
        Types.BIGINT);
  }

  private static Scalar appendToPath(@Nullable Scalar path, Scalar row) {
    Scalar last = new ArrayConstructor(List.of(row), PATH_TYPE);
    return path == null
        ? last
        : new Call(Routine.ofFunction("array_cat"), List.of(path, last), PATH_TYPE);
  }
}
