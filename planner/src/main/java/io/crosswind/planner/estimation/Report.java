package io.crosswind.planner.estimation;

import com.google.common.collect.Sets;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;

/** One measured value that its owner sends to the other nodes. */
public sealed interface Report {
  /** Returns the name that, with the report's class and its sender, identifies the value. */
  String getSubject();

  /** Returns whether plans could differ if the receiver still had {@code sent}, of this class. */
  boolean differsFrom(Report sent);

  /**
   * The link from the sender to {@code toNode}.
   *
   * @param bandwidthAgeSeconds see {@link LinkEstimator#getBandwidthAgeSeconds}
   */
  record LinkReport(String toNode, LinkState link, float ageSeconds, float bandwidthAgeSeconds)
      implements Report {
    @Override
    public String getSubject() {
      return toNode;
    }

    @Override
    public boolean differsFrom(Report sent) {
      var other = (LinkReport) sent;
      return isLinkChanged(link, other.link)
          || Float.isFinite(bandwidthAgeSeconds) != Float.isFinite(other.bandwidthAgeSeconds);
    }
  }

  /**
   * The sender's own operators and private PostgreSQL.
   *
   * @param spoolByteCount see {@link ClusterState.NodeState}
   */
  record NodeReport(LoadState load, long spoolByteCount) implements Report {
    public NodeReport(LoadState load) {
      this(load, 0);
    }

    @Override
    public String getSubject() {
      return "";
    }

    @Override
    public boolean differsFrom(Report sent) {
      var other = (NodeReport) sent;
      return isLoadChanged(load, other.load)
          || Math.abs(spoolByteCount - other.spoolByteCount) > other.spoolByteCount / 10;
    }
  }

  /**
   * A server whose gateway is the sender.
   *
   * @param path from the server to the sender; down if the server is unreachable
   * @param slowdown the slowdown to display
   * @param backlogFactor the factor that has fitted the backlog of {@code load} to its drain rate
   * @param hasSerialSnapshots see {@link ClusterState.ServerState}
   * @param bandwidthAgeSeconds see {@link LinkEstimator#getBandwidthAgeSeconds}
   */
  record ServerReport(
      String server,
      LoadState load,
      LinkState path,
      boolean isLagging,
      float slowdown,
      int runningCount,
      int queuedCount,
      float ageSeconds,
      float backlogFactor,
      boolean hasSerialSnapshots,
      float bandwidthAgeSeconds)
      implements Report {
    @Override
    public String getSubject() {
      return server;
    }

    @Override
    public boolean differsFrom(Report sent) {
      var other = (ServerReport) sent;
      return isLagging != other.isLagging
          || hasSerialSnapshots != other.hasSerialSnapshots
          || Float.isFinite(bandwidthAgeSeconds) != Float.isFinite(other.bandwidthAgeSeconds)
          || isLoadChanged(load, other.load)
          || isLinkChanged(path, other.path)
          || isLinkChanged(path.limitToSaturatedRate(), other.path.limitToSaturatedRate());
    }
  }

  private static boolean isLinkChanged(LinkState first, LinkState second) {
    return first.isUp() != second.isUp()
        || isTimeChanged(first.roundTripSeconds(), second.roundTripSeconds(), 0.003, 0.08)
        || isTimeChanged(first.predictSeconds(1e5), second.predictSeconds(1e5), 0.02, 0.2)
        || isTimeChanged(first.predictSeconds(1e7), second.predictSeconds(1e7), 0.1, 0.25);
  }

  private static boolean isLoadChanged(LoadState first, LoadState second) {
    return isTimeChanged(first.computeSlowdown(1), second.computeSlowdown(1), 0, 0.12)
        || first.coreCount() != second.coreCount()
        || isTimeChanged(first.storage().slowdown(), second.storage().slowdown(), 0, 0.25)
        || isDiskChanged(first.storage().disk(), second.storage().disk())
        || isTimeChanged(first.computeSlowdown(1, 0), second.computeSlowdown(1, 0), 0, 0.12)
        || Math.abs(first.storage().typicalFraction() - second.storage().typicalFraction()) > 0.15
        || isTimeChanged(computeExcessSeconds(first), computeExcessSeconds(second), 3, 0.5)
        || isTimeChanged(first.predictDrainSeconds(), second.predictDrainSeconds(), 0.04, 0.05);
  }

  private static boolean isDiskChanged(DiskState first, DiskState second) {
    return isTimeChanged(first.sequentialPageSeconds(), second.sequentialPageSeconds(), 0, 0.05)
        || isTimeChanged(first.randomPageSeconds(), second.randomPageSeconds(), 0, 0.2)
        || isTimeChanged(first.scans().slowdown(), second.scans().slowdown(), 0, 0.1)
        || first.scans().running().size() != second.scans().running().size()
        || isTimeChanged(sumScanSeconds(first), sumScanSeconds(second), 1, 0.1)
        || !first.tables().keySet().equals(second.tables().keySet())
        || first.tables().entrySet().stream()
            .anyMatch(
                entry -> isCacheChanged(entry.getValue(), second.getCache(entry.getKey(), 0)));
  }

  private static boolean isCacheChanged(DiskState.TableCache first, DiskState.TableCache second) {
    return Math.abs(first.cachedShare() - second.cachedShare()) > 0.05
        || Sets.union(first.indexMissFactors().keySet(), second.indexMissFactors().keySet())
            .stream()
            .anyMatch(readClass ->
                isTimeChanged(
                    first.getIndexMissFactor(readClass),
                    second.getIndexMissFactor(readClass),
                    0.02,
                    0.2));
  }

  private static double sumScanSeconds(DiskState disk) {
    return disk.scans().running().stream()
        .mapToDouble(scan -> scan.readSeconds() + scan.cpuSeconds())
        .sum();
  }

  /** Returns how much longer a long stage takes than at the site's long-run average load. */
  private static double computeExcessSeconds(LoadState load) {
    return Math.min(60, load.forecast().persistenceSeconds())
        * Math.max(0, 1 - load.forecast().laterSlowdown() / load.computeSlowdown(1));
  }

  private static boolean isTimeChanged(
      double firstSeconds, double secondSeconds, double minSeconds, double minRatio) {
    return Math.abs(firstSeconds - secondSeconds)
        > Math.max(minSeconds, minRatio * Math.min(firstSeconds, secondSeconds));
  }
}
