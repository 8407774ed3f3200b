package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.WindowCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the expressions of one query level, and of its subqueries, can refer to. */
final class Scope {
  final TreeNode query;
  final Map<String, CommonTable> commonTables = new HashMap<>();

  /** By range table index and attribute number. */
  final Map<Integer, Map<Integer, Variable>> columns = new HashMap<>();

  /** By range table index, a column that is true unless an outer join has added the row. */
  final Map<Integer, Variable> rowMarkers = new HashMap<>();

  final List<AggregateCall> aggregateCalls = new ArrayList<>();

  /** The keys and the sort keys of calls, which are computed below the aggregation. */
  final List<Assignment> aggregateInputs = new ArrayList<>();

  /** By {@code ressortgroupref}. */
  final Map<Integer, Variable> groupKeys = new LinkedHashMap<>();

  final GroupKeyMatcher keyMatcher = new GroupKeyMatcher(this);

  /** By {@code winref}. */
  final Map<Integer, List<WindowCall>> windowCalls = new TreeMap<>();

  boolean isInAggregateCall;
  private final @Nullable Scope parent;
  private @Nullable Map<Integer, Set<Integer>> referencedAttributes;

  /** {@code columns} belong to the definition, and give the types of a scan. */
  record CommonTable(int tableId, List<Variable> columns) {}

  private record NestedValue(Object value, int levelsDown) {}

  Scope(TreeNode query, @Nullable Scope parent) {
    this.query = query;
    this.parent = parent;
  }

  Scope getAncestor(int levelsUp) {
    return levelsUp == 0 ? this : requireNonNull(parent).getAncestor(levelsUp - 1);
  }

  TreeNode getEntry(int index) {
    return query.getNodes("rtable").get(index - 1);
  }

  /** Numbers {@code variables} from 1. */
  void defineColumns(int entryIndex, List<Variable> variables) {
    Map<Integer, Variable> byNumber = new HashMap<>();
    variables.forEach(variable -> byNumber.put(byNumber.size() + 1, variable));
    columns.put(entryIndex, byNumber);
  }

  /** Returns the attribute numbers that the query reads from an entry; 0 is the whole row. */
  Set<Integer> listReferencedAttributes(int entryIndex) {
    if (referencedAttributes == null) {
      referencedAttributes = collectReferences();
    }
    return referencedAttributes.getOrDefault(entryIndex, Set.of());
  }

  private Map<Integer, Set<Integer>> collectReferences() {
    Map<Integer, Set<Integer>> references = new HashMap<>();
    Deque<NestedValue> pending = new ArrayDeque<>(List.of(new NestedValue(query, -1)));
    while (!pending.isEmpty()) {
      NestedValue next = pending.pop();
      Collection<?> children = next.value() instanceof List<?> list ? list : List.of();
      int levelsDown = next.levelsDown();
      if (next.value() instanceof TreeNode node) {
        if (node.hasTag("VAR") && node.getInt("varlevelsup") == levelsDown) {
          references
              .computeIfAbsent(node.getInt("varno"), _ -> new HashSet<>())
              .add(node.getInt("varattno"));
        }
        levelsDown += node.hasTag("QUERY") ? 1 : 0;
        children = node.fields().values();
      }
      for (Object child : children) {
        if (child instanceof TreeNode || child instanceof List) {
          pending.push(new NestedValue(child, levelsDown));
        }
      }
    }
    return references;
  }
}
