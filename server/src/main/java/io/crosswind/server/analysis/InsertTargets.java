package io.crosswind.server.analysis;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reduces an INSERT's assignments of elements and fields to their values. The write repeats the
 * column list, so PostgreSQL performs the assignments.
 */
final class InsertTargets {
  private static final int INSERT_COMMAND_TYPE = 3;

  private InsertTargets() {}

  /** Returns {@code query} unchanged unless it is an INSERT. */
  static TreeNode removeAssignments(TreeNode query) {
    if (query.getInt("commandType") != INSERT_COMMAND_TYPE) {
      return query;
    }
    List<TreeNode> targets =
        query.getNodes("targetList").stream()
            .map(target -> {
              TreeNode value = findAssignedValue(target.getNode("expr"));
              return value == null ? target : replaceField(target, "expr", value);
            })
            .toList();
    return replaceField(query, "targetList", targets);
  }

  /**
   * Returns null unless {@code node} assigns an element or field. Casts enclose the assignment if
   * its container is a domain. Before the rewriter, a {@code FIELDSTORE} has one value.
   */
  private static @Nullable TreeNode findAssignedValue(TreeNode node) {
    TreeNode value =
        node.hasTag("FIELDSTORE")
            ? node.getNodes("newvals").getFirst()
            : node.findNode("refassgnexpr");
    if (value == null) {
      return node.fields().get("arg") instanceof TreeNode operand
          ? findAssignedValue(operand)
          : null;
    }
    TreeNode nestedValue = findAssignedValue(value);
    return nestedValue == null ? value : nestedValue;
  }

  private static TreeNode replaceField(TreeNode node, String name, Object value) {
    Map<String, Object> fields = new HashMap<>(node.fields());
    fields.put(name, value);
    return new TreeNode(node.tag(), Map.copyOf(fields));
  }
}
