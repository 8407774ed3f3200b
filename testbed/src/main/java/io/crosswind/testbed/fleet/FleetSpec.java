package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.wan.Topology;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The network and databases of a fleet.
 *
 * @param congestionControl the TCP algorithm of all sockets that do not select their own
 * @param postgresSettings overrides for every source, replica and the reference
 * @param sourceCores the cores that source servers are pinned to, in rotation; empty for all cores
 * @param nodeCores the cores that all nodes share; empty for no pinning
 * @param logDirectory where logs are kept; if null, they are deleted with the fleet
 * @param firstPort the port of the reference, which the sources follow in order; 0 for free ports
 * @param binaryDirectory the PostgreSQL programs of the reference and of each source without its
 *     own; null for the machine's
 */
public record FleetSpec(
    Topology topology,
    List<SourceSpec> sources,
    boolean simulatesWan,
    String congestionControl,
    Map<String, String> postgresSettings,
    List<Integer> sourceCores,
    List<Integer> nodeCores,
    @Nullable Path logDirectory,
    int firstPort,
    @Nullable Path binaryDirectory) {
  static final String REFERENCE_NAME = "reference";

  public FleetSpec {
    var serverNames = new HashSet<>(Set.of(REFERENCE_NAME));
    for (SourceSpec source : sources) {
      validateServer(source.name(), source.region(), topology, serverNames);
      for (SourceSpec.Replica replica : source.replicas()) {
        validateServer(replica.name(), replica.region(), topology, serverNames);
      }
    }
  }

  private static void validateServer(
      String name, String region, Topology topology, Set<String> serverNames) {
    checkArgument(name.matches("[\\w-]{1,40}"), "server name '%s' must match [\\w-]{1,40}", name);
    checkArgument(serverNames.add(name), "server name '%s' is already in use", name);
    checkArgument(
        topology.regions().contains(region),
        "region '%s' of %s is not one of %s",
        region,
        name,
        topology.regions());
  }

  /** Starts from five regions on the loopback interface, without the WAN. */
  public static Builder builder(List<SourceSpec> sources) {
    return new Builder(sources);
  }

  /** Sets the optional components of a {@link FleetSpec}. */
  public static final class Builder {
    private final List<SourceSpec> sources;
    private Topology topology = Topology.createFiveRegions();
    private boolean simulatesWan;
    private String congestionControl = "cubic";
    private Map<String, String> postgresSettings = Map.of();
    private List<Integer> sourceCores = List.of();
    private List<Integer> nodeCores = List.of();
    private @Nullable Path logDirectory;
    private int firstPort;
    private @Nullable Path binaryDirectory;

    private Builder(List<SourceSpec> sources) {
      this.sources = List.copyOf(sources);
    }

    public Builder setTopology(Topology value) {
      topology = value;
      return this;
    }

    public Builder setSimulatesWan(boolean value) {
      simulatesWan = value;
      return this;
    }

    public Builder setCongestionControl(String value) {
      congestionControl = value;
      return this;
    }

    public Builder setPostgresSettings(Map<String, String> value) {
      postgresSettings = Map.copyOf(value);
      return this;
    }

    public Builder setSourceCores(List<Integer> value) {
      sourceCores = List.copyOf(value);
      return this;
    }

    public Builder setNodeCores(List<Integer> value) {
      nodeCores = List.copyOf(value);
      return this;
    }

    public Builder setLogDirectory(@Nullable Path value) {
      logDirectory = value;
      return this;
    }

    public Builder setFirstPort(int value) {
      firstPort = value;
      return this;
    }

    public Builder setBinaryDirectory(@Nullable Path value) {
      binaryDirectory = value;
      return this;
    }

    public FleetSpec build() {
      return new FleetSpec(
          topology,
          sources,
          simulatesWan,
          congestionControl,
          postgresSettings,
          sourceCores,
          nodeCores,
          logDirectory,
          firstPort,
          binaryDirectory);
    }
  }
}
