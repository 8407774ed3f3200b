package io.crosswind.testbed.deployment;

import io.crosswind.testbed.analyst.AnalystSchema;
import io.crosswind.testbed.analyst.AnalystWorkload;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.ArchiveWorkload;
import io.crosswind.testbed.workload.DashboardWorkload;
import io.crosswind.testbed.workload.FreightWorkload;
import io.crosswind.testbed.workload.MeteringWorkload;
import io.crosswind.testbed.workload.PackagesWorkload;
import io.crosswind.testbed.workload.SqlLogicTestWorkload;
import io.crosswind.testbed.workload.TpcdsWorkload;
import io.crosswind.testbed.workload.TpchWorkload;
import io.crosswind.testbed.workload.Workload;
import java.util.List;

/** The workloads that can be selected by name. */
public enum WorkloadKind {
  LOGISTICS,
  MANUFACTURING,
  HEALTHCARE,
  FREIGHT,
  METERING,
  PACKAGES,
  DASHBOARD,
  ARCHIVE,
  TPCH,
  TPCDS,
  SQLLOGICTEST;

  private static final long DATA_SEED = 1;

  /** Returns the workload, placed in the regions of {@link Topology#createFiveRegions}. */
  public Workload createWorkload(int sourceCount, double scale) {
    List<String> regions = Topology.createFiveRegions().regions();
    return switch (this) {
      case LOGISTICS ->
          AnalystWorkload.createWorkload(
              AnalystSchema.createLogistics(), regions, sourceCount, scale, DATA_SEED);
      case MANUFACTURING ->
          AnalystWorkload.createWorkload(
              AnalystSchema.createManufacturing(), regions, sourceCount, scale, DATA_SEED);
      case HEALTHCARE ->
          AnalystWorkload.createWorkload(
              AnalystSchema.createHealthcare(), regions, sourceCount, scale, DATA_SEED);
      case FREIGHT -> FreightWorkload.createWorkload(regions, sourceCount, scale, DATA_SEED);
      case ARCHIVE -> new ArchiveWorkload(scale).createWorkload(regions);
      case TPCDS -> TpcdsWorkload.createWorkload(regions, sourceCount, scale);
      case SQLLOGICTEST -> SqlLogicTestWorkload.createWorkload(regions, sourceCount, scale);
      case METERING -> MeteringWorkload.createWorkload(regions, sourceCount, scale, DATA_SEED);
      case PACKAGES -> PackagesWorkload.createWorkload(regions, sourceCount, scale, DATA_SEED);
      case DASHBOARD -> DashboardWorkload.createWorkload(regions, scale);
      case TPCH -> TpchWorkload.createWorkload(regions, sourceCount, scale);
    };
  }
}
