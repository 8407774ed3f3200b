package io.crosswind.server.cluster.querylog;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, gives the unfinished queries of failed processes to live nodes. */
public final class TakeoverScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverScheduler.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final long MIN_BYTES_PER_SECOND = 50_000;

  /** Keeps one log entry below the size at which appends are no longer pipelined. */
  private static final int MAX_BATCH_CLAIM_COUNT = 600;

  /**
   * Tells the process with {@code incarnation} that it owns the query. It answers true or false.
   */
  record Takeover(SavedQuery query, long incarnation) {}

  private final Exchange exchange;
  private final GossipMembership membership;
  private final ClusterState state;
  private final LogService log;
  private final DeliveryMigration deliveryMigration;

  private final Set<String> deliveringIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> deliveredAttempts = new ConcurrentHashMap<>();

  public TakeoverScheduler(
      Exchange exchange,
      GossipMembership membership,
      ClusterState state,
      LogService log,
      DeliveryMigration deliveryMigration) {
    this.exchange = exchange;
    this.membership = membership;
    this.state = state;
    this.log = log;
    this.deliveryMigration = deliveryMigration;
  }

  public void scheduleTakeovers() {
    if (!membership.isViewComplete(LeaderTasks.STARTUP_TIMEOUT)) {
      return;
    }
    deliveredAttempts
        .keySet()
        .removeIf(id -> state.findQuery(id).map(LoggedQuery::isFinished).orElse(true));
    List<NodeConfig> available = membership.listAvailableNodes();
    List<LoggedQuery> abandoned =
        state.listUnfinishedQueries().stream()
            .filter(query -> isOrphaned(query) && !isOwnerAwaited(query))
            .toList();
    Set<String> excludedIds = deliveryMigration.migrateOutcomes(abandoned);
    List<QueryReport> orphans =
        abandoned.stream()
            .map(LoggedQuery::getReport)
            .filter(report -> !excludedIds.contains(report.id()))
            .limit(MAX_BATCH_CLAIM_COUNT)
            .toList();
    if (!orphans.isEmpty() && !available.isEmpty()) {
      claimQueries(orphans, available);
    }
    for (LoggedQuery query : state.listUnfinishedQueries()) {
      if (isUndelivered(query) && !isOrphaned(query) && deliveringIds.add(query.getReport().id())) {
        deliverQuery(query);
      }
    }
  }

  private boolean isOrphaned(LoggedQuery query) {
    String owner = query.getReport().node();
    return !membership.isAlive(owner)
        || membership.getIncarnation(owner) != query.ownerIncarnation();
  }

  /**
   * A takeover can only end a streamed query, so it waits as long as for any work. A stored query
   * loses the work that its coordinator's node has done.
   */
  private boolean isOwnerAwaited(LoggedQuery query) {
    QueryReport report = query.getReport();
    long workStartNanos =
        query.summary().isStored()
            ? state.findFirstSeenNanos(report.id()).orElseGet(System::nanoTime)
            : System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(Integer.MAX_VALUE);
    return membership.getIncarnation(report.node()) == query.ownerIncarnation()
        && membership.isWorthWaitingFor(report.node(), workStartNanos);
  }

  /** A new leader delivers every claim again, because its predecessor may have failed to. */
  private boolean isUndelivered(LoggedQuery query) {
    return query.getReport().attempt() > deliveredAttempts.getOrDefault(query.getReport().id(), 1);
  }

  /**
   * The ID's hash spreads a failed node's queries over its region or, failing that, all {@code
   * available} nodes, of which there must be one.
   */
  static Command.Claim createClaim(
      QueryReport report, List<NodeConfig> available, GossipMembership membership) {
    Optional<String> region =
        membership.getConfig().findNode(report.node()).map(NodeConfig::region);
    List<NodeConfig> nearby =
        available.stream().filter(node -> region.equals(Optional.of(node.region()))).toList();
    List<NodeConfig> candidates = nearby.isEmpty() ? available : nearby;
    String node = candidates.get(Math.floorMod(report.id().hashCode(), candidates.size())).id();
    return new Command.Claim(
        report.id(), report.attempt() + 1, node, membership.getIncarnation(node));
  }

  private void claimQueries(List<QueryReport> reports, List<NodeConfig> available) {
    List<Command.Claim> claims =
        reports.stream().map(report -> createClaim(report, available, membership)).toList();
    List<Command.Result> results;
    try {
      results = log.commitCommand(new Command.Batch(List.copyOf(claims))).batchResults();
    } catch (QueryException failure) {
      LOGGER.debug("the takeover of {} queries will be retried", claims.size(), failure);
      return;
    }
    for (int index = 0; index < claims.size(); index++) {
      Command.Claim claim = claims.get(index);
      if (!results.get(index).isAccepted()) {
        continue;
      }
      if (state
          .findQuery(claim.id())
          .filter(query -> query.getReport().state() == QueryState.UNKNOWN)
          .isPresent()) {
        Metrics.counter("crosswind.queries", "state", "unknown").increment();
        LOGGER
            .atWarn()
            .addKeyValue("query_id", claim.id())
            .log("query unknown: node {} failed while it was finishing", reports.get(index).node());
      } else {
        Metrics.counter("crosswind.query_log.takeovers").increment();
        LOGGER
            .atInfo()
            .addKeyValue("query_id", claim.id())
            .log(
                "node {} takes over from node {} with attempt {}",
                claim.node(),
                reports.get(index).node(),
                claim.attempt());
      }
    }
  }

  private void deliverQuery(LoggedQuery query) {
    QueryReport report = query.getReport();
    Takeover takeover = new Takeover(query.expandQuery(), query.ownerIncarnation());
    var _ =
        exchange
            .call(
                report.node(),
                takeover,
                Boolean.class,
                CALL_TIMEOUT.plusSeconds(query.summary().countCharacters() / MIN_BYTES_PER_SECOND))
            .whenComplete((isAccepted, failure) -> {
              if (failure == null && isAccepted) {
                deliveredAttempts.put(report.id(), report.attempt());
              }
              deliveringIds.remove(report.id());
            });
  }
}
