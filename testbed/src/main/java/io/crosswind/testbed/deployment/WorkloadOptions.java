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

  /** Returns the workload with the selected templates, of which at least one has a weight. */
  public Workload createWorkload() {
    Workload workload =
        workloadKind.createWorkload(sourceCount, scale).selectTemplates(templatePattern);
    checkArgument(
        !workload.listWeightedTemplates().isEmpty(), "no template matches %s", templatePattern);
    return workload;
  }

  public double getScale() {
    return scale;
  }
}
