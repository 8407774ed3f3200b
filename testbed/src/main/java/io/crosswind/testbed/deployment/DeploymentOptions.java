package io.crosswind.testbed.deployment;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.fleet.CoreList;
import io.crosswind.testbed.fleet.DiskSpec;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Workload;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Command-line options that describe the fleet of a {@link Deployment}. */
public final class DeploymentOptions {
  /** The data is in memory, so random reads cost about as much as sequential reads. */
  public static final Map<String, String> POSTGRES_SETTINGS =
      Map.of("random_page_cost", "1.1", "shared_buffers", "256MB");

  @Option(names = "--replicas", description = "Give each source one replica in its region.")
  private boolean hasReplicas;

  @Option(
      names = "--congestion-control",
      description = "TCP algorithm of sockets that select none (default: ${DEFAULT-VALUE}).")
  private String congestionControl = "cubic";

  @Option(names = "--source-cores", description = "Cores for the sources, such as 8-27.")
  private String sourceCores = "";

  @Option(names = "--engine-cores", description = "Cores that all nodes, or a peer, share.")
  private String engineCores = "";

  @Option(names = "--cores-per-source", description = "Cores of each source server.")
  private int coresPerSource = 1;

  @Option(
      names = "--disk-mb-s",
      description = "Give each source 32 MB of memory and a disk of this speed; 0 for cached data.")
  private double diskMegabytesPerSecond;

  @Option(names = "--disk-iops", description = "Reads per second of that disk.")
  private int diskReadsPerSecond = 3000;

  @Option(
      names = "--memory-percent",
      description = "With --disk-mb-s: each source's memory, in percent of its data; 0 for 32 MB.")
  private int memoryPercent;

  @Option(
      names = "--mysql",
      split = ",",
      description =
          "Run every second source on these products, in rotation: ${COMPLETION-CANDIDATES}")
  private List<MySqlProduct> mySqlProducts = List.of();

  /** Returns these options with half of the sources on {@code products}, or on none. */
  public DeploymentOptions setMySqlProducts(List<MySqlProduct> products) {
    mySqlProducts = products;
    return this;
  }

  /** Starts a fleet and loads {@code workload}. Logs are kept in {@code logDirectory}. */
  public Deployment startDeployment(Workload workload, boolean simulatesWan, Path logDirectory)
      throws InterruptedException {
    return startDeployment(workload, simulatesWan, logDirectory, Map.of());
  }

  /** Also gives every server the PostgreSQL settings in {@code extraSettings}. */
  public Deployment startDeployment(
      Workload workload, boolean simulatesWan, Path logDirectory, Map<String, String> extraSettings)
      throws InterruptedException {
    return startDeployment(
        workload, Topology.createFiveRegions(), simulatesWan, logDirectory, extraSettings);
  }

  /** Also replaces the five regions with {@code topology}. */
  public Deployment startDeployment(
      Workload workload,
      Topology topology,
      boolean simulatesWan,
      Path logDirectory,
      Map<String, String> extraSettings)
      throws InterruptedException {
    checkArgument(
        mySqlProducts.isEmpty() || (!hasReplicas && diskMegabytesPerSecond == 0),
        "--mysql excludes --replicas and --disk-mb-s");
    DiskSpec disk =
        diskMegabytesPerSecond == 0
            ? null
            : new DiskSpec(diskMegabytesPerSecond, diskReadsPerSecond, memoryPercent);
    var settings =
        new HashMap<>(disk == null ? POSTGRES_SETTINGS : Map.of("shared_buffers", "32MB"));
    settings.putAll(extraSettings);
    List<SourceSpec> sources =
        Deployment.listSourceSpecs(workload, hasReplicas).stream()
            .map(source -> source.withCpuShare(coresPerSource))
            .toList();
    Deployment deployment =
        Deployment.startPart(
            workload,
            FleetSpec.builder(sources)
                .setTopology(topology)
                .setSimulatesWan(simulatesWan)
                .setCongestionControl(congestionControl)
                .setPostgresSettings(settings)
                .setSourceCores(CoreList.parse(sourceCores))
                .setNodeCores(CoreList.parse(engineCores))
                .setLogDirectory(logDirectory)
                .build(),
            /* loadsReference= */ true,
            mySqlProducts);
    if (disk != null) {
      deployment.fleet().getServers().forEach(server -> server.limitDisk(disk));
    }
    return deployment;
  }
}
