package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.Reflection;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a proof that is 60 s old on a new gateway, while the primary is unreachable. */
class LagProofStoreTest {
  private static final long PROOF_CLOCK_MILLIS = 1_000_000;
  private static final LogPosition POSITION = new LogPosition("system", 1, 100, true, "");
  private static final LagProofStore.Update UPDATE =
      new LagProofStore.Update(
          "key", new LagProofStore.Proof(POSITION, PROOF_CLOCK_MILLIS), 60_000);

  @Test
  void proofKeepsItsAgeIfTheClockOfTheReplicaIsSetBack(@TempDir Path directory) {
    LagProofStore store = openStore(directory);
    store.applyUpdate(UPDATE);

    assertThat(measureLag(store, PROOF_CLOCK_MILLIS + 1_000)).isBetween(60.0, 120.0);
  }

  @Test
  void proofKeepsItsAgeAfterARestart(@TempDir Path directory) {
    openStore(directory).applyUpdate(UPDATE);

    assertThat(measureLag(openStore(directory), PROOF_CLOCK_MILLIS + 60_000))
        .isBetween(60.0, 120.0);
  }

  @Test
  void proofKeepsItsAgeAfterARestartIfTheClockOfTheReplicaIsSetBack(@TempDir Path directory) {
    openStore(directory).applyUpdate(UPDATE);

    assertThat(measureLag(openStore(directory), PROOF_CLOCK_MILLIS + 1_000)).isBetween(59.0, 120.0);
  }

  @Test
  void readsAFileOfVersion2(@TempDir Path directory) throws IOException {
    new ObjectMapper()
        .writeValue(
            directory.resolve("lag-proofs.json").toFile(),
            Map.of(
                "formatVersion",
                2,
                "proofs",
                Map.of(UPDATE.key(), new LagProofStore.Proof(POSITION, PROOF_CLOCK_MILLIS))));

    assertThat(measureLag(openStore(directory), PROOF_CLOCK_MILLIS + 1_000)).isBetween(1.0, 59.0);
  }

  /** Version 1 lacks the primary's collation versions, without which a replica is not read. */
  @Test
  void startsWithAFileOfVersion1AndDiscardsItsProof(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("lag-proofs.json"),
        """
        {"formatVersion": 1, "proofs": {"key": {"clockMillis": 1000000,
          "position": {"systemId": "system", "timeline": 1, "offset": 100, "isInRecovery": false}}}}
        """);

    assertThat(measureLag(openStore(directory), PROOF_CLOCK_MILLIS + 1_000)).isInfinite();
  }

  @Test
  void readsAFileOfVersion3(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("lag-proofs.json"),
        """
        {"formatVersion": 3, "epochMillis": {"key": %d}, "proofs": {"key": {"clockMillis": 1000000,
          "position": {"systemId": "system", "timeline": 1, "offset": 100, "isInRecovery": false,
            "collationVersions": ""}}}}
        """
            .formatted(System.currentTimeMillis() - 60_000));

    assertThat(measureLag(openStore(directory), PROOF_CLOCK_MILLIS + 1_000)).isBetween(59.0, 120.0);
  }

  private static LagProofStore openStore(Path directory) {
    return new LagProofStore(
        directory.resolve("lag-proofs.json"),
        Reflection.newProxy(Membership.class, (_, _, _) -> List.of()),
        Reflection.newProxy(Exchange.class, (_, _, _) -> List.of()));
  }

  private static double measureLag(LagProofStore store, long replicaClockMillis) {
    var tracker = new LagTracker(Optional::empty, store, UPDATE::key);
    tracker.measureLag(() ->
        Reflection.newProxy(
            ServerSession.class,
            (_, method, _) ->
                method.getName().equals("readClockMillis") ? replicaClockMillis : POSITION));
    return tracker.lag.getLagSeconds();
  }
}
