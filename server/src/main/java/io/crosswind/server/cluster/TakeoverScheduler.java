package io.crosswind.server.cluster;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.query.QueryReport;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, gives the unfinished queries of failed processes to live nodes. */
final class TakeoverScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverScheduler.class);
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(3);
  private static final int TRANSFER_THREAD_COUNT = 256;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Tells the process with {@code incarnation} that it owns the query. It answers true or false.
   */
  record Takeover(SavedQuery query, long incarnation) {}

  private final Exchange exchange;
  private final GossipMembership membership;
  private final ClusterState state;
  private final LogService log;

  /** Platform threads, because a commit takes Ratis's locks. Each query is queued at most once. */
  private final ThreadPoolExecutor transferExecutor =
      new ThreadPoolExecutor(
          TRANSFER_THREAD_COUNT,
          TRANSFER_THREAD_COUNT,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("takeover-", 0).factory());

  private final Set<String> busyIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> deliveredAttempts = new ConcurrentHashMap<>();

  TakeoverScheduler(
      Exchange exchange, GossipMembership membership, ClusterState state, LogService log) {
    this.exchange = exchange;
    this.membership = membership;
    this.state = state;
    this.log = log;
    transferExecutor.allowCoreThreadTimeOut(true);
  }

  void scheduleTakeovers() {
    if (!membership.isViewComplete(STARTUP_TIMEOUT)) {
      return;
    }
    deliveredAttempts
        .keySet()
        .removeIf(id -> state.findQuery(id).map(LoggedQuery::isFinished).orElse(true));
    for (LoggedQuery query : state.listUnfinishedQueries()) {
      String id = query.getReport().id();
      if ((isOrphaned(query) || isUndelivered(query)) && busyIds.add(id)) {
        transferExecutor.execute(() -> transferQuery(id));
      }
    }
  }

  private boolean isOrphaned(LoggedQuery query) {
    String owner = query.getReport().node();
    return !membership.isAlive(owner)
        || membership.getIncarnation(owner) != query.ownerIncarnation();
  }

  /** A new leader delivers every claim again, because its predecessor may have failed to. */
  private boolean isUndelivered(LoggedQuery query) {
    return query.getReport().attempt() > deliveredAttempts.getOrDefault(query.getReport().id(), 1);
  }

  private void transferQuery(String id) {
    try {
      state
          .findQuery(id)
          .filter(this::isOrphaned)
          .ifPresent(query -> claimQuery(query.getReport()));
      state
          .findQuery(id)
          .filter(query -> !query.isFinished() && isUndelivered(query))
          .ifPresent(this::deliverQuery);
    } catch (QueryException failure) {
      LOG.debug("the takeover of query {} will be retried", id, failure);
    } finally {
      busyIds.remove(id);
    }
  }

  /** The ID's hash spreads a failed node's queries over its region or, failing that, all nodes. */
  static Optional<Command.Claim> createClaim(
      QueryReport report, List<NodeConfig> available, GossipMembership membership) {
    Optional<String> region =
        membership.getConfig().findNode(report.node()).map(NodeConfig::region);

    List<NodeConfig> nearby =
        available.stream().filter(node -> region.equals(Optional.of(node.region()))).toList();
    List<NodeConfig> candidates = nearby.isEmpty() ? available : nearby;
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    String node = candidates.get(Math.floorMod(report.id().hashCode(), candidates.size())).id();
    return Optional.of(
        new Command.Claim(
            report.id(), report.attempt() + 1, node, membership.getIncarnation(node)));
  }

  private void claimQuery(QueryReport report) {
    Command.Claim claim =
        createClaim(report, membership.listAvailableNodes(), membership).orElse(null);
    if (claim != null && log.commitCommand(claim).isAccepted()) {
      Metrics.counter("crosswind.query_log.takeovers").increment();
      LOG.atInfo()
          .addKeyValue("query_id", report.id())
          .log(
              "node {} takes over from node {} with attempt {}",
              claim.node(),
              report.node(),
              claim.attempt());
    }
  }

  private void deliverQuery(LoggedQuery query) {
    QueryReport report = query.getReport();
    Takeover takeover = new Takeover(query.expandQuery(), query.ownerIncarnation());
    if (new CancellationToken()
        .await(exchange.call(report.node(), takeover, Boolean.class, CALL_TIMEOUT))) {
      deliveredAttempts.put(report.id(), report.attempt());
    }
  }
}
