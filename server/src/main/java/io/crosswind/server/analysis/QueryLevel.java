package io.crosswind.server.analysis;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A query around a node.
 *
 * @param visibleEntryCount how many of its first range table entries the node can reference
 * @param sublink the innermost sublink of {@code query} that contains the node
 */
record QueryLevel(
    TreeNode query,
    int visibleEntryCount,
    @Nullable TreeNode sublink,
    @Nullable QueryLevel parent) {
  QueryLevel(TreeNode query, @Nullable QueryLevel parent) {
    this(query, query.getNodes("rtable").size(), null, parent);
  }

  QueryLevel getAncestor(int levelCount) {
    return levelCount == 0 ? this : Objects.requireNonNull(parent).getAncestor(levelCount - 1);
  }

  TreeNode getEntry(int number) {
    return query.getNodes("rtable").get(number - 1);
  }
}
