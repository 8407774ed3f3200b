package io.crosswind.server.source.mysql;

import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.source.SourceErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps all but one gateway away from a source, through named locks that need no privilege. The
 * control connection holds the lock {@code owner} and one for each set bit of its epoch, and each
 * other connection holds a numbered slot.
 */
final class Fence {
  /** An earlier gateway may have had a larger budget. */
  private static final int MIN_SEARCHED_SLOT_COUNT = 128;

  private static final int EPOCH_BIT_COUNT = 63;

  /** How long a connection that has been killed may take to release its locks. */
  private static final int LOCK_TIMEOUT_SECONDS = 3;

  private final String prefix;
  private final long epoch;

  Fence(long clusterId, String serverName, long epoch) {
    prefix =
        "crosswind "
            + Hashing.farmHashFingerprint64().hashUnencodedChars(clusterId + " " + serverName);
    this.epoch = epoch;
  }

  /** Ends the connections of earlier gateways. Throws if a later one is connected. */
  void claimServer(MySqlConnection control, int slotCount) {
    List<String> names = new ArrayList<>();
    IntStream.range(0, EPOCH_BIT_COUNT).forEach(bit -> names.add("epoch " + bit));
    names.add("owner");
    IntStream.range(0, Math.max(slotCount, MIN_SEARCHED_SLOT_COUNT))
        .forEach(slot -> names.add("slot " + slot));
    MySqlConnection.Row holders =
        control
            .executeQuery(
                names.stream().map(this::formatHolder).collect(joining(", ", "SELECT ", "")))
            .getFirst();
    long currentEpoch = 0;
    for (int bit = 0; bit < EPOCH_BIT_COUNT; bit++) {
      currentEpoch |= holders.getLong(bit) == 0 ? 0 : 1L << bit;
    }
    if (currentEpoch > epoch) {
      throw createFencedFailure();
    }
    IntStream.range(EPOCH_BIT_COUNT, names.size())
        .mapToLong(holders::getLong)
        .filter(id -> id != 0)
        .forEach(id -> killConnection(control, id));
    String epochLocks =
        IntStream.range(0, EPOCH_BIT_COUNT)
            .filter(bit -> (epoch >> bit & 1) == 1)
            .mapToObj(bit -> " AND " + formatAcquisition("epoch " + bit))
            .collect(joining());
    if (control
            .executeQuery("SELECT " + formatAcquisition("owner") + epochLocks)
            .getFirst()
            .getLong(0)
        != 1) {
      throw createFencedFailure();
    }
  }

  /**
   * Throws unless {@code worker} has reached the server of the control connection {@code
   * controlId}, which is still the owner. The slot's previous connection may still be running a
   * statement, and is then killed.
   */
  void claimSlot(MySqlConnection worker, int slot, long controlId) {
    MySqlConnection.Row state =
        worker
            .executeQuery(
                "SET wait_timeout = %d; SELECT %s, %s, GET_LOCK('%s slot %d', 0)"
                    .formatted(
                        MySqlConnector.POOLED_TIMEOUT.toSeconds(),
                        formatHolder("owner"),
                        formatHolder("slot " + slot),
                        prefix,
                        slot))
            .getFirst();
    if (state.getLong(0) != controlId) {
      throw createFencedFailure();
    }
    if (state.getLong(2) != 1) {
      killConnection(worker, state.getLong(1));
      if (worker.executeQuery("SELECT " + formatAcquisition("slot " + slot)).getFirst().getLong(0)
          != 1) {
        throw MySqlErrors.createTransientFailure(
            SqlState.TOO_MANY_CONNECTIONS,
            "an earlier connection has not ended within %d s".formatted(LOCK_TIMEOUT_SECONDS));
      }
    }
  }

  /** Does nothing if the connection has ended, or belongs to another account. */
  static void killConnection(MySqlConnection executor, long id) {
    try {
      executor.executeQuery("KILL CONNECTION " + id);
    } catch (QueryException failure) {
      int number = MySqlErrors.getErrorNumber(failure);
      if (number != MySqlErrors.UNKNOWN_THREAD && number != MySqlErrors.KILL_DENIED) {
        throw failure;
      }
    }
  }

  private String formatHolder(String name) {
    return "IS_USED_LOCK('%s %s')".formatted(prefix, name);
  }

  private String formatAcquisition(String name) {
    return "GET_LOCK('%s %s', %d)".formatted(prefix, name, LOCK_TIMEOUT_SECONDS);
  }

  private static QueryException createFencedFailure() {
    return new QueryException(
        SourceErrors.createTransientError(
                SqlState.CONNECTION_FAILURE,
                "another gateway is connected, or the address leads to another server")
            .withCause(QueryError.Cause.NO_REACHABLE_SERVER));
  }
}
