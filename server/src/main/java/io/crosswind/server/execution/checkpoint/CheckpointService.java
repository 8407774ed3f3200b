package io.crosswind.server.execution.checkpoint;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SnapshotLease;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.telemetry.Telemetry;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the checkpoints of other gateways, and starts those of this node's sites. */
public final class CheckpointService {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointService.class);

  /** Outlasts the detection of a failed gateway, an election and a takeover. */
  private static final Duration EXPIRY = Duration.ofSeconds(30);

  /** Checkpoints may use this fraction of the spill space. */
  private static final int SPILL_SPACE_DIVISOR = 8;

  /** The rows that await their transmission may use this fraction of the heap. */
  private static final int HEAP_DIVISOR = 32;

  private final Membership membership;
  private final SourceGateway gateway;
  private final SpoolFactory spoolFactory;
  private final ByteBudget diskBudget;
  private final CheckpointWriter.Services writerServices;
  private final Map<Long, StoredCheckpoint> checkpoints = new ConcurrentHashMap<>();

  public CheckpointService(
      Exchange exchange,
      Membership membership,
      SourceGateway gateway,
      SpoolFactory spoolFactory,
      Telemetry telemetry) {
    this.membership = membership;
    this.gateway = gateway;
    this.spoolFactory = spoolFactory;
    diskBudget =
        new ByteBudget(() -> spoolFactory.getDiskBudget().getMaxByteCount() / SPILL_SPACE_DIVISOR);
    writerServices =
        new CheckpointWriter.Services(
            exchange,
            membership,
            telemetry,
            new ByteBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR),
            new ConcurrentHashMap<>());
    exchange.registerCallHandler(CheckpointUpdate.class, (_, update) -> applyUpdate(update));
    exchange.registerHandler(
        CheckpointUpdate.Release.class,
        (_, release) -> Thread.startVirtualThread(() -> releaseCheckpoint(release.checkpointId())));
  }

  /**
   * Makes the unused {@code lease} resume a checkpoint of {@code owner}, if this node has one.
   *
   * @param isSingleStatement whether the lease will run exactly one statement
   * @param executionToken fires when the execution no longer needs a checkpoint
   */
  public CheckpointedSite openSite(
      CheckpointOwner owner,
      SnapshotLease lease,
      boolean isSingleStatement,
      CancellationToken executionToken) {
    if (!membership.allowsStandbyGateway(owner.server())) {
      return CheckpointedSite.withoutCheckpoint(lease);
    }
    return new CheckpointedSite(
        lease,
        isSingleStatement,
        checkpoints.isEmpty() ? null : claimCheckpoint(owner).orElse(null),
        new CheckpointWriter(owner, lease, writerServices, executionToken),
        executionToken);
  }

  /** Releases the checkpoints whose gateways have failed, and that no retry has claimed. */
  public void releaseExpiredCheckpoints() {
    checkpoints.forEach((checkpointId, checkpoint) -> {
      if (System.nanoTime() - checkpoint.getUpdateNanos() > EXPIRY.toNanos()) {
        releaseCheckpoint(checkpointId);
      }
    });
  }

  private Optional<StoredCheckpoint> claimCheckpoint(CheckpointOwner owner) {
    return checkpoints.entrySet().stream()
        .filter(entry -> owner.mayResume(entry.getValue().owner))
        .max(Comparator.comparingLong(entry -> entry.getValue().getUpdateNanos()))
        .map(entry -> checkpoints.remove(entry.getKey()))
        .filter(StoredCheckpoint::tryClaim);
  }

  /** Returns false if the checkpoint has been claimed, or has been discarded. */
  private boolean applyUpdate(CheckpointUpdate update) {
    StoredCheckpoint checkpoint =
        update.sequenceNumber() == 0
            ? checkpoints.computeIfAbsent(
                update.checkpointId(), _ -> new StoredCheckpoint(update, spoolFactory, diskBudget))
            : checkpoints.get(update.checkpointId());
    if (checkpoint == null) {
      return false;
    }
    try {
      checkpoint.applyUpdate(update);
      String identifier = update.snapshotIdentifier();
      if (identifier != null && !checkpoint.hasSnapshot()) {
        gateway
            .findSession(update.owner().server())
            .flatMap(session ->
                session.tryImportSnapshot(
                    new ServerSession.ExportedSnapshot(identifier, update.report())))
            .ifPresent(checkpoint::holdSnapshot);
      }
      return true;
    } catch (QueryException failure) {
      LOGGER.info(
          "discarding a checkpoint of query {}: {}",
          update.owner().queryId(),
          failure.getMessage());
      releaseCheckpoint(update.checkpointId());
      return false;
    }
  }

  private void releaseCheckpoint(long checkpointId) {
    Optional.ofNullable(checkpoints.remove(checkpointId)).ifPresent(StoredCheckpoint::close);
  }
}
