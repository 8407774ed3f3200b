package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Range;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.wan.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Injects rounds of faults that overlap in time, each on a target of its own. */
final class FaultInjector {
  private final Fleet fleet;
  private final NodeFaults nodeFaults;
  private final NetworkFaults networkFaults;
  private final SourceFaults sourceFaults;
  private final FaultTargeting targeting;
  private final FaultTimeline timeline;
  private final EventLog log;
  private final SplittableRandom random;

  /** {@code action} injects the fault for a duration, and returns once it is undone. */
  private record PlannedFault(
      Fault fault,
      String target,
      TargetRole role,
      Set<String> failedNodeIds,
      Runnable preparation,
      Consumer<Duration> action) {}

  FaultInjector(
      NodeFaults nodeFaults,
      SourceFaults sourceFaults,
      FaultTargeting targeting,
      FaultTimeline timeline,
      SplittableRandom random) {
    fleet = nodeFaults.fleet();
    log = sourceFaults.log();
    this.nodeFaults = nodeFaults;
    networkFaults = new NetworkFaults(fleet);
    this.sourceFaults = sourceFaults;
    this.targeting = targeting;
    this.timeline = timeline;
    this.random = random;
  }

  /** Returns why this machine cannot inject {@code fault}, if it cannot. */
  Optional<String> findUnavailabilityReason(Fault fault) {
    if (fault.needsWan() && !fleet.getNetwork().isSimulated()) {
      return Optional.of("it needs the WAN");
    }
    if (fault.needsOwnDisk() && nodeFaults.disks().size() < fleet.getNodes().size()) {
      return Optional.of("it needs the right to mount file systems");
    }
    if (fault == Fault.CLOCK_SKEW && NodeFaults.findFaketimeLibrary().isEmpty()) {
      return Optional.of("it needs libfaketime");
    }
    return Optional.empty();
  }

  /**
   * Takes up to {@code maxCount} faults that can overlap from the head of {@code queue}. Each later
   * one begins while the first lasts, and all end within {@code holdMillis}. Returns once every
   * node is healthy again, and throws if one stays unhealthy.
   */
  void injectRound(Deque<Fault> queue, int maxCount, Range<Integer> holdMillis) {
    List<PlannedFault> round = new ArrayList<>();
    while (round.size() < maxCount
        && !queue.isEmpty()
        && round.stream().allMatch(planned -> planned.fault().canOverlap(queue.element()))) {
      Optional<PlannedFault> planned =
          planFault(queue.element(), round.stream().map(PlannedFault::target).toList());
      if (planned.isEmpty()) {
        break;
      }
      round.add(planned.get());
      queue.remove();
    }
    List<Runnable> tasks = new ArrayList<>();
    var pendingNodeFaults =
        new CountDownLatch(
            (int) round.stream().filter(planned -> planned.fault().isNodeLocal()).count());
    int firstHoldMillis = 0;
    for (PlannedFault planned : round) {
      int millis = random.nextInt(holdMillis.lowerEndpoint(), holdMillis.upperEndpoint());
      int delayMillis =
          random.nextInt(1 + Math.min(firstHoldMillis, holdMillis.upperEndpoint() - millis));
      firstHoldMillis = tasks.isEmpty() ? millis : firstHoldMillis;
      tasks.add(() ->
          injectFault(
              planned,
              Duration.ofMillis(delayMillis),
              Duration.ofMillis(millis),
              pendingNodeFaults));
    }
    Parallel.runForEach(tasks, Runnable::run);
    Parallel.runForEach(fleet.getNodes(), CrosswindNode::waitUntilHealthy);
    timeline.markAllHealthy();
    log.recordEvent("round", "all nodes healthy", "");
  }

  private Optional<PlannedFault> planFault(Fault fault, List<String> takenTargets) {
    RandomGenerator faultRandom = random.split();
    if (fault.scope == Fault.Scope.SOURCE) {
      return drawFree(
              sourceFaults.listTargets(fault), server -> takenTargets.contains(server.getName()))
          .map(server ->
              new PlannedFault(
                  fault,
                  server.getName(),
                  TargetRole.ANY,
                  Set.of(),
                  () -> {},
                  hold -> sourceFaults.injectFault(fault, server, hold, faultRandom)));
    }
    return drawFree(fleet.getNodes(), node -> takenTargets.contains(node.getId()))
        .map(freeNode -> {
          FaultTargeting.Target preferred = targeting.chooseTarget(freeNode);
          FaultTargeting.Target target =
              takenTargets.contains(preferred.node().getId())
                  ? new FaultTargeting.Target(freeNode, TargetRole.ANY, preferred.table())
                  : preferred;
          CrosswindNode node = target.node();
          if (fault == Fault.OLD_DISK) {
            FaultTimeline.Entry restart =
                beginFault(
                    Fault.KILL_NODE,
                    node.getId(),
                    TargetRole.ANY,
                    Set.of(node.getId()),
                    Duration.ZERO);
            nodeFaults.copyDisk(node);
            restart.markEnded();
          }
          Site peer = networkFaults.drawPeer(fault, node.getSite(), faultRandom);
          return new PlannedFault(
              fault,
              node.getId(),
              target.role(),
              fleet.getNodes().stream()
                  .filter(each -> fault.failsNode(each.getSite(), node.getSite(), peer))
                  .map(CrosswindNode::getId)
                  .collect(toSet()),
              () -> targeting.loadTarget(target),
              hold -> {
                if (fault.needsWan()) {
                  Runnable undo =
                      networkFaults.applyFault(fault, node.getSite(), peer, faultRandom);
                  sleepUninterruptibly(hold);
                  undo.run();
                } else {
                  nodeFaults.injectFault(fault, node, hold, faultRandom);
                }
              });
        });
  }

  private void injectFault(
      PlannedFault planned, Duration delay, Duration hold, CountDownLatch pendingNodeFaults) {
    sleepUninterruptibly(delay);
    try {
      planned.preparation().run();
    } finally {
      if (planned.fault().isNodeLocal()) {
        pendingNodeFaults.countDown();
      }
    }
    if (planned.fault() == Fault.KILL_ALL_NODES) {
      // The round's faults of single nodes begin first, because they need running processes.
      awaitUninterruptibly(pendingNodeFaults);
    }
    FaultTimeline.Entry entry =
        beginFault(
            planned.fault(), planned.target(), planned.role(), planned.failedNodeIds(), hold);
    planned.action().accept(hold);
    entry.markEnded();
    log.recordEvent(planned.fault().name(), "undone", planned.target());
  }

  private FaultTimeline.Entry beginFault(
      Fault fault, String target, TargetRole role, Set<String> failedNodeIds, Duration hold) {
    log.printEvent(
        fault.name(), "on %s (%s)".formatted(target, role), "for " + hold.toMillis() + " ms");
    return timeline.beginFault(fault, target, role, failedNodeIds);
  }

  private <T> Optional<T> drawFree(List<T> items, Predicate<T> isTaken) {
    List<T> free = items.stream().filter(isTaken.negate()).toList();
    return free.isEmpty() ? Optional.empty() : Optional.of(drawItem(random, free));
  }

  static <T> T drawItem(RandomGenerator random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
