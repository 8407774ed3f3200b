package io.crosswind.testbed.deployment;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.workload.Workload;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** Command-line options that select a workload, its size and its templates. */
public final class WorkloadOptions {
  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}")
  private WorkloadKind workloadKind;

  @Option(names = "--template", description = "Regular expression for the template names.")
  private Pattern templatePattern = Pattern.compile(".*");

  @Option(names = "--sources", description = "Number of sources.")
  private int sourceCount = 20;

  @Option(names = "--scale", description = "Size of the data set.")
  private double scale;

  public WorkloadOptions(double defaultScale) {
    this(WorkloadKind.FREIGHT, defaultScale);
  }

  public WorkloadOptions(WorkloadKind defaultKind, double defaultScale) {
    workloadKind = defaultKind;
    scale = defaultScale;
  }

  /** Fails if the workload has templates and none with a weight is selected. */
  public Workload createWorkload() {
    return createWorkload(1);
  }

  /** Like {@link #createWorkload()}, with {@code scaleFactor} times the data. */
  public Workload createWorkload(double scaleFactor) {
    Workload all = workloadKind.createWorkload(sourceCount, scale * scaleFactor);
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
