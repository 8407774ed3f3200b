package io.crosswind.server.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Tells all coordinators where no statement can start. The load model cannot see that, because it
 * assumes that a short statement runs beside the long ones.
 */
public final class StallMonitor implements AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_REPORT_AGE = Duration.ofSeconds(1);

  private final Cache<String, SiteStalls> stallsByNode =
      Caffeine.newBuilder().expireAfterWrite(MAX_REPORT_AGE).executor(Runnable::run).build();
  private final PeriodicTask reporting;
  private final String localNode;
  private final Supplier<SiteStalls> localStalls;
  private volatile boolean hasReportedStall;

  /** Registers with {@code exchange}, which must not have been started. */
  public StallMonitor(Exchange exchange, Membership membership, Supplier<SiteStalls> localStalls) {
    localNode = membership.getLocalNode();
    this.localStalls = localStalls;
    exchange.registerHandler(SiteStalls.class, stallsByNode::put);
    reporting =
        new PeriodicTask(
            "stall-reports",
            REPORT_INTERVAL,
            () -> sendReport(exchange, membership, readLocalStalls()));
  }

  public SiteStalls getStalls(String node) {
    if (node.equals(localNode)) {
      return hasReportedStall ? readLocalStalls() : SiteStalls.NONE;
    }
    return Objects.requireNonNullElse(stallsByNode.getIfPresent(node), SiteStalls.NONE);
  }

  @Override
  public void close() {
    reporting.close();
  }

  private SiteStalls readLocalStalls() {
    SiteStalls stalls = localStalls.get();
    return stalls.getMaxSeconds() < 1 ? SiteStalls.NONE : stalls;
  }

  /** Also reports the end of a stall, once. */
  private void sendReport(Exchange exchange, Membership membership, SiteStalls stalls) {
    boolean isStalled = stalls.getMaxSeconds() > 0;
    if (!isStalled && !hasReportedStall) {
      return;
    }
    hasReportedStall = isStalled;
    for (NodeConfig node : membership.listNodes()) {
      if (!node.id().equals(localNode) && membership.isAlive(node.id())) {
        exchange.send(node.id(), stalls, Exchange.Priority.BACKGROUND);
      }
    }
  }
}
