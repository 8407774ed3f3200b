package io.crosswind.server.analysis;

import com.google.common.collect.Sets;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.query.BarrierSql;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a query in which a reference binds to another target, without an error, when a table
 * gains or loses a column.
 *
 * <p>PostgreSQL resolves a name to the first of several candidates. This check accepts only the
 * first candidate that a table could supply, so it needs no record of an earlier schema. See
 * journal/bugs/bug-access-50.md.
 */
public final class ColumnBindingCheck {
  // The values of RTEKind.
  private static final int RELATION = 0;
  private static final int SUBQUERY = 1;
  static final int JOIN = 2;
  private static final int FUNCTION = 3;
  private static final int COMMON_TABLE = 6;
  private static final int GROUP = 9;

  static final int EXISTS_SUBLINK = 0;
  private static final int SETOP_UNION = 1;
  private static final long FIRST_USER_OID = 16_384;
  static final String INVALID_OBJECT_DEFINITION = "42P17";
  private final String sql;

  /** Whether a grant names the view, or a view that reads it. */
  private final boolean isGranted;

  private final Predicate<String> isValidSql;
  private final QueryTokens tokens;
  private final Set<Integer> variableTokenIndexes = new HashSet<>();

  private record ScopedNode(TreeNode node, QueryLevel level) {}

  private record RowColumn(String name, boolean isFromMutableWildcard) {}

  private ColumnBindingCheck(String sql, boolean isGranted, Predicate<String> isValidSql) {
    this.isGranted = isGranted;
    this.sql = sql;
    this.isValidSql = isValidSql;
    tokens = new QueryTokens(sql);
  }

  /**
   * Throws 42703 or 42P17 with the change that {@code sql} needs.
   *
   * @param nodeText the output of {@code debug_print_parse} for {@code sql}
   * @param isGrantedInput whether a granted view reads this one
   * @param isValidSql tests whether PostgreSQL accepts a variant of {@code sql}
   */
  public static void checkQuery(
      String sql, String nodeText, boolean isGrantedInput, Predicate<String> isValidSql) {
    var check =
        new ColumnBindingCheck(sql, isGrantedInput || BarrierSql.isBarrier(sql), isValidSql);
    // A barrier encloses the view's own query in one level.
    var grantedCheck = new GrantedViewCheck(check, isGrantedInput ? -1 : 1);
    List<ScopedNode> nodes = listNodes(DebugTreeReader.readDebugTree(nodeText));
    nodes.stream()
        .filter(scoped -> scoped.node().hasTag("VAR"))
        .forEach(
            scoped -> check.variableTokenIndexes.add(check.tokens.findTokenIndex(scoped.node())));
    for (ScopedNode scoped : nodes) {
      TreeNode node = scoped.node();
      switch (node.tag()) {
        case "VAR" -> check.checkVariable(node, scoped.level());
        case "JOINEXPR" -> check.checkJoin(node, scoped.level());
        case "SUBLINK" -> check.checkRowComparison(node, scoped.level());
        case "QUERY" -> {
          check.checkDistinct(scoped.level());
          check.checkSetOperations(scoped.level());
          check.checkAliasLists(scoped.level());
          check.checkKeysOfWildcard(scoped.level());
          check.checkGroupAliases(scoped.level());
        }
        default -> {}
      }
      if (check.isGranted) {
        grantedCheck.checkNode(node, scoped.level());
      }
    }
  }

  /** Does not recurse into nodes, because a UNION nests its branches. */
  private static List<ScopedNode> listNodes(TreeNode root) {
    List<ScopedNode> nodes = new ArrayList<>();
    Deque<ScopedNode> queue = new ArrayDeque<>();
    queue.add(new ScopedNode(root, new QueryLevel(root, null)));
    while (!queue.isEmpty()) {
      ScopedNode scoped = queue.remove();
      nodes.add(scoped);
      TreeNode node = scoped.node();
      QueryLevel level = scoped.level();
      if (node.hasTag("SUBLINK")) {
        level = new QueryLevel(level.query(), level.visibleEntryCount(), node, level.parent());
      }
      for (String field : node.fields().keySet().stream().sorted().toList()) {
        if (field.equals("rtable") || field.equals("cteList")) {
          List<TreeNode> entries = node.getNodes(field);
          for (int index = 0; index < entries.size(); index++) {
            TreeNode entry = entries.get(index);
            boolean isLateral =
                field.equals("rtable") && (entry.isTrue("lateral") || !entry.hasField("subquery"));
            enqueueNodes(
                entry, new QueryLevel(node, isLateral ? index : 0, null, level.parent()), queue);
          }
        } else if (!field.equals("targetList") || !node.hasField("setOperations")) {
          // The targets of a set operation have the locations of its first branch's targets.
          enqueueNodes(node.fields().get(field), level, queue);
        }
      }
    }
    return nodes;
  }

  private static void enqueueNodes(
      @Nullable Object value, QueryLevel level, Deque<ScopedNode> queue) {
    if (value instanceof TreeNode node) {
      queue.add(new ScopedNode(node, node.hasTag("QUERY") ? new QueryLevel(node, level) : level));
    } else if (value instanceof List<?> elements) {
      elements.forEach(element -> enqueueNodes(element, level, queue));
    }
  }

  private void checkVariable(TreeNode variable, QueryLevel level) {
    int levelCount = variable.getInt("varlevelsup");
    QueryLevel owner = level.getAncestor(levelCount);
    TreeNode entry = owner.getEntry(variable.getInt("varno"));
    String columnName = getColumnName(variable, level);
    int index =
        entry.getInt("rtekind") == GROUP && levelCount > 0
            ? findGroupedReference(columnName, owner)
            : tokens.findTokenIndex(variable);
    if (index < 0 || tokens.isWildcard(index)) {
      return;
    }
    String name = tokens.get(index).value();
    String alias = entry.getNode("eref").getString("aliasname");
    boolean isQualified = tokens.get(index + 1).matches(".");
    boolean isWholeRow =
        variable.getInt("varattno") == 0
            || (!isQualified && name.equals(alias) && !name.equals(columnName));
    if (isWholeRow && hasMutableScope(level, Integer.MAX_VALUE)) {
      String replacement =
          columnName.isEmpty()
              ? "a whole row as %s.*".formatted(alias)
              : "that function's result as %s.%s".formatted(alias, columnName);
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" does not exist; a configured view must write %s"
              .formatted(tokens.get(tokens.findLastNamePart(index)).value(), replacement));
    }
    if (!isQualified && hasMutableScope(level, levelCount)) {
      throw new QueryException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" does not exist in the tables of its subquery; a configured view must qualify a column of an outer query"
              .formatted(name));
    }
  }

  /**
   * PostgreSQL 18 drops the location of a reference to a grouped column. Returns the index of an
   * unqualified {@code name} in the sublink that is the location of no variable, or -1.
   */
  private int findGroupedReference(String name, QueryLevel owner) {
    int depth = 0;
    int start = owner.sublink() == null ? -1 : tokens.findTokenIndex(owner.sublink());
    for (int index = Math.max(start, 1); index < tokens.size() - 1; index++) {
      SqlToken token = tokens.get(index);
      depth += token.getDepthChange();
      if (start >= 0 && depth == 0 && token.matches(")")) {
        break;
      }
      if (depth > 0
          && token.isIdentifier()
          && token.value().equals(name)
          && !variableTokenIndexes.contains(index)
          && !tokens.matchesAny(index - 1, ".", "as")
          && !tokens.matchesAny(index + 1, ".", "(")) {
        return index;
      }
    }
    return -1;
  }

  private void checkJoin(TreeNode join, QueryLevel level) {
    if (join.isTrue("isNatural") && hasMutableInput(join, level)) {
      throw new QueryException(
          INVALID_OBJECT_DEFINITION,
          "NATURAL JOIN depends on all columns of its tables; a configured view must use USING or ON");
    }
  }

  private boolean hasMutableInput(TreeNode item, QueryLevel level) {
    return item.hasTag("JOINEXPR")
        ? hasMutableInput(item.getNode("rarg"), level)
            || hasMutableInput(item.getNode("larg"), level)
        : hasMutableColumns(level.getEntry(item.getInt("rtindex")), level);
  }

  private void checkAliasLists(QueryLevel level) {
    for (TreeNode entry : level.query().getNodes("rtable")) {
      TreeNode alias = entry.findNode("alias");
      if (alias != null
          && alias.hasField("colnames")
          && (entry.getInt("rtekind") == JOIN
              ? hasMutableScope(level, 1)
              : hasMutableColumns(entry, level))) {
        throw createAliasListError(alias.getString("aliasname"));
      }
    }
    for (TreeNode table : level.query().getNodes("cteList")) {
      if (table.hasField("aliascolnames") && hasMutableOutput(table.getNode("ctequery"), level)) {
        throw createAliasListError(table.getString("ctename"));
      }
    }
  }

  private static QueryException createAliasListError(String alias) {
    return new QueryException(
        INVALID_OBJECT_DEFINITION,
        "the column aliases of \"%s\" depend on the order of a table's columns; a configured view must select those by name"
            .formatted(alias));
  }

  private void checkDistinct(QueryLevel level) {
    TreeNode query = level.query();
    TreeNode sublink = level.parent() == null ? null : level.parent().sublink();
    boolean ignoresDuplicates =
        sublink != null
            && sublink.getInt("subLinkType") == EXISTS_SUBLINK
            && !query.hasField("limitOffset");
    if (query.hasField("distinctClause")
        && !query.isTrue("hasDistinctOn")
        && !ignoresDuplicates
        && findMutableWildcard(level) >= 0) {
      throw createImplicitKeyError("DISTINCT");
    }
  }

  /** One branch without a wildcard fixes the number of columns that a set operation compares. */
  private void checkSetOperations(QueryLevel level) {
    if (!level.query().hasField("setOperations")) {
      return;
    }
    List<TreeNode> nodes = new ArrayList<>(List.of(level.query().getNode("setOperations")));
    for (int index = 0; index < nodes.size(); index++) {
      TreeNode node = nodes.get(index);
      if (node.hasField("larg")) {
        nodes.add(node.getNode("larg"));
        nodes.add(node.getNode("rarg"));
      }
    }
    List<List<RowColumn>> rows = new ArrayList<>();
    Set<TreeNode> mutableNodes = Sets.newIdentityHashSet();
    for (TreeNode node : nodes.reversed()) {
      if (!node.hasField("larg")) {
        var branch =
            new QueryLevel(level.getEntry(node.getInt("rtindex")).getNode("subquery"), level);
        rows.add(listOutputColumns(branch));
        if (findMutableWildcard(branch) >= 0) {
          mutableNodes.add(node);
        }
      } else if (mutableNodes.contains(node.getNode("larg"))
          && mutableNodes.contains(node.getNode("rarg"))) {
        if (node.getInt("op") != SETOP_UNION || !node.isTrue("all")) {
          throw createImplicitKeyError("UNION, INTERSECT or EXCEPT");
        }
        mutableNodes.add(node);
      }
    }
    checkColumnAlignment(rows);
  }

  private static QueryException createImplicitKeyError(String operation) {
    return new QueryException(
        INVALID_OBJECT_DEFINITION,
        "%s depends on all columns of *; a configured view must select those by name"
            .formatted(operation));
  }

  private void checkRowComparison(TreeNode sublink, QueryLevel level) {
    TreeNode test = sublink.findNode("testexpr");
    if (test == null || !(test.hasTag("BOOLEXPR") || test.hasField("largs"))) {
      return;
    }
    Stream<TreeNode> operands =
        test.hasField("largs")
            ? test.getNodes("largs").stream()
            : test.getNodes("args").stream()
                .map(comparison -> comparison.getNodes("args").getFirst());
    List<List<RowColumn>> rows =
        List.of(
            operands.map(operand -> describeOperand(operand, level)).toList(),
            listOutputColumns(new QueryLevel(sublink.getNode("subselect"), level)));
    if (rows.stream().allMatch(row -> row.stream().anyMatch(RowColumn::isFromMutableWildcard))) {
      throw createImplicitKeyError("a row comparison");
    }
    checkColumnAlignment(rows);
  }

  private RowColumn describeOperand(TreeNode value, QueryLevel level) {
    if (value.hasTag("RELABELTYPE") || value.hasTag("COERCEVIAIO")) {
      return describeOperand(value.getNode("arg"), level);
    }
    if (value.hasTag("FUNCEXPR") && value.getNodes("args").size() == 1) {
      return describeOperand(value.getNodes("args").getFirst(), level);
    }
    return new RowColumn(getColumnName(value, level), isFromMutableWildcard(value, level));
  }

  private List<RowColumn> listOutputColumns(QueryLevel level) {
    if (level.query().hasField("setOperations")) {
      return listOutputColumns(new QueryLevel(level.getEntry(1).getNode("subquery"), level));
    }
    List<TreeNode> targets = level.query().getNodes("targetList");
    return IntStream.range(0, targets.size())
        .filter(index -> !targets.get(index).isTrue("resjunk"))
        .mapToObj(index ->
            new RowColumn(
                targets.get(index).getString("resname"),
                isFromMutableWildcard(getTargetValue(level, index), level)))
        .toList();
  }

  /**
   * PostgreSQL matches the columns of {@code rows} by position. Throws 42P17 unless each column of
   * a wildcard also matches by name, which a reordered table does not.
   */
  private void checkColumnAlignment(List<List<RowColumn>> rows) {
    int columnCount = rows.getFirst().size();
    if (columnCount == 1 && !isGranted) {
      return;
    }
    for (int index = 0; index < columnCount; index++) {
      Set<String> names = new HashSet<>();
      String wildcardName = null;
      for (List<RowColumn> row : rows) {
        RowColumn column = row.get(index);
        names.add(column.name());
        wildcardName = column.isFromMutableWildcard() ? column.name() : wildcardName;
      }
      if (wildcardName != null && names.size() > 1) {
        throw new QueryException(
            INVALID_OBJECT_DEFINITION,
            "column \"%s\" of * is matched by position with a column of another name; a configured view must select it by name"
                .formatted(wildcardName));
      }
    }
  }

  /** A wildcard supplies output columns, which keys can reference by name or position. */
  private void checkKeysOfWildcard(QueryLevel level) {
    List<TreeNode> targets = level.query().getNodes("targetList");
    int wildcardIndex = findMutableWildcard(level);
    if (wildcardIndex < 0) {
      return;
    }
    List<Integer> sortKeys = new ArrayList<>();
    List<Integer> allKeys = new ArrayList<>();
    for (int origin : listClauseSearchOrigins(level)) {
      if (level.query().hasField("sortClause")) {
        sortKeys.addAll(tokens.listKeys(tokens.findClause(origin, 1, "order", "by")));
      }
      if (level.query().isTrue("hasDistinctOn")) {
        sortKeys.addAll(tokens.listKeys(tokens.findClause(origin, -1, "distinct", "on")));
      }
      if (level.query().hasField("groupClause")) {
        allKeys.addAll(tokens.listKeys(tokens.findClause(origin, 1, "group", "by")));
      }
    }
    allKeys.addAll(sortKeys);
    for (TreeNode target : targets) {
      boolean isSortKey =
          isKey(target, level, "sortClause")
              || (level.query().isTrue("hasDistinctOn") && isKey(target, level, "distinctClause"));
      String position = target.getString("resno");
      if ((isSortKey || isKey(target, level, "groupClause"))
          && target.getInt("resno") > wildcardIndex
          && !target.isTrue("resjunk")
          && !tokens.selectTokens(allKeys, position).isEmpty()) {
        throw new QueryException(
            INVALID_OBJECT_DEFINITION,
            "position %s depends on the columns of *; a configured view must name that key"
                .formatted(position));
      }
      String name = getColumnName(target.getNode("expr"), level);
      if (isSortKey
          && !tokens.selectTokens(sortKeys, name).isEmpty()
          && targets.stream().noneMatch(other -> name.equals(other.findString("resname")))) {
        throw new QueryException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" does not exist in a select list with *; a configured view must qualify that sort key"
                .formatted(name));
      }
    }
  }

  /**
   * GROUP BY prefers an input column to an output alias. That is harmless if the query is invalid
   * unless it groups by the alias's expression, and the alias is not a renamed primary key.
   */
  private void checkGroupAliases(QueryLevel level) {
    for (TreeNode target : level.query().getNodes("targetList")) {
      String name = target.findString("resname");
      if (name == null
          || !isKey(target, level, "groupClause")
          || !hasMutableScope(level, 1)
          || level.query().getNodes("rtable").stream()
              .filter(entry -> entry.getInt("rtekind") != GROUP)
              .anyMatch(entry -> entry.getNode("eref").getStrings("colnames").contains(name))) {
        continue;
      }
      for (List<Integer> keys : tokens.listClauseKeys("group", "by")) {
        var variant = new StringBuilder(sql);
        tokens.selectTokens(keys, name).reversed().stream()
            .filter(index -> !variableTokenIndexes.contains(index))
            .map(tokens::get)
            .forEachOrdered(token -> variant.replace(token.start(), token.end(), "(NULL::int)"));
        if (isGranted && !sql.contentEquals(variant)) {
          throw GrantedViewCheck.createError(
              "\"%s\" in GROUP BY could also be a table's column".formatted(name),
              "reference that output column by its position");
        }
        if (!sql.contentEquals(variant) && isValidSql.test(variant.toString())) {
          throw new QueryException(
              SqlState.UNDEFINED_COLUMN,
              "column \"%s\" of GROUP BY does not exist; a configured view must reference that output column by its position"
                  .formatted(name));
        }
      }
    }
  }

  private static boolean isKey(TreeNode target, QueryLevel level, String clauseField) {
    return level.query().getNodes(clauseField).stream()
        .anyMatch(key -> key.getInt("tleSortGroupRef") == target.getInt("ressortgroupref"));
  }

  /**
   * Returns the index of a token whose nearest clauses belong to {@code level}, which has a mutable
   * wildcard. Returns every candidate if the wildcard has no location.
   */
  private List<Integer> listClauseSearchOrigins(QueryLevel level) {
    if (level.query().hasField("setOperations")) {
      var branch = new QueryLevel(level.getEntry(1).getNode("subquery"), level);
      return listClauseSearchOrigins(branch).stream()
          .map(origin ->
              branch.query().hasField("sortClause")
                  ? tokens.findClause(origin, 1, "order", "by")
                  : origin)
          .filter(origin -> origin >= 0)
          .toList();
    }
    TreeNode value = getTargetValue(level, findMutableWildcard(level));
    if (value.hasTag("VAR") && tokens.findTokenIndex(value) >= 0) {
      return List.of(tokens.findTokenIndex(value));
    }
    return IntStream.range(0, tokens.size())
        .filter(index ->
            value.hasTag("VAR") ? tokens.matchesAny(index, "table") : tokens.isFieldWildcard(index))
        .boxed()
        .toList();
  }

  /** Returns whether DDL can add a name to one of the {@code levelCount} innermost levels. */
  private boolean hasMutableScope(@Nullable QueryLevel level, int levelCount) {
    return level != null
        && levelCount > 0
        && (level.query().getNodes("rtable").stream()
                .limit(level.visibleEntryCount())
                .anyMatch(entry -> hasMutableColumns(entry, level))
            || hasMutableScope(level.parent(), levelCount - 1));
  }

  /** Returns whether DDL can change the column names of {@code entry}; false for a join. */
  boolean hasMutableColumns(TreeNode entry, QueryLevel level) {
    return switch (entry.getInt("rtekind")) {
      case RELATION -> entry.getOid("relid") >= FIRST_USER_OID;
      case SUBQUERY -> hasMutableOutput(entry.getNode("subquery"), level);
      case FUNCTION ->
          entry.getNodes("functions").stream()
              .filter(function -> function.getInt("funccolcount") > 1)
              .map(function -> function.getNode("funcexpr"))
              .anyMatch(ColumnBindingCheck::hasMutableRowType);
      case COMMON_TABLE -> {
        QueryLevel owner = level.getAncestor(entry.getInt("ctelevelsup"));
        yield owner.query().getNodes("cteList").stream()
            .filter(table -> table.getString("ctename").equals(entry.getString("ctename")))
            .anyMatch(table -> hasMutableOutput(table.getNode("ctequery"), owner));
      }
      default -> false;
    };
  }

  private boolean hasMutableOutput(TreeNode query, QueryLevel parent) {
    return findMutableWildcard(new QueryLevel(query, parent)) >= 0;
  }

  /** Returns the index of the first target from a wildcard over mutable columns, or -1. */
  int findMutableWildcard(QueryLevel level) {
    if (level.query().hasField("setOperations")) {
      return findMutableWildcard(new QueryLevel(level.getEntry(1).getNode("subquery"), level));
    }
    List<TreeNode> targets = level.query().getNodes("targetList");
    Set<List<Integer>> visitedEntries = new HashSet<>();
    for (int index = 0; index < targets.size(); index++) {
      TreeNode value = getTargetValue(level, index);
      boolean isVisited =
          isWildcardVariable(value)
              && !visitedEntries.add(List.of(value.getInt("varlevelsup"), value.getInt("varno")));
      if (!isVisited && isFromMutableWildcard(value, level)) {
        return index;
      }
    }
    return -1;
  }

  boolean isFromMutableWildcard(TreeNode value, QueryLevel level) {
    if (value.hasTag("FIELDSELECT")) {
      return hasMutableRowType(value.getNode("arg")) && tokens.hasFieldWildcard();
    }
    if (!isWildcardVariable(value)) {
      return false;
    }
    QueryLevel owner = level.getAncestor(value.getInt("varlevelsup"));
    return hasMutableColumns(owner.getEntry(value.getInt("varno")), owner);
  }

  /** Returns whether {@code variable} is written as one identifier. */
  boolean isUnqualifiedName(TreeNode variable) {
    int index = tokens.findTokenIndex(variable);
    return index >= 0 && tokens.get(index).isIdentifier() && !tokens.matchesAny(index + 1, ".");
  }

  private boolean isWildcardVariable(TreeNode value) {
    // The variables of TABLE have no location.
    return value.hasTag("VAR")
        && (tokens.findTokenIndex(value) < 0 || tokens.isWildcard(tokens.findTokenIndex(value)));
  }

  private static boolean hasMutableRowType(TreeNode value) {
    return !value.hasTag("FUNCEXPR") || value.getOid("funcresulttype") >= FIRST_USER_OID;
  }

  /**
   * Returns a target's expression, which PostgreSQL 18 moves to the range table if it is grouped.
   */
  static TreeNode getTargetValue(QueryLevel level, int targetIndex) {
    TreeNode value = level.query().getNodes("targetList").get(targetIndex).getNode("expr");
    if (value.hasTag("VAR") && value.getInt("varlevelsup") == 0) {
      TreeNode entry = level.getEntry(value.getInt("varno"));
      if (entry.getInt("rtekind") == GROUP) {
        return entry.getNodes("groupexprs").get(value.getInt("varattno") - 1);
      }
    }
    return value;
  }

  /** Returns the empty string unless {@code value} is a column. */
  static String getColumnName(TreeNode value, QueryLevel level) {
    if (!value.hasTag("VAR") || value.getInt("varattno") <= 0) {
      return "";
    }
    QueryLevel owner = level.getAncestor(value.getInt("varlevelsup"));
    TreeNode entry = owner.getEntry(value.getInt("varno"));
    int index = value.getInt("varattno") - 1;
    return entry.getInt("rtekind") == GROUP
        ? getColumnName(entry.getNodes("groupexprs").get(index), owner)
        : entry.getNode("eref").getStrings("colnames").get(index);
  }
}
