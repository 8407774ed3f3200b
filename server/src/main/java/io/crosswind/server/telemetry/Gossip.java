package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.Correction;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.estimation.CorrectionSharingPolicy;
import io.crosswind.planner.estimation.Report;
import io.crosswind.planner.estimation.ReportScheduler;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.exchange.Exchange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends this node's measurements and learned work to each other node. */
final class Gossip {
  private static final class Peer {
    final ReportScheduler scheduler = new ReportScheduler();
    long incarnation;
  }

  private final Exchange exchange;
  private final Membership membership;
  private final WorkModel workModel;
  private final CorrectionSharingPolicy sharingPolicy = new CorrectionSharingPolicy();
  private final Map<String, Peer> peers = new HashMap<>();

  Gossip(Exchange exchange, Membership membership, WorkModel workModel) {
    this.exchange = exchange;
    this.membership = membership;
    this.workModel = workModel;
  }

  synchronized void shareCorrection(Correction correction) {
    if (sharingPolicy.acceptCorrection(correction)) {
      peers.values().forEach(peer -> peer.scheduler.addCorrection(correction));
    }
  }

  /** Sends {@code node} what is due. A node that has restarted gets the whole work model. */
  synchronized void sendUpdate(
      String node, double linkBytesPerSecond, long changeCount, List<Report> reports) {
    Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
    long incarnation = membership.getIncarnation(node);
    if (incarnation != peer.incarnation) {
      peer.incarnation = incarnation;
      peer.scheduler.resetReceiver();
      workModel.listCorrections().forEach(peer.scheduler::addCorrection);
    }
    peer.scheduler
        .chooseUpdate(MonotonicClock.readSeconds(), linkBytesPerSecond, changeCount, reports)
        .ifPresent(update ->
            exchange.send(
                node,
                update,
                update.reports().isEmpty()
                    ? Exchange.Priority.PERIODIC
                    : Exchange.Priority.BACKGROUND));
  }
}
