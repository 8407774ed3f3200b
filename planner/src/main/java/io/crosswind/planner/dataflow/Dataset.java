package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.transfer.KeySource;
import io.crosswind.planner.transfer.ValueCounts;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rows of a relation, as the UNION ALL of fragments that all yield its columns. */
public final class Dataset implements KeySource {
  private final int sequenceNumber;
  private final List<Fragment> fragments;
  private final Estimate estimate;
  private final Properties properties;
  private boolean isShared;

  /**
   * What holds for the rows, wherever they are.
   *
   * @param partitionKeys for each list, rows with equal values of it are in one stage
   * @param origins datasets that this one was computed from. A column of theirs has every value of
   *     the same column here, apart from NULL.
   */
  public record Properties(
      boolean isOrdered, List<List<Variable>> partitionKeys, List<Dataset> origins) {
    public static final Properties NONE = new Properties(false, List.of(), List.of());
  }

  Dataset(int sequenceNumber, List<Fragment> fragments, Estimate estimate, Properties properties) {
    this.sequenceNumber = sequenceNumber;
    this.fragments = fragments;
    this.estimate = estimate;
    this.properties = properties;
  }

  /** Returns a number that is greater than that of each dataset that this one reads. */
  public int getSequenceNumber() {
    return sequenceNumber;
  }

  public List<Fragment> getFragments() {
    return fragments;
  }

  public Estimate getEstimate() {
    return estimate;
  }

  public Properties getProperties() {
    return properties;
  }

  /** Declares that a consumer reads these very stages, so that no operator may be fused in. */
  public Dataset share() {
    isShared = true;
    return this;
  }

  public boolean isShared() {
    return isShared;
  }

  /** Returns whether operators may still be added to statements at the sources. */
  public boolean isOpenAtSources() {
    return !isShared && fragments.stream().allMatch(each -> each.engine() == Engine.SOURCE);
  }

  public List<Placement> listPlacements() {
    return fragments.stream().flatMap(fragment -> fragment.placements().stream()).toList();
  }

  public int countParts() {
    return fragments.stream().mapToInt(fragment -> fragment.placements().size()).sum();
  }

  /** Returns whether rows with equal {@code keys} are in one stage. */
  public boolean isPartitionedBy(List<Variable> keys) {
    return countParts() == 1 || properties.partitionKeys().stream().anyMatch(keys::containsAll);
  }

  /** Returns the expected fraction of the rows by {@link Placement#destination}. */
  public Map<String, Double> getNodeShares() {
    double rowCount = fragments.stream().mapToDouble(each -> each.estimate().rowCount()).sum();
    Map<String, Double> shares = new TreeMap<>();
    for (Fragment fragment : fragments) {
      double weight = fragment.estimate().rowCount() / rowCount;
      fragment
          .placements()
          .forEach(each -> shares.merge(each.destination(), each.share() * weight, Double::sum));
    }
    return shares;
  }

  /** Returns one placement at each node that has rows. */
  public List<Placement> listNodePlacements() {
    return getNodeShares().entrySet().stream()
        .map(entry -> Placement.ofNode(entry.getKey(), entry.getValue()))
        .toList();
  }

  public String findMainNode() {
    return Collections.max(getNodeShares().entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  public long getLogicalKey() {
    long key = 0;
    for (Fragment fragment : fragments) {
      key = Fingerprints.mix(key, fragment.logicalKey());
    }
    return key;
  }

  @Override
  public List<Variable> columns() {
    return estimate.columns();
  }

  @Override
  public double rowCount() {
    return estimate.rowCount();
  }

  @Override
  public ValueCounts countValues(Scalar key) {
    return estimate.countValues(key);
  }
}
