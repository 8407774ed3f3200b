package io.crosswind.server.source;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.server.cluster.Membership;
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
  private static final int FORMAT_VERSION = 2;

  /**
   * The primary was at most at {@code position} when the replica's clock read {@code clockMillis}.
   */
  public record Proof(LogPosition position, long clockMillis) {}

  /**
   * @param key identifies a replica and its primary
   * @param proof null once the primary answers again
   */
  public record Update(String key, @Nullable Proof proof) {}

  record Contents(int formatVersion, Map<String, Proof> proofs) {}

  private final Path file;
  private final Membership membership;
  private final Exchange exchange;
  private final Map<String, Proof> proofs = new HashMap<>();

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

  /** Sends the proof, or its withdrawal, to every node that is reachable. */
  void publishProof(String key, @Nullable Proof proof) {
    membership
        .listNodes()
        .forEach(
            node -> exchange.send(node.id(), new Update(key, proof), Exchange.Priority.CONTROL));
  }

  private void loadProofs() {
    try {
      Contents contents = MAPPER.readValue(file.toFile(), Contents.class);
      if (contents.formatVersion() == FORMAT_VERSION) {
        proofs.putAll(contents.proofs());
      }
    } catch (IOException failure) {
      LOGGER.warn("ignoring the lag proofs in {}: {}", file, failure.toString());
    }
  }

  private synchronized void applyUpdate(Update update) {
    if (Objects.equals(proofs.get(update.key()), update.proof())) {
      return;
    }
    proofs.compute(update.key(), (_, _) -> update.proof());
    try {
      MAPPER.writeValue(file.toFile(), new Contents(FORMAT_VERSION, proofs));
    } catch (IOException failure) {
      LOGGER.warn("cannot save the lag proofs to {}: {}", file, failure.toString());
    }
  }
}
