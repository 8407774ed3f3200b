package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One source database.
 *
 * @param cpuShare the cores that the primary, and each replica, may use once the cluster runs
 * @param binaryDirectory the PostgreSQL programs of its servers; null for the fleet's
 */
public record SourceSpec(
    String name,
    String region,
    double cpuShare,
    List<Replica> replicas,
    @Nullable Path binaryDirectory) {
  /** A streaming replica. */
  public record Replica(String name, String region) {}

  public SourceSpec {
    checkArgument(cpuShare >= 0.1, "cpuShare of %s must be at least 0.1, got %s", name, cpuShare);
    replicas = List.copyOf(replicas);
  }

  public SourceSpec(String name, String region, double cpuShare, List<Replica> replicas) {
    this(name, region, cpuShare, replicas, null);
  }

  /** Creates a source with one core and no replica. */
  public SourceSpec(String name, String region) {
    this(name, region, 1, List.of());
  }

  public SourceSpec withCpuShare(double value) {
    return new SourceSpec(name, region, value, replicas, binaryDirectory);
  }

  public SourceSpec withBinaryDirectory(Path value) {
    return new SourceSpec(name, region, cpuShare, replicas, value);
  }

  public SourceSpec withReplica(String replicaName, String replicaRegion) {
    var added = new Replica(replicaName, replicaRegion);
    return new SourceSpec(
        name,
        region,
        cpuShare,
        Stream.concat(replicas.stream(), Stream.of(added)).toList(),
        binaryDirectory);
  }
}
