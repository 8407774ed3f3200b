package io.crosswind.server.cluster.membership;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ServerConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds out which nodes can connect to a server whose gateway has lost it. Every node tries for as
 * long as any node fails, so a server moves only to a node that reaches it, and back once the path
 * is repaired.
 */
public final class ServerChecker {
  private static final long RETRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A gateway that is connecting for the first time should cause no further login. */
  private static final long FIRST_LOGIN_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** After a cut, the server keeps the gateway's old connections until that has reconnected. */
  private static final long RECONNECT_DELAY_NANOS = Duration.ofSeconds(4).toNanos();

  /** Each login takes one of the server's connections, so a successful one is rarely repeated. */
  private static final long LOGIN_VALIDITY_NANOS = Duration.ofMinutes(1).toNanos();

  /** The checks of one server, of which one runs at a time. */
  private static final class Probe {
    private long firstLoginNanos = System.nanoTime() + FIRST_LOGIN_DELAY_NANOS;
    private long nextStartNanos = System.nanoTime();
    private long nextLoginNanos = firstLoginNanos;
    private long earliestVerificationNanos = System.nanoTime();
    private boolean hasLoginFailed;
    private CompletableFuture<?> check = CompletableFuture.completedFuture(true);
  }

  /** See {@link NodeStatus}. */
  public record Findings(
      Map<String, Boolean> reachability,
      Map<String, Long> snapshotAgeMillis,
      Set<String> connectedServers) {}

  private final GossipMembership membership;
  private final Runnable onChange;
  private final Map<String, Boolean> reachability = new ConcurrentHashMap<>();
  private final Map<String, Probe> probes = new HashMap<>();
  private final Map<String, String> rolesByServer = new HashMap<>();

  /** The servers whose role has changed since this node's last successful login check. */
  private final Set<String> unverifiedServers = ConcurrentHashMap.newKeySet();

  private volatile Consumer<ServerConfig> loginCheck = _ -> {};
  private volatile Map<String, Long> snapshotAgeMillis = Map.of();
  private volatile Set<String> connectedServers = Set.of();

  public ServerChecker(GossipMembership membership, Runnable onChange) {
    this.onChange = onChange;
    this.membership = membership;
  }

  public void setLoginCheck(Consumer<ServerConfig> check) {
    loginCheck = check;
  }

  public Findings getFindings() {
    return new Findings(Map.copyOf(reachability), snapshotAgeMillis, connectedServers);
  }

  /** Called often, by one thread. */
  public void checkServers(GatewayActivity activity) {
    snapshotAgeMillis = activity.snapshotAgeMillis();
    // After a pause, a session seems unresponsive until it has read its answers, and would be
    // fenced.
    if (!connectedServers.equals(activity.connectedServers()) && !membership.isResuming()) {
      connectedServers = activity.connectedServers();
      onChange.run();
    }
    for (ServerConfig server : membership.getConfig().listServers()) {
      String previousRole = rolesByServer.put(server.name(), server.url().user());
      if (previousRole != null && !previousRole.equals(server.url().user())) {
        unverifiedServers.add(server.name());
      }
    }
    Set<String> suspects = new HashSet<>(activity.unresponsiveServers());
    for (NodeStatus status : membership.listStatuses()) {
      suspects.addAll(
          Maps.filterValues(status.role().serverReachability(), isReachable -> !isReachable)
              .keySet());
    }
    // A connected gateway reports nothing on its server, which tells the other nodes so.
    suspects.removeIf(server ->
        !activity.unresponsiveServers().contains(server)
            && membership
                .findGateway(server)
                .filter(membership.getLocalNode()::equals)
                .isPresent());
    List<ServerConfig> servers =
        suspects.isEmpty()
            ? List.of()
            : membership.getConfig().listServers().stream()
                .filter(server -> suspects.contains(server.name()))
                .toList();
    probes.keySet().retainAll(servers.stream().map(ServerConfig::name).toList());
    reachability.keySet().retainAll(probes.keySet());
    // Each handshake costs the server a process, so its databases share one.
    Map<String, Supplier<Boolean>> handshakesByEndpoint = new HashMap<>();
    for (ServerConfig server : servers) {
      Probe probe = probes.computeIfAbsent(server.name(), _ -> new Probe());
      if (probe.check.isDone() && System.nanoTime() - probe.nextStartNanos >= 0) {
        probe.nextStartNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
        boolean isGatewayFailing = activity.unresponsiveServers().contains(server.name());
        Supplier<Boolean> handshake =
            handshakesByEndpoint.computeIfAbsent(
                server.formatEndpoint(),
                _ ->
                    Suppliers.memoize(
                        () -> RegionProber.measureHandshakeMillis(server).isPresent()));
        probe.check =
            CompletableFuture.runAsync(
                () -> probeServer(server, probe, handshake.get(), isGatewayFailing),
                Thread::startVirtualThread);
      }
    }
  }

  private void probeServer(
      ServerConfig server, Probe probe, boolean hasHandshake, boolean isGatewayFailing) {
    if (!hasHandshake && !probe.hasLoginFailed) {
      probe.firstLoginNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
      probe.nextLoginNanos = probe.firstLoginNanos;
    }
    boolean isLoginDue =
        System.nanoTime() - (isGatewayFailing ? probe.firstLoginNanos : probe.nextLoginNanos) >= 0
            && (probe.hasLoginFailed || isGatewayFailing || !hasConnectedGateway(server.name()));
    boolean needsVerification =
        !isGatewayFailing
            && unverifiedServers.contains(server.name())
            && !hasConnectedGateway(server.name());
    Boolean isReachable =
        hasHandshake
            && (needsVerification
                ? tryVerifyRole(server, probe)
                : (!isLoginDue || tryLogIn(server, probe)));
    if (!isReachable.equals(reachability.put(server.name(), isReachable))) {
      onChange.run();
    }
  }

  /**
   * A move would fail the queries of the previous role, so a handshake does not suffice. After a
   * rejected login, the gateway gets the time to connect with the repaired credentials first.
   */
  private boolean tryVerifyRole(ServerConfig server, Probe probe) {
    if (!tryLogIn(server, probe)) {
      probe.earliestVerificationNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
      return false;
    }
    if (System.nanoTime() - probe.earliestVerificationNanos < 0) {
      return false;
    }
    unverifiedServers.remove(server.name());
    return true;
  }

  /** Such a gateway may hold all but one of the server's {@code max_connections}. */
  private boolean hasConnectedGateway(String server) {
    return membership
        .findGateway(server)
        .flatMap(membership::findStatus)
        .filter(status -> !status.role().serverReachability().containsKey(server))
        .isPresent();
  }

  private boolean tryLogIn(ServerConfig server, Probe probe) {
    try {
      loginCheck.accept(server);
      probe.hasLoginFailed = false;
      probe.nextLoginNanos = System.nanoTime() + LOGIN_VALIDITY_NANOS;
      return true;
    } catch (QueryException failure) {
      probe.nextLoginNanos = System.nanoTime();
      // A server without a free connection refuses every node alike.
      probe.hasLoginFailed = !failure.getError().sqlState().equals(SqlState.TOO_MANY_CONNECTIONS);
      return !probe.hasLoginFailed;
    }
  }
}
