package io.crosswind.server.source;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last proof of a replica's lag on every node while its primary is unreachable, because a
 * new gateway cannot obtain one then. A lost proof only leaves the replica unused. Thread-safe.
 */
public final class LagProofStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LagProofStore.class);
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int FORMAT_VERSION = 3;
  private static final int MIN_FORMAT_VERSION = 2;

  /**
   * The primary was at most at {@code position} when the replica's clock read {@code clockMillis}.
   */
  public record Proof(LogPosition position, long clockMillis) {}

  /**
   * @param key identifies a replica and its primary
   * @param proof null once the primary answers again
   * @param ageMillis the age of {@code proof} on the sender's monotonic clock
   */
  public record Update(String key, @Nullable Proof proof, long ageMillis) {}

  /** {@code epochMillis} has each proof's time on this node's wall clock. Version 2 lacks it. */
  record Contents(
      int formatVersion, Map<String, Proof> proofs, @Nullable Map<String, Long> epochMillis) {}

  private final Path file;
  private final Membership membership;
  private final Exchange exchange;
  private final Map<String, Proof> proofs = new HashMap<>();

  /** Each proof's time on this node's monotonic clock. */
  private final Map<String, Long> proofNanos = new HashMap<>();

  LagProofStore(Path file, Membership membership, Exchange exchange) {
    this.file = file;
    this.membership = membership;
    this.exchange = exchange;
    if (Files.exists(file)) {
      loadProofs();
    }
    exchange.registerHandler(
        Update.class, (_, update) -> Thread.startVirtualThread(() -> applyUpdate(update)));
  }

  synchronized Optional<Proof> findProof(String key) {
    return Optional.ofNullable(proofs.get(key));
  }

  /** Returns a proof's age by this node's clocks, or 0 if there is no proof. */
  synchronized long measureAgeMillis(String key) {
    long nowNanos = System.nanoTime();
    return (nowNanos - proofNanos.getOrDefault(key, nowNanos)) / 1_000_000;
  }

  /** Sends the proof, or its withdrawal, to every node that is reachable. */
  void publishProof(String key, @Nullable Proof proof, long ageMillis) {
    membership
        .listNodes()
        .forEach(node ->
            exchange.send(node.id(), new Update(key, proof, ageMillis), Exchange.Priority.CONTROL));
  }

  private void loadProofs() {
    try {
      Contents contents = MAPPER.readValue(file.toFile(), Contents.class);
      if (contents.formatVersion() >= MIN_FORMAT_VERSION
          && contents.formatVersion() <= FORMAT_VERSION) {
        proofs.putAll(contents.proofs());
        Map<String, Long> epochMillis =
            Objects.requireNonNullElse(contents.epochMillis(), Map.of());
        long nowMillis = System.currentTimeMillis();
        proofs
            .keySet()
            .forEach(key -> recordAge(key, nowMillis - epochMillis.getOrDefault(key, nowMillis)));
      }
    } catch (IOException failure) {
      LOGGER.warn("ignoring the lag proofs in {}: {}", file, failure.toString());
    }
  }

  private void recordAge(String key, long ageMillis) {
    proofNanos.put(key, System.nanoTime() - Math.max(0, ageMillis) * 1_000_000);
  }

  synchronized void applyUpdate(Update update) {
    if (Objects.equals(proofs.get(update.key()), update.proof())) {
      return;
    }
    proofs.compute(update.key(), (_, _) -> update.proof());
    recordAge(update.key(), update.ageMillis());
    proofNanos.keySet().retainAll(proofs.keySet());
    Map<String, Long> epochMillis =
        Maps.toMap(proofs.keySet(), key -> System.currentTimeMillis() - measureAgeMillis(key));
    try {
      MAPPER.writeValue(file.toFile(), new Contents(FORMAT_VERSION, proofs, epochMillis));
    } catch (IOException failure) {
      LOGGER.warn("cannot save the lag proofs to {}: {}", file, failure.toString());
    }
  }
}
