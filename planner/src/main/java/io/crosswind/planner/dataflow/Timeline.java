package io.crosswind.planner.dataflow;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.cost.SpoolDemand;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares alternatives for a part of a plan by their critical path and their total work. It adds
 * up the cost model's times for single stages and transfers, without their contention.
 */
public final class Timeline {
  /** The delay of other queries that one second of a server's or a link's time stands for. */
  public static final double WORK_WEIGHT = 0.5;

  /**
   * A long scan in one statement neither shares its pages nor pauses for others, so its idle time
   * counts as this much more work. A plan that a gateway can divide may then be a tenth slower.
   */
  private static final double UNDIVIDED_SCAN_WEIGHT = 0.3;

  /** What is left of a keyed scan's CPU time behind a queue, where it is likely to be merged. */
  private static final double MERGED_WORK_FRACTION = 0.2;

  private final CostModel costModel;
  private final StageWork stageWork;
  private final Observations observations;
  private final IdentityHashMap<Fragment, Schedule> schedules = new IdentityHashMap<>();

  /** When each node has a fragment's rows, and what computing them costs. */
  private record Schedule(Map<String, NodeOutput> outputs, double workSeconds) {}

  private record NodeOutput(String node, String destination, double finishSeconds, double share) {
    NodeOutput merge(NodeOutput other) {
      return new NodeOutput(
          node, destination, Math.max(finishSeconds, other.finishSeconds), share + other.share);
    }
  }

  /** {@code workSeconds} is the time of all servers and links together. */
  public record Delivery(double seconds, double workSeconds) {}

  private record Arrival(double seconds, double linkSeconds, double remoteByteCount) {}

  Timeline(CostModel costModel, StageWork stageWork, Observations observations) {
    this.costModel = costModel;
    this.stageWork = stageWork;
    this.observations = observations;
  }

  /**
   * Returns the time until the coordinator has {@code outputFraction} of the rows, plus the
   * weighted work of {@code dataset} and of its inputs from {@code firstSequenceNumber} on.
   */
  public double scoreDataset(Dataset dataset, double outputFraction, int firstSequenceNumber) {
    Delivery delivery = predictDelivery(dataset, outputFraction, firstSequenceNumber);
    return delivery.seconds() + WORK_WEIGHT * delivery.workSeconds();
  }

  /** Returns the work that a second at {@code site} counts as: more at a node with more cores. */
  public static double weighSiteTime(CostModel costModel, Site site) {
    return site instanceof Site.Server
        ? 1
        : costModel.getLoad(site).coreCount()
            / costModel.getLoad(new Site.Node(costModel.getCoordinatorNode(), 0)).coreCount();
  }

  /** Returns when the coordinator could have the rows of {@code dataset}. */
  public double predictDeliverySeconds(Dataset dataset) {
    return predictDelivery(dataset, 1, Integer.MAX_VALUE).seconds();
  }

  /** See {@link #scoreDataset}. */
  public Delivery predictDelivery(Dataset dataset, double outputFraction, int firstSequenceNumber) {
    double seconds = 0;
    double workSeconds = 0;
    Set<Dataset> visited = new HashSet<>();
    for (Fragment fragment : dataset.getFragments()) {
      Schedule schedule =
          outputFraction == 1 ? getSchedule(fragment) : computeSchedule(fragment, outputFraction);
      double byteCount = fragment.estimate().getByteCount() * outputFraction;
      Arrival arrival =
          predictArrival(schedule, byteCount, costModel.getCoordinatorNode(), Routing.ALL);
      seconds = Math.max(seconds, arrival.seconds());
      workSeconds +=
          schedule.workSeconds()
              + arrival.linkSeconds()
              + sumInputWork(fragment, firstSequenceNumber, visited);
    }
    return new Delivery(seconds, workSeconds);
  }

  private double sumInputWork(Fragment consumer, int firstSequenceNumber, Set<Dataset> visited) {
    double seconds = 0;
    for (FragmentInput fragmentInput : consumer.fragmentInputs()) {
      if (fragmentInput.producer().getSequenceNumber() >= firstSequenceNumber
          && visited.add(fragmentInput.producer())) {
        for (Fragment fragment : fragmentInput.producer().getFragments()) {
          seconds +=
              getSchedule(fragment).workSeconds()
                  + sumInputWork(fragment, firstSequenceNumber, visited);
        }
      }
    }
    return seconds;
  }

  private Schedule getSchedule(Fragment fragment) {
    Schedule schedule = schedules.get(fragment);
    if (schedule == null) {
      schedule = computeSchedule(fragment, 1);
      schedules.put(fragment, schedule);
    }
    return schedule;
  }

  private Schedule computeSchedule(Fragment fragment, double outputFraction) {
    double remainingFraction = observations.getRemainingFraction(fragment.logicalKey());
    Map<String, Double> nodeShares = new HashMap<>();
    fragment.placements().forEach(each -> nodeShares.merge(each.node(), each.share(), Double::sum));
    Map<String, Double> startSeconds = new HashMap<>();
    Map<String, Double> heldByteCounts = new HashMap<>();
    double workSeconds = 0;
    List<ValueType> inputTypes = new ArrayList<>();
    double inputByteCount = 0;
    for (String node : nodeShares.keySet()) {
      startSeconds.put(
          node, costModel.predictTransferSeconds(costModel.getCoordinatorNode(), node, 0));
    }
    for (FragmentInput fragmentInput : fragment.fragmentInputs()) {
      double byteCount = fragmentInput.countBytes();
      inputByteCount += byteCount;
      fragmentInput.columns().forEach(column -> inputTypes.add(column.type()));
      for (Fragment producer : fragmentInput.producer().getFragments()) {
        double ownByteCount =
            byteCount
                * Math.min(1, producer.estimate().rowCount() / fragmentInput.producer().rowCount());
        for (Map.Entry<String, Double> share : nodeShares.entrySet()) {
          Arrival arrival =
              predictArrival(
                  getSchedule(producer),
                  ownByteCount
                      * (fragmentInput.routing() == Routing.PARTITION ? share.getValue() : 1),
                  share.getKey(),
                  fragmentInput.routing());
          startSeconds.merge(share.getKey(), arrival.seconds(), Math::max);
          NodeOutput local = getSchedule(producer).outputs().get(share.getKey());
          heldByteCounts.merge(
              share.getKey(),
              arrival.remoteByteCount() + (local == null ? 0 : ownByteCount * local.share()),
              Double::sum);
          workSeconds += arrival.linkSeconds();
        }
      }
    }
    Estimate estimate = fragment.estimate();
    double widthBytes = estimate.estimateWidth(estimate.columns());
    StatementDivider.Division division = stageWork.getDivision(fragment);
    boolean hasUndividedScan =
        estimate.cost().reads().stream().anyMatch(Cost.TableRead::isLongScan)
            && !division.isShared();
    Map<String, NodeOutput> outputs = new HashMap<>();
    for (Placement placement : fragment.placements()) {
      Work work =
          stageWork.estimateWork(
              fragment,
              placement,
              estimate.rowCount() * outputFraction,
              estimate.columns().size(),
              widthBytes);
      LoadState load = costModel.getLoad(placement.site());
      if (load.isSaturated() && KeyedScanPrinter.hasKeyCondition(fragment)) {
        work =
            new Work(
                work.rowCount(),
                work.byteCount(),
                MERGED_WORK_FRACTION * work.cpuSeconds(),
                work.pageReads());
      }
      double seconds =
          costModel.predictStageSeconds(
              placement.site(),
              work,
              costModel.estimateSentByteCount(placement.site(), inputTypes, inputByteCount));
      double latencySeconds = costModel.predictStageSeconds(placement.site(), new Work(0, 0, 0), 0);
      workSeconds +=
          (seconds - latencySeconds)
              * weighSiteTime(costModel, placement.site())
              / (fragment.engine() == Engine.JAVA
                  ? StageWork.countPartitionsAtNode(fragment, placement)
                  : 1);
      heldByteCounts.merge(placement.node(), work.byteCount(), Double::sum);
      workSeconds += computeOverlappedSeconds(load, work);
      if (hasUndividedScan) {
        workSeconds +=
            UNDIVIDED_SCAN_WEIGHT
                * Math.max(0, load.computeIdleSeconds(work) - Operation.Chunking.CHUNK_SECONDS);
      }
      // Chunks that read their own pages leave the device idle while they hash their inputs.
      double serialSeconds =
          division.isShared() ? 0 : division.repeatedSeconds() / fragment.placements().size();
      workSeconds += serialSeconds;
      double finishSeconds =
          requireNonNull(startSeconds.get(placement.node())) + seconds + serialSeconds;
      outputs.merge(
          placement.node(),
          new NodeOutput(
              placement.node(),
              placement.destination(),
              finishSeconds * remainingFraction,
              placement.share()),
          NodeOutput::merge);
    }
    for (Map.Entry<String, Double> held : heldByteCounts.entrySet()) {
      workSeconds += SpoolDemand.computePenaltySeconds(costModel, held.getKey(), held.getValue());
    }
    return new Schedule(outputs, workSeconds * remainingFraction);
  }

  /** CPU time behind the reads of an index delays no row, but it takes a core from others. */
  private static double computeOverlappedSeconds(LoadState load, Work work) {
    DiskState disk = load.storage().disk();
    return work.pageReads().stream().allMatch(reads -> reads.access() == PageReads.Access.INDEX)
        ? disk.predictUnscheduledSeconds(work) - disk.predictWaitSeconds(work)
        : 0;
  }

  private Arrival predictArrival(
      Schedule producer, double byteCount, String node, Routing routing) {
    double seconds = 0;
    double linkSeconds = 0;
    double remoteByteCount = 0;
    for (NodeOutput output : producer.outputs().values()) {
      if (routing == Routing.ALL
          || routing == Routing.PARTITION
          || output.destination().equals(node)) {
        double transferSeconds =
            costModel.predictTransferSeconds(output.node(), node, byteCount * output.share());
        seconds = Math.max(seconds, output.finishSeconds() + transferSeconds);
        remoteByteCount += output.node().equals(node) ? 0 : byteCount * output.share();
        linkSeconds += transferSeconds - costModel.predictTransferSeconds(output.node(), node, 0);
      }
    }
    return new Arrival(seconds, linkSeconds, remoteByteCount);
  }
}
