package io.crosswind.server.source;

import com.google.common.collect.Maps;
import io.crosswind.server.concurrent.PacedRounds;
import io.crosswind.server.config.ServerConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/**
 * Pings an address once for all its databases, because each ping costs the server a process. A
 * caller's ping starts after its call. Thread-safe.
 */
final class SharedPings {
  private static final double MAX_ROUNDS_PER_SECOND = 10;

  private record Request(ServerConfig server, Duration timeout) {}

  private record Target(String endpoint, Duration timeout) {}

  private final BiPredicate<ServerConfig, Duration> pinger;
  private final PacedRounds<Request, Boolean> rounds =
      new PacedRounds<>(MAX_ROUNDS_PER_SECOND, this::startRound);

  SharedPings(BiPredicate<ServerConfig, Duration> pinger) {
    this.pinger = pinger;
  }

  boolean pingServer(ServerConfig server, Duration timeout) {
    return rounds.requestResult(new Request(server, timeout)).join();
  }

  private Map<Request, CompletableFuture<Boolean>> startRound(Set<Request> requests) {
    Map<Target, CompletableFuture<Boolean>> pings = new HashMap<>();
    return Maps.toMap(
        requests,
        request ->
            pings.computeIfAbsent(
                new Target(request.server().formatEndpoint(), request.timeout()),
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> pinger.test(request.server(), request.timeout()),
                        Thread::startVirtualThread)));
  }
}
