package io.crosswind.server.telemetry;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** This node's view of the cluster, as {@code GET /v1/cluster} reports it. */
public record ClusterStatus(
    List<NodeStatus> nodes, List<LinkStatus> links, List<ServerStatus> servers) {
  /** {@code state} is {@code alive}, {@code draining} or {@code dead}. */
  public record NodeStatus(String id, String region, String state) {}

  /**
   * One direction between two regions.
   *
   * @param mbitS the available bandwidth; 0 if the link is down
   * @param lossRate the fraction of segments that are retransmitted
   * @param bandwidthAgeMs the age of the measurement of {@code mbitS}; null if that is a default
   */
  public record LinkStatus(
      String fromRegion,
      String toRegion,
      double rttMs,
      double mbitS,
      double lossRate,
      long ageMs,
      @Nullable Long bandwidthAgeMs) {}

  /**
   * A primary or replica.
   *
   * @param gateway null while the server has no live gateway
   * @param slowdown how many times longer than on the idle server one statement takes, not counting
   *     Crosswind's other statements
   */
  public record ServerStatus(
      String name,
      String source,
      String region,
      @Nullable String gateway,
      boolean isReachable,
      double slowdown,
      int running,
      int queued,
      long ageMs) {}
}
