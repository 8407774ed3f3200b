package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Assigns the freight tables to sources.
 *
 * <p>Sources are divided evenly among the regions. Each region hosts one company-wide database and
 * the order and shipment databases of its branches. In a region with fewer than three sources,
 * several of these roles share one source.
 */
final class FreightPlacement {
  /** Company-wide databases; the role with ordinal {@code i} resides in region {@code i}. */
  enum SharedRole {
    CRM("crm"),
    NETWORK("network"),
    BILLING("billing"),
    CARRIERS("carrier_hub"),
    SUPPORT("support");

    private final String sourceName;

    SharedRole(String sourceName) {
      this.sourceName = sourceName;
    }
  }

  /** The partitions of a table family, and the partition index of each branch index. */
  record BranchPartitioning(List<Table.Partition> partitions, List<Integer> partitionIndexes) {
    int getPartitionIndex(int branchIndex) {
      return partitionIndexes.get(branchIndex);
    }
  }

  private static final int MIN_BRANCHES_PER_REGION = 6;

  private final List<String> regions;
  private final int branchesPerRegion;
  private final LinkedHashSet<Workload.Source> sources = new LinkedHashSet<>();
  private final List<String> sharedSourceNames = new ArrayList<>();
  private final List<String> orderSourceNames = new ArrayList<>();
  private final List<String> shipmentSourceNames = new ArrayList<>();

  FreightPlacement(List<String> regions, int sourceCount) {
    int regionCount = SharedRole.values().length;
    checkArgument(
        regions.size() == regionCount, "expected %s regions, got %s", regionCount, regions);
    checkArgument(
        sourceCount >= regionCount,
        "the source count must be at least %s, got %s",
        regionCount,
        sourceCount);
    this.regions = regions;
    branchesPerRegion =
        Math.max(MIN_BRANCHES_PER_REGION, Math.ceilDiv(sourceCount, regionCount) / 2);
    for (int index = 0; index < regionCount; index++) {
      int regionSourceCount = Math.ceilDiv(sourceCount - index, regionCount);
      addRegion(regions.get(index), SharedRole.values()[index], regionSourceCount);
    }
  }

  private void addRegion(String region, SharedRole role, int sourceCount) {
    int orderSourceCount = Math.max(1, (sourceCount - 1) / 2);
    int shipmentSourceCount = Math.max(1, sourceCount / 2);
    for (int branch = 0; branch < branchesPerRegion; branch++) {
      String orderSource = addSource("orders", region, branch % orderSourceCount);
      orderSourceNames.add(orderSource);
      shipmentSourceNames.add(
          sourceCount == 1
              ? orderSource
              : addSource("shipments", region, branch % shipmentSourceCount));
    }
    if (sourceCount < 3) {
      sharedSourceNames.add(orderSourceNames.getLast());
    } else {
      sources.add(new Workload.Source(role.sourceName, region));
      sharedSourceNames.add(role.sourceName);
    }
  }

  private String addSource(String prefix, String region, int index) {
    String name = "%s_%s_%d".formatted(prefix, region.replace('-', '_'), index + 1);
    sources.add(new Workload.Source(name, region));
    return name;
  }

  List<Workload.Source> getSources() {
    return List.copyOf(sources);
  }

  String getSourceName(SharedRole role) {
    return sharedSourceNames.get(List.of(SharedRole.values()).indexOf(role));
  }

  /** Returns the branch names, such as {@code eu-3}, grouped by region. */
  List<String> getBranches() {
    return IntStream.range(0, regions.size() * branchesPerRegion)
        .mapToObj(index -> getBranchRegion(index) + "-" + (index % branchesPerRegion + 1))
        .toList();
  }

  String getBranchRegion(int branchIndex) {
    return regions.get(branchIndex / branchesPerRegion);
  }

  BranchPartitioning getOrderPartitioning() {
    return createPartitioning(orderSourceNames);
  }

  BranchPartitioning getShipmentPartitioning() {
    return createPartitioning(shipmentSourceNames);
  }

  private BranchPartitioning createPartitioning(List<String> sourceNamesByBranch) {
    List<String> branches = getBranches();
    List<String> sourceNames = sourceNamesByBranch.stream().distinct().toList();
    var partitions = new ArrayList<Table.Partition>();
    for (String sourceName : sourceNames) {
      List<String> values =
          IntStream.range(0, branches.size())
              .filter(index -> sourceNamesByBranch.get(index).equals(sourceName))
              .mapToObj(branches::get)
              .toList();
      partitions.add(new Table.Partition(sourceName, values));
    }
    return new BranchPartitioning(
        partitions, sourceNamesByBranch.stream().map(sourceNames::indexOf).toList());
  }
}
