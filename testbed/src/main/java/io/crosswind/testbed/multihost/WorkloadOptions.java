package io.crosswind.testbed.multihost;

import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.workload.Workload;
import picocli.CommandLine.Option;

/** The options that must be equal on every machine for all of them to generate the same data. */
final class WorkloadOptions {
  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}")
  private WorkloadKind workloadKind = WorkloadKind.FREIGHT;

  @Option(names = "--sources", description = "Number of sources.")
  private int sourceCount = 20;

  @Option(names = "--scale", description = "Size of the data set.")
  private double scale = 1;

  Workload createWorkload() {
    return workloadKind.createWorkload(sourceCount, scale);
  }
}
