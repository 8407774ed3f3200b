package io.crosswind.server.analysis;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the GROUP BY expressions of one query level. Like PostgreSQL, it compares their trees:
 * the translation of an expression depends on its parent.
 */
final class GroupKeyMatcher {
  /** The value of RTEKind. */
  private static final int JOIN = 2;

  /** These fields only tell whether a cast or row was written explicitly. */
  private static final Set<String> FORMAT_FIELDS =
      Set.of(
          "funcformat",
          "relabelformat",
          "coerceformat",
          "coercionformat",
          "convertformat",
          "row_format");

  private final Scope scope;
  private final List<Map.Entry<TreeNode, Scalar>> keys = new ArrayList<>();
  private final List<TreeNode> unrepeatableKeys = new ArrayList<>();
  private boolean isDisabled;

  GroupKeyMatcher(Scope scope) {
    this.scope = scope;
  }

  /** Makes {@code key} the translation of each expression that equals {@code expression}. */
  void addKey(TreeNode expression, Scalar key) {
    keys.add(Map.entry(expression, key));
  }

  /** Refuses each expression that equals {@code expression}. */
  void addUnrepeatableKey(TreeNode expression) {
    unrepeatableKeys.add(expression);
  }

  /**
   * Runs {@code translation} for a LIMIT or a frame offset, which cannot read this level's keys.
   */
  <T> T translateWithoutKeys(Supplier<T> translation) {
    isDisabled = true;
    try {
      return translation.get();
    } finally {
      isDisabled = false;
    }
  }

  /** Returns null if {@code expression} is no key, or is part of an aggregated argument. */
  @Nullable Scalar findKey(TreeNode expression) {
    if (expression.hasTag("VAR") && expression.getInt("varlevelsup") > 0) {
      Map<String, Object> fields = new HashMap<>(expression.fields());
      fields.put("varlevelsup", "0");
      Scalar ownKey = findOwnKey(expression);
      return ownKey != null
          ? ownKey
          : scope
              .getAncestor(expression.getInt("varlevelsup"))
              .keyMatcher
              .findOwnKey(new TreeNode("VAR", fields));
    }
    return findOwnKey(expression);
  }

  private @Nullable Scalar findOwnKey(TreeNode expression) {
    if (!scope.isInAggregateCall && !isDisabled) {
      for (Map.Entry<TreeNode, Scalar> key : keys) {
        if (areEquivalent(key.getKey(), expression)) {
          return key.getValue();
        }
      }
      if (unrepeatableKeys.stream().anyMatch(key -> areEquivalent(key, expression))) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a key of ROLLUP, CUBE or GROUPING SETS cannot be repeated in another expression if it"
                + " has a subquery or its value may not depend on a column; compute the key in a"
                + " subquery in FROM, and group by that subquery's column");
      }
    }
    return null;
  }

  /** The arguments are nodes, lists or strings. */
  private boolean areEquivalent(@Nullable Object first, @Nullable Object second) {
    if (first instanceof List<?> firsts && second instanceof List<?> seconds) {
      return firsts.size() == seconds.size()
          && IntStream.range(0, firsts.size())
              .allMatch(index -> areEquivalent(firsts.get(index), seconds.get(index)));
    }
    if (!(first instanceof TreeNode firstNode && second instanceof TreeNode secondNode)
        || firstNode.hasTag("QUERY")) {
      return Objects.equals(first, second);
    }
    TreeNode left = resolveJoinColumn(firstNode);
    TreeNode right = resolveJoinColumn(secondNode);
    return left.hasTag(right.tag())
        && left.fields().size() == right.fields().size()
        && left.fields().keySet().stream()
            .allMatch(name ->
                FORMAT_FIELDS.contains(name)
                    || areEquivalent(left.fields().get(name), right.fields().get(name)));
  }

  private TreeNode resolveJoinColumn(TreeNode node) {
    if (!node.hasTag("VAR") || node.getInt("varlevelsup") > 0 || node.getInt("varattno") <= 0) {
      return node;
    }
    TreeNode entry = scope.getEntry(node.getInt("varno"));
    return entry.getInt("rtekind") == JOIN
        ? resolveJoinColumn(entry.getNodes("joinaliasvars").get(node.getInt("varattno") - 1))
        : node;
  }
}
