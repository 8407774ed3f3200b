package io.crosswind.planner.optimizer.step;

import com.google.common.hash.Hashing;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.fragment.Decomposition;
import io.crosswind.planner.optimizer.fragment.Fragment;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Constant;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.SqlPrinter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A decomposition with the reductions that are possible between its fragments. */
public final class FragmentGraph {
  /** A set of reducers is a bit mask, so fragments with larger IDs reduce nothing. */
  private static final int MAX_REDUCER_COUNT = Long.SIZE;

  public final Decomposition decomposition;
  public final List<Vertex> vertices = new ArrayList<>();

  private final Map<List<Integer>, Double> operandDomainSizes = new HashMap<>();

  /**
   * A fragment.
   *
   * @param shape a hash of its SQL without constants
   * @param textHash a hash of its SQL and sources
   * @param tablesHash a hash of the aliases of its tables; 0 if it has none
   * @param possibleReducers the fragments that have keys for its key filters, as a bit mask
   * @param keySourceIds those of its key filters
   * @param largestTable null if it has no table
   */
  public record Vertex(
      Fragment fragment,
      long shape,
      long textHash,
      long tablesHash,
      long possibleReducers,
      List<Integer> keySourceIds,
      List<PartitionSelector.PartitionFilter> partitionFilters,
      @Nullable TableModel largestTable) {
    public @Nullable PartitionSkew findSkew() {
      return largestTable == null ? null : largestTable.skew;
    }
  }

  public FragmentGraph(
      QueryContext context, Decomposition decomposition, QueryEstimator estimator) {
    this.decomposition = decomposition;
    for (Fragment fragment : decomposition.fragments()) {
      ShapePrinter printer = new ShapePrinter();
      long shape =
          Hashing.farmHashFingerprint64()
              .hashUnencodedChars(printer.printQuery(fragment.body()))
              .asLong();
      long possibleReducers = 0;
      List<Integer> keySourceIds = new ArrayList<>();
      for (int keySourceId : printer.keySourceIds) {
        Decomposition.KeyColumn keys = decomposition.keyColumns().get(keySourceId);
        if (fragment.isAtSources()
            && keys != null
            && keys.fragmentId() != fragment.id()
            && keys.fragmentId() < MAX_REDUCER_COUNT) {
          possibleReducers |= 1L << keys.fragmentId();
          keySourceIds.add(keySourceId);
          operandDomainSizes.put(
              List.of(fragment.id(), keySourceId),
              estimator.findOperandDomainSize(fragment.body(), keySourceId));
        }
      }
      vertices.add(
          new Vertex(
              fragment,
              shape,
              mixHashes(shape, printer.constantsHash),
              Expressions.listEntries(fragment.body()).stream()
                  .filter(entry -> entry.relation() instanceof FromEntry.Table)
                  .mapToLong(entry -> mixHashes(1, entry.alias().hashCode()))
                  .sum(),
              possibleReducers,
              keySourceIds,
              PartitionSelector.listPartitionFilters(context, fragment),
              fragment.isAtSources() ? estimator.findLargestTable(fragment.body()) : null));
    }
  }

  public static long mixHashes(long first, long second) {
    long hash = (Long.rotateLeft(first, 23) ^ second) * 0x9E3779B97F4A7C15L;
    return hash ^ (hash >>> 29);
  }

  public Decomposition.KeyColumn getKeyColumn(int keySourceId) {
    return Objects.requireNonNull(decomposition.keyColumns().get(keySourceId));
  }

  /** Returns how many values the keys of {@code keySourceId} choose from in a fragment's tables. */
  public double getOperandDomainSize(int fragmentId, int keySourceId) {
    return operandDomainSizes.getOrDefault(List.of(fragmentId, keySourceId), 1.0);
  }

  /**
   * Returns whether fragment {@code id} needs the rows of {@code otherId} under {@code reducers}.
   */
  public boolean dependsOn(int id, int otherId, long[] reducers) {
    return searchDependencies(id, otherId, reducers, new boolean[vertices.size()]);
  }

  private boolean searchDependencies(int id, int otherId, long[] reducers, boolean[] visited) {
    if (id == otherId) {
      return true;
    }
    if (visited[id]) {
      return false;
    }
    visited[id] = true;
    for (int inputId : vertices.get(id).fragment().inputIds()) {
      if (searchDependencies(inputId, otherId, reducers, visited)) {
        return true;
      }
    }
    for (long mask = reducers[id]; mask != 0; mask &= mask - 1) {
      if (searchDependencies(Long.numberOfTrailingZeros(mask), otherId, reducers, visited)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Prints what does not vary with constants, reductions and fragment IDs, and collects the rest.
   */
  private static final class ShapePrinter extends SqlPrinter {
    final Set<Integer> keySourceIds = new LinkedHashSet<>();
    long constantsHash;

    @Override
    protected void appendConstant(Constant constant) {
      constantsHash = mixHashes(constantsHash, Objects.hashCode(constant.text()));
    }

    @Override
    protected void appendFragment(FromEntry entry, int fragmentId) {}

    @Override
    protected List<Expression> selectConjuncts(List<Expression> conjuncts) {
      List<Expression> mandatory = new ArrayList<>();
      for (Expression conjunct : conjuncts) {
        if (conjunct instanceof KeyFilter filter) {
          keySourceIds.add(filter.keySourceId());
        } else {
          mandatory.add(conjunct);
        }
      }
      return mandatory;
    }
  }
}
