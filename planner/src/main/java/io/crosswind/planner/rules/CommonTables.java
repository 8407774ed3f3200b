package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Replaces the scans of a WITH query with its definition. */
public final class CommonTables {
  /** A table with several scans is copied only up to this size, which keeps the growth linear. */
  private static final int MAX_COPIED_SIZE = 200;

  private static final int OPERATOR_SIZE = 15;

  private final VariableAllocator allocator;
  private final Map<Integer, Integer> scanCounts = new HashMap<>();
  private final Map<Integer, Relation> inlinedDefinitions = new HashMap<>();

  private CommonTables(VariableAllocator allocator) {
    this.allocator = allocator;
  }

  /**
   * Returns the body with a copy of the definition for each scan, if all copies give equal rows.
   */
  public static Optional<Relation> inlineTable(With with, VariableAllocator allocator) {
    if (!Determinism.isDeterministic(with.definition())) {
      return Optional.empty();
    }
    var tables = new CommonTables(allocator);
    tables.inlinedDefinitions.put(with.tableId(), with.definition());
    return Optional.of(Relations.rewrite(with.body(), tables::replaceScan));
  }

  /** Inlines the tables that have one scan, and the small ones that only join and filter. */
  static Relation inlineCheapTables(Relation root, VariableAllocator allocator) {
    var tables = new CommonTables(allocator);
    Relations.visit(
        root,
        operator -> {
          if (operator instanceof CommonTableScan scan) {
            tables.scanCounts.merge(scan.tableId(), 1, Integer::sum);
          }
        });
    return tables.inlineTables(root);
  }

  private Relation inlineTables(Relation relation) {
    if (!(relation instanceof With(int id, var original, var body))) {
      return replaceScan(Relations.mapChildren(relation, this::inlineTables));
    }
    Relation definition = inlineTables(original);
    // The inlined tables inside the definition have been checked, so only its own text is.
    boolean isMaterialized = original instanceof Limit limit && limit.isBarrier();
    boolean isInlined =
        scanCounts.getOrDefault(id, 0) <= 1
            ? isMaterialized
                ? Determinism.isDeterministic(definition)
                : !Relations.isVolatile(original)
            : isCheap(definition) && Determinism.isDeterministic(definition);
    if (!isInlined) {
      return new With(id, definition, inlineTables(body));
    }
    inlinedDefinitions.put(id, definition);
    return inlineTables(body);
  }

  private Relation replaceScan(Relation operator) {
    if (!(operator instanceof CommonTableScan(int id, var columns))
        || !inlinedDefinitions.containsKey(id)) {
      return operator;
    }
    Relation definition = requireNonNull(inlinedDefinitions.get(id));
    if (scanCounts.getOrDefault(id, 0) != 1) {
      definition = Relations.copyWithNewVariables(definition, allocator);
    }
    return OperatorSimplifier.assignColumns(definition, columns, definition.columns());
  }

  static boolean isCheap(Relation definition) {
    int[] size = {0};
    return !Relations.contains(
        definition,
        operator -> {
          size[0] += OPERATOR_SIZE;
          Relations.listScalars(operator)
              .forEach(each -> size[0] += ProjectionMerger.measureSize(each));
          return size[0] > MAX_COPIED_SIZE
              || !(operator instanceof Scan
                  || operator instanceof Values
                  || operator instanceof Filter
                  || operator instanceof Project
                  || operator instanceof Join
                  || (operator instanceof Limit limit && limit.isBarrier()));
        });
  }
}
