package io.crosswind.testbed.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.crosswind.testbed.fleet.CrosswindNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Chooses the node of each fault, and gives it running queries to lose. */
final class FaultTargeting {
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_FAULT_DELAY_MILLIS = 100;

  /** {@code table} is the one whose gateway {@code node} is, if that is its {@code role}. */
  record Target(CrosswindNode node, TargetRole role, VersionedTable table) {}

  /** Starts a client for a query, which is checked like any other. */
  interface QueryStarter {
    QueryHistory startQuery(QueryHistory.Protocol protocol, CheckedQuery query, CrosswindNode node);
  }

  private final RoleFinder roles;
  private final QueryGenerator generator;
  private final QueryStarter starter;
  private final int burstSize;
  private final RandomGenerator random;

  FaultTargeting(
      RoleFinder roles,
      QueryGenerator generator,
      QueryStarter starter,
      int burstSize,
      RandomGenerator random) {
    this.burstSize = burstSize;
    this.roles = roles;
    this.generator = generator;
    this.starter = starter;
    this.random = random;
  }

  /** Draws a role, and returns {@code randomNode} for any role that no node has. */
  Target chooseTarget(CrosswindNode randomNode) {
    List<TargetRole> allRoles = List.of(TargetRole.values());
    TargetRole role = allRoles.get(random.nextInt(allRoles.size()));
    VersionedTable table = generator.accounts().get(random.nextInt(generator.accounts().size()));
    Optional<CrosswindNode> node =
        switch (role) {
          case ANY -> Optional.empty();
          case LEADER -> roles.findLeader();
          case GATEWAY -> roles.findGateway(table.source());
        };
    return new Target(node.orElse(randomNode), node.isPresent() ? role : TargetRole.ANY, table);
  }

  /**
   * Submits slow queries of every source to the target, and of the target's table to the other
   * nodes. Once they have been acknowledged, starts the burst and returns during it.
   */
  void loadTarget(Target target) {
    var histories = new ArrayList<QueryHistory>();
    for (VersionedTable table : generator.accounts()) {
      histories.add(
          starter.startQuery(
              QueryHistory.Protocol.HTTP, generator.createSlowJoin(table), target.node()));
    }
    for (CrosswindNode node : roles.nodes()) {
      boolean isTarget = node.equals(target.node());
      histories.add(
          starter.startQuery(
              isTarget ? QueryHistory.Protocol.WIRE : QueryHistory.Protocol.HTTP,
              generator.createSlowJoin(target.table()),
              node));
    }
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < ACKNOWLEDGEMENT_TIMEOUT.toNanos()
        && histories.stream()
            .anyMatch(history ->
                history.protocol == QueryHistory.Protocol.HTTP
                    && history.getAcknowledgement() == null)) {
      sleepUninterruptibly(Duration.ofMillis(5));
    }
    startBurst();
    sleepUninterruptibly(
        Duration.ofMillis(ThreadLocalRandom.current().nextInt(burstSize + MAX_FAULT_DELAY_MILLIS)));
  }

  /** Half of the queries repeat the previous one, so that they may share an execution. */
  private void startBurst() {
    RandomGenerator burstRandom = ThreadLocalRandom.current();
    CheckedQuery query = generator.drawQuery(burstRandom);
    for (int index = 0; index < burstSize; index++) {
      query = burstRandom.nextBoolean() ? query : generator.drawQuery(burstRandom);
      starter.startQuery(
          FaultInjector.drawItem(burstRandom, List.of(QueryHistory.Protocol.values())),
          query,
          FaultInjector.drawItem(burstRandom, roles.nodes()));
    }
  }
}
