package io.crosswind.testbed.faults;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares the versions that an answer shows with the query's reported snapshots. It runs after the
 * writers have stopped, when the transaction ID of every version is settled.
 */
record SnapshotChecker(Map<VersionedTable, TableWriter> writers, Set<String> replicatedSources) {
  /** PostgreSQL's {@code xmin:xmax:xip,...}. */
  record Snapshot(long xmin, long xmax, List<Long> inProgressIds) {
    static Snapshot parse(String text) {
      List<Long> numbers =
          Splitter.onPattern("[:,]")
              .omitEmptyStrings()
              .splitToStream(text)
              .map(Long::valueOf)
              .toList();
      return new Snapshot(numbers.get(0), numbers.get(1), numbers.subList(2, numbers.size()));
    }

    boolean maySee(long transactionId) {
      return transactionId < xmax && !inProgressIds.contains(transactionId);
    }

    /** A replica's snapshot omits its in-progress transactions, so only xmin is certain there. */
    boolean mustSee(long transactionId, boolean isReplica) {
      return isReplica ? transactionId < xmin : maySee(transactionId);
    }
  }

  void checkSnapshots(QueryHistory history) {
    QueryHistory.FinalReport report = history.getFinalReport();
    if (report == null) {
      return;
    }
    if (report.isUnknown()) {
      // The snapshots were lost with the coordinator, so any replica may have been read.
      history
          .getAnswerVersions()
          .forEach((table, version) ->
              checkFreshness(
                  history,
                  table,
                  version,
                  replicatedSources.contains(table.source()),
                  table.source()));
      return;
    }
    history
        .getAnswerVersions()
        .forEach((table, version) -> {
          List<JsonNode> entries =
              Streams.stream(report.body().path("snapshots"))
                  .filter(entry -> entry.path("source").asText().equals(table.source()))
                  .toList();
          if (entries.size() == 1 && !requireNonNull(writers.get(table)).hasTransactionIds()) {
            checkFreshness(history, table, version, false, entries.toString());
          } else if (entries.size() == 1
              && entries.getFirst().path("snapshot").asText().matches("\\d+:\\d+:[\\d,]*")) {
            checkSnapshot(history, table, version, entries.getFirst());
          } else {
            history.reportViolation(
                Promise.REPORTED_SNAPSHOT,
                "expected one xmin:xmax:xip of %s, got %s".formatted(table.source(), entries));
          }
        });
  }

  private void checkSnapshot(
      QueryHistory history, VersionedTable table, long version, JsonNode entry) {
    boolean isReplica = !entry.path("server").asText().equals(table.source());
    Snapshot snapshot = Snapshot.parse(entry.path("snapshot").asText());
    TableWriter writer = requireNonNull(writers.get(table));
    Long lastId = writer.findTransactionId(version);
    Long nextId =
        version < writer.getCommittedVersion() ? writer.findTransactionId(version + 1) : null;
    if ((lastId != null && !snapshot.maySee(lastId))
        || (nextId != null && snapshot.mustSee(nextId, isReplica))) {
      history.reportViolation(
          Promise.REPORTED_SNAPSHOT,
          "the rows include transaction %s and not %s, unlike %s".formatted(lastId, nextId, entry));
    }
    checkFreshness(history, table, version, isReplica, entry.toString());
  }

  private void checkFreshness(
      QueryHistory history, VersionedTable table, long version, boolean isReplica, String origin) {
    TableWriter writer = requireNonNull(writers.get(table));
    if (isReplica
        && writer.wasCommittedBefore(
            version + 1, history.submitNanos - FaultFleet.MAX_REPLICA_LAG.toNanos())) {
      history.reportViolation(
          Promise.REPLICA_LAG,
          "rows older than %s from %s".formatted(FaultFleet.MAX_REPLICA_LAG, origin));
    }
    long minimumVersion = requireNonNull(history.minimumVersions.get(table));
    if (!isReplica && version < minimumVersion) {
      history.reportViolation(
          Promise.FRESH_SNAPSHOT,
          "version %d was committed before submission, but the rows show %d from %s"
              .formatted(minimumVersion, version, origin));
    }
  }
}
