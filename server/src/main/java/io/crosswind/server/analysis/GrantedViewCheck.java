package io.crosswind.server.analysis;

import static io.crosswind.server.analysis.ColumnBindingCheck.EXISTS_SUBLINK;
import static io.crosswind.server.analysis.ColumnBindingCheck.INVALID_OBJECT_DEFINITION;
import static io.crosswind.server.analysis.ColumnBindingCheck.JOIN;

import io.crosswind.planner.error.QueryException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The further rules of {@link ColumnBindingCheck} for a view that decides what a user may read: the
 * text must say which table supplies each column. See journal/bugs/bug-access-50.md.
 *
 * @param exposedDepth the depth of the query level whose columns are referenced only by the view's
 *     readers, or -1
 */
record GrantedViewCheck(ColumnBindingCheck bindings, int exposedDepth) {
  void checkNode(TreeNode node, QueryLevel level) {
    switch (node.tag()) {
      case "VAR" -> checkVariable(node, level);
      case "JOINEXPR" -> checkJoin(node, level);
      case "QUERY" -> checkWildcards(level);
      default -> {}
    }
  }

  private void checkVariable(TreeNode variable, QueryLevel level) {
    QueryLevel owner = level.getAncestor(variable.getInt("varlevelsup"));
    TreeNode entry = owner.getEntry(variable.getInt("varno"));
    if (!bindings.isUnqualifiedName(variable) || !bindings.hasMutableColumns(entry, owner)) {
      return;
    }
    long tableCount =
        owner.query().getNodes("rtable").stream()
            .limit(owner.visibleEntryCount())
            .filter(other -> bindings.hasMutableColumns(other, owner))
            .count();
    if (tableCount > 1 && !isMergedColumn(variable, owner)) {
      String name = ColumnBindingCheck.getColumnName(variable, level);
      throw createError(
          "column \"%s\" could move to another table of its FROM clause".formatted(name),
          "qualify it, as in %s.%s".formatted(entry.getNode("eref").getString("aliasname"), name));
    }
  }

  /** Returns whether USING merges {@code variable}, which both inputs of that join must have. */
  private static boolean isMergedColumn(TreeNode variable, QueryLevel owner) {
    return owner.query().getNodes("rtable").stream()
        .filter(entry -> entry.getInt("rtekind") == JOIN)
        .flatMap(
            join -> join.getNodes("joinaliasvars").stream().limit(join.getInt("joinmergedcols")))
        .anyMatch(merged ->
            merged.hasTag("VAR")
                && merged.getInt("varno") == variable.getInt("varno")
                && merged.getInt("varattno") == variable.getInt("varattno"));
  }

  private void checkJoin(TreeNode join, QueryLevel level) {
    if (join.hasField("alias") && countMutableInputs(join, level) > 1) {
      throw createError(
          "the columns of join \"%s\" could move between its tables"
              .formatted(join.getNode("alias").getString("aliasname")),
          "give the aliases to those tables");
    }
    for (String name : join.getStrings("usingClause")) {
      for (TreeNode input : List.of(join.getNode("larg"), join.getNode("rarg"))) {
        if (countMutableInputs(input, level) > 1 && !mergesColumn(input, name)) {
          throw createError(
              "column \"%s\" of USING could move to another table of its join".formatted(name),
              "use ON with qualified columns");
        }
      }
    }
  }

  private int countMutableInputs(TreeNode item, QueryLevel level) {
    if (item.hasTag("JOINEXPR")) {
      return countMutableInputs(item.getNode("larg"), level)
          + countMutableInputs(item.getNode("rarg"), level);
    }
    return bindings.hasMutableColumns(level.getEntry(item.getInt("rtindex")), level) ? 1 : 0;
  }

  private static boolean mergesColumn(TreeNode item, String name) {
    return item.hasTag("JOINEXPR")
        && (item.getStrings("usingClause").contains(name)
            || mergesColumn(item.getNode("larg"), name)
            || mergesColumn(item.getNode("rarg"), name));
  }

  private void checkWildcards(QueryLevel level) {
    QueryLevel parent = level.parent();
    TreeNode sublink = parent == null ? null : parent.sublink();
    if (sublink != null && sublink.getInt("subLinkType") == EXISTS_SUBLINK) {
      return;
    }
    if (sublink != null && bindings.findMutableWildcard(level) >= 0) {
      throw createError(
          "the columns of * in a subquery expression are matched by position",
          "select them by name");
    }
    if (level.query().hasField("setOperations") || getDepth(level) == exposedDepth) {
      return;
    }
    long tableCount =
        IntStream.range(0, level.query().getNodes("targetList").size())
            .mapToObj(index -> ColumnBindingCheck.getTargetValue(level, index))
            .filter(value -> value.hasTag("VAR") && bindings.isFromMutableWildcard(value, level))
            .map(value -> List.of(value.getInt("varlevelsup"), value.getInt("varno")))
            .distinct()
            .count();
    if (tableCount > 1) {
      throw createError("the columns of * could move between its tables", "select them by name");
    }
  }

  private static int getDepth(QueryLevel level) {
    return level.parent() == null ? 0 : getDepth(level.parent()) + 1;
  }

  static QueryException createError(String problem, String remedy) {
    return new QueryException(
        INVALID_OBJECT_DEFINITION,
        "%s; a granted view and the views that it reads must %s".formatted(problem, remedy));
  }
}
