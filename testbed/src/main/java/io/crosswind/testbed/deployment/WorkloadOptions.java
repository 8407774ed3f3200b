package io.crosswind.testbed.deployment;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.workload.Workload;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** Command-line options that select a workload, its size and its templates. */
public final class WorkloadOptions {
  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}")
  private WorkloadKind workloadKind = WorkloadKind.FREIGHT;

  @Option(names = "--template", description = "Regular expression for the template names.")
  private Pattern templatePattern = Pattern.compile(".*");

  @Option(names = "--sources", description = "Number of sources.")
  private int sourceCount = 20;

  @Option(names = "--scale", description = "Size of the data set.")
  private double scale;

  public WorkloadOptions(double defaultScale) {
    scale = defaultScale;
  }

  /** Fails if the workload has templates and none with a weight is selected. */
  public Workload createWorkload() {
    Workload all = workloadKind.createWorkload(sourceCount, scale);
    Workload workload = all.selectTemplates(templatePattern);
    checkArgument(
        all.templates().isEmpty() || !workload.listWeightedTemplates().isEmpty(),
        "no template matches %s",
        templatePattern);
    return workload;
  }

  public double getScale() {
    return scale;
  }
}
