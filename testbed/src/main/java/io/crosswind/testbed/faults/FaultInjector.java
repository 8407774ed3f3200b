package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.MemoryDisk;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.process.TestbedException;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Network;
import io.crosswind.testbed.wan.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Applies one fault at a time to a target, holds it, and undoes it. */
record FaultInjector(
    Fleet fleet,
    Map<String, MemoryDisk> disks,
    FaultTargeting targeting,
    List<VersionedTable> tables,
    FaultTimeline timeline,
    EventLog log,
    RandomGenerator random) {
  private static final int MAX_STATEMENT_ATTEMPTS = 5;
  private static final Duration OLD_DISK_AGE = Duration.ofSeconds(4);

  /** Returns why this machine cannot inject {@code fault}, if it cannot. */
  Optional<String> findUnavailabilityReason(Fault fault) {
    if (fault.needsWan() && !fleet.getNetwork().isSimulated()) {
      return Optional.of("it needs the WAN");
    }
    if (fault == Fault.FULL_DISK && disks.size() < fleet.getNodes().size()) {
      return Optional.of("it needs the right to mount file systems");
    }
    if (fault == Fault.CLOCK_SKEW && findFaketimeLibrary().isEmpty()) {
      return Optional.of("it needs libfaketime");
    }
    return Optional.empty();
  }

  /** Returns once the fault is undone and every node is healthy; throws if one stays unhealthy. */
  void injectFault(Fault fault, Range<Integer> holdMillis) {
    Duration hold =
        Duration.ofMillis(random.nextInt(holdMillis.lowerEndpoint(), holdMillis.upperEndpoint()));
    if (fault.scope == Fault.Scope.SOURCE) {
      injectSourceFault(fault, hold);
    } else {
      injectNodeFault(fault, targeting.chooseTarget(drawItem(fleet.getNodes())), hold);
    }
    log.recordEvent(fault.name(), "undone", "");
    Parallel.runForEach(fleet.getNodes(), CrosswindNode::waitUntilHealthy);
    timeline.endFault();
    log.recordEvent(fault.name(), "all nodes healthy", "");
  }

  private void injectNodeFault(Fault fault, FaultTargeting.Target target, Duration hold) {
    CrosswindNode node = target.node();
    Network network = fleet.getNetwork();
    List<Site> self = List.of(node.getSite());
    List<Site> peers = excludeSites(fleet.getNodes().stream().map(CrosswindNode::getSite), self);
    Path oldDisk = fleet.getDirectory().resolve("old-disk");
    if (fault == Fault.OLD_DISK) {
      copyDisk(node, oldDisk);
    }
    targeting.loadTarget(target);
    beginFault(fault, node.getId(), target.role(), hold);
    Runnable undo = network::healPartitions;
    switch (fault) {
      case KILL_NODE -> node.kill();
      case STOP_NODE -> node.stop();
      case KILL_ALL_NODES -> Parallel.runForEach(fleet.getNodes(), CrosswindNode::kill);
      case PAUSE_NODE -> {
        node.pause();
        undo = node::resume;
      }
      case EMPTY_DISK, OLD_DISK -> {
        node.destroy();
        if (fault == Fault.OLD_DISK) {
          Commands.runCommand("cp", "-aT", oldDisk.toString(), node.getDataDirectory().toString());
          Commands.runCommand("rm", "-rf", oldDisk.toString());
        }
      }
      case KILL_PRIVATE_POSTGRES ->
          ProcessHandle.of(node.getProcessId())
              .orElseThrow()
              .descendants()
              .toList()
              .forEach(ProcessHandle::destroyForcibly);
      case FULL_DISK -> {
        requireNonNull(disks.get(node.getId())).keepFull(hold);
        return;
      }
      case FAILED_WRITES -> {
        node.setFileWritesAllowed(false);
        undo = () -> node.setFileWritesAllowed(true);
      }
      case CLOCK_SKEW -> {
        restartWithSkew(node);
        undo = node::kill;
      }
      case ISOLATE_NODE ->
          network.partitionSites(self, excludeSites(network.getSites().stream(), self));
      case DROP_OUTGOING -> network.blockTraffic(self, peers);
      case DROP_INCOMING -> network.blockTraffic(peers, self);
      case SPLIT_PAIR -> network.partitionSites(self, List.of(drawItem(peers)));
      case PARTITION_REGION -> {
        List<Site> region = network.getSitesInRegion(node.getSite().region());
        network.partitionSites(region, excludeSites(network.getSites().stream(), region));
      }
      case LOSSY_LINK -> {
        var link = new Link(node.getSite().region(), drawItem(peers).region());
        LinkConditions normal = network.getTopology().getConditions(link);
        network.setDirectedLink(link, normal.withLossPercent(20).withJitterMillis(200));
        undo = () -> network.setDirectedLink(link, normal);
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of a node");
    }
    // Only nodes that the fault ended are restarted: one that exits by itself is a violation.
    List<CrosswindNode> endedNodes =
        switch (fault) {
          case KILL_NODE, STOP_NODE, EMPTY_DISK, OLD_DISK, CLOCK_SKEW -> List.of(node);
          case KILL_ALL_NODES -> fleet.getNodes();
          default -> List.of();
        };
    sleepUninterruptibly(hold);
    undo.run();
    endedNodes.forEach(CrosswindNode::start);
  }

  private void copyDisk(CrosswindNode node, Path copy) {
    beginFault(Fault.KILL_NODE, node.getId(), TargetRole.ANY, Duration.ZERO);
    node.killWithDescendants();
    Commands.runCommand("cp", "-a", node.getDataDirectory().toString(), copy.toString());
    node.start();
    node.waitUntilHealthy();
    timeline.endFault();
    sleepUninterruptibly(OLD_DISK_AGE);
  }

  private void restartWithSkew(CrosswindNode node) {
    node.kill();
    node.start(
        Map.of(
            "LD_PRELOAD", findFaketimeLibrary().orElseThrow().toString(),
            "FAKETIME", random.nextBoolean() ? "+120" : "-120",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
            "FAKETIME_DISABLE_SHM", "1",
            "NO_FAKE_STAT", "1"));
    node.waitUntilHealthy();
  }

  private void injectSourceFault(Fault fault, Duration hold) {
    List<PostgresServer> replicas =
        fleet.getServers().stream()
            .filter(server -> tables.stream().noneMatch(t -> t.source().equals(server.getName())))
            .toList();
    VersionedTable table = drawItem(tables);
    PostgresServer server =
        switch (fault) {
          case PAUSE_REPLAY -> drawItem(replicas);
          case REWRITE_TABLE -> fleet.getServer(table.source());
          default -> drawItem(fleet.getServers());
        };
    beginFault(fault, server.getName(), TargetRole.ANY, hold);
    switch (fault) {
      case CRASH_SOURCE -> {
        server.crash();
        sleepUninterruptibly(hold.dividedBy(4));
        server.start();
      }
      case PAUSE_REPLAY -> {
        executeWithRetries(server, "SELECT pg_wal_replay_pause()");
        sleepUninterruptibly(hold.plus(FaultFleet.MAX_REPLICA_LAG));
        executeWithRetries(server, "SELECT pg_wal_replay_resume()");
      }
      case DROP_CONNECTIONS ->
          repeatAction(() ->
              executeWithRetries(
                  server,
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '%s'"
                      .formatted(PostgresServer.READER_USER)));
      case REWRITE_TABLE -> repeatAction(() -> rewriteTable(server, table));
      default -> throw new IllegalArgumentException(fault + " is not a fault of a source");
    }
  }

  /** On a replica, a recovery conflict can cancel the checker's own statements too. */
  private static void executeWithRetries(PostgresServer server, String sql) {
    for (int attempt = 1; ; attempt++) {
      try {
        server.executeSql(sql);
        return;
      } catch (TestbedException e) {
        if (attempt == MAX_STATEMENT_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** Repeats an instantaneous fault, which raises the chance that it meets a running query. */
  private void repeatAction(Runnable action) {
    for (int count = 0; count < 4; count++) {
      action.run();
      sleepUninterruptibly(Duration.ofMillis(random.nextInt(600)));
    }
  }

  private void rewriteTable(PostgresServer server, VersionedTable table) {
    String sql =
        drawItem(
                List.of(
                    """
                    BEGIN; LOCK $table; CREATE TEMP TABLE saved ON COMMIT DROP AS TABLE $table;
                    TRUNCATE $table; INSERT INTO $table SELECT * FROM saved ORDER BY amount; COMMIT
                    """,
                    "ALTER TABLE $table ALTER amount TYPE bigint USING amount + 0",
                    "VACUUM FULL $table"))
            .replace("$table", table.name());
    long startNanos = System.nanoTime();
    try {
      server.executeSql(sql);
      log.recordEvent(server.getName(), "DDL ms", (System.nanoTime() - startNanos) / 1_000_000);
    } catch (TestbedException e) {
      log.reportViolation(Promise.SOURCES_FIRST, server.getName(), sql + ": " + e.getMessage());
    }
  }

  private void beginFault(Fault fault, String target, TargetRole role, Duration hold) {
    timeline.beginFault(fault, target, role);
    log.printEvent(
        fault.name(), "on %s (%s)".formatted(target, role), "for " + hold.toMillis() + " ms");
  }

  private <T> T drawItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static List<Site> excludeSites(Stream<Site> sites, List<Site> excluded) {
    return sites.filter(site -> !excluded.contains(site)).toList();
  }

  private static Optional<Path> findFaketimeLibrary() {
    return Stream.of("x86_64-linux-gnu", "aarch64-linux-gnu", "")
        .map(architecture -> Path.of("/usr/lib", architecture, "faketime", "libfaketime.so.1"))
        .filter(Files::exists)
        .findFirst();
  }
}
