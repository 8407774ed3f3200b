package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@code pg_node_tree}, such as a {@code VAR} or a {@code QUERY}.
 *
 * <p>A field's value is a node, a list or a string. A null field is absent. Nodes are equal if
 * their fields are, and the reader omits the fields that only locate a node in the query's text.
 */
record TreeNode(String tag, Map<String, Object> fields) {
  boolean hasTag(String expectedTag) {
    return tag.equals(expectedTag);
  }

  boolean hasField(String name) {
    return fields.containsKey(name);
  }

  String getString(String name) {
    return (String) requireNonNull(fields.get(name), () -> tag + " has no field " + name);
  }

  @Nullable String findString(String name) {
    return (String) fields.get(name);
  }

  int getInt(String name) {
    return Integer.parseInt(getString(name));
  }

  long getOid(String name) {
    return Long.parseLong(getString(name));
  }

  /** Returns false also if this server version has no such field. */
  boolean isTrue(String name) {
    return "true".equals(fields.get(name));
  }

  TreeNode getNode(String name) {
    return (TreeNode) requireNonNull(fields.get(name), () -> tag + " has no field " + name);
  }

  @Nullable TreeNode findNode(String name) {
    return (TreeNode) fields.get(name);
  }

  /** Returns the elements of a list field, each of which may be null. */
  @SuppressWarnings("unchecked")
  <T extends @Nullable Object> List<T> getList(String name) {
    return (List<T>) fields.getOrDefault(name, List.of());
  }

  List<TreeNode> getNodes(String name) {
    return getList(name);
  }

  List<String> getStrings(String name) {
    return getList(name);
  }

  List<Long> getNumbers(String name) {
    return getStrings(name).stream().map(Long::valueOf).toList();
  }
}
