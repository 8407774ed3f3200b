package io.crosswind.server.source;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.scheduling.PageRange;
import io.crosswind.server.scheduling.ScanSchedule;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;

/** Runs a chunked stage: one statement for each range that the server's schedule issues. */
final class ChunkedScan {
  private static final String FIRST_ADDRESS = "(0,0)";

  /** Greater than the address of every row. */
  private static final String END_ADDRESS = "(4294967295,65535)";

  static final List<String> WHOLE_RANGE = List.of(FIRST_ADDRESS, END_ADDRESS);

  private final OwnedServer server;
  private final SourceStatement statement;
  private final Operation.Chunking chunking;
  private final StatementListener listener;
  private final long startNanos = System.nanoTime();
  private double queueSeconds = Double.POSITIVE_INFINITY;
  private double chunkSeconds;
  private double networkSeconds;

  ChunkedScan(
      OwnedServer server,
      SourceStatement statement,
      Operation.Chunking chunking,
      StatementListener listener) {
    this.server = server;
    this.statement = statement;
    this.chunking = chunking;
    this.listener = listener;
  }

  /** Returns once all chunks have finished, and closes {@code statements}. */
  SourceTiming executeChunks(ParallelStatements statements) {
    if (chunking.fixedBoundaries().isEmpty()) {
      try (ScanSchedule.Scan scan = server.getDisk().addScan(statement, chunking);
          statements) {
        for (var next = scan.requestChunk(); next.isPresent(); next = scan.requestChunk()) {
          startChunk(statements, scan, statements.getToken().await(next.get()));
        }
      }
    } else {
      try (statements) {
        startFixedChunks(statements);
      }
    }
    double executionSeconds = getAgeSeconds() - queueSeconds;
    return new SourceTiming(
        queueSeconds,
        executionSeconds,
        networkSeconds * Math.min(1, executionSeconds / chunkSeconds),
        Math.max(0, executionSeconds - chunkSeconds));
  }

  private void startChunk(
      ParallelStatements statements, ScanSchedule.Scan scan, ScanSchedule.Chunk chunk) {
    PageRange range = chunk.range;
    statements.startStatement(
        statement.createChunk(
            formatAddress(range.firstPage()),
            range.isLast() ? END_ADDRESS : formatAddress(range.firstPage() + range.pageCount()),
            chunk.expectedSeconds),
        timing -> {
          chunk.finish(Math.max(1e-6, timing.executionSeconds() - server.getRoundTripSeconds()));
          recordChunk(timing, scan.getFinishedFraction());
          Metrics.counter(
                  "crosswind.source.scan.pages",
                  "server",
                  server.getConfig().name(),
                  "kind",
                  "used")
              .increment((double) range.pageCount());
        });
  }

  private void startFixedChunks(ParallelStatements statements) {
    List<String> addresses = new ArrayList<>(chunking.fixedBoundaries());
    addresses.addFirst(FIRST_ADDRESS);
    addresses.add(END_ADDRESS);
    for (int index = 1; index < addresses.size(); index++) {
      statements.startStatement(
          statement.createChunk(
              addresses.get(index - 1), addresses.get(index), statement.expectedIdleSeconds()),
          timing -> recordChunk(timing, 0));
    }
  }

  private void recordChunk(SourceTiming timing, double finishedFraction) {
    queueSeconds = Math.min(queueSeconds, getAgeSeconds() - timing.executionSeconds());
    chunkSeconds += timing.executionSeconds();
    networkSeconds += timing.networkSeconds();
    listener.recordScanProgress(
        new StageProgress.ScanProgress(finishedFraction, chunkSeconds - networkSeconds));
  }

  private double getAgeSeconds() {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }

  private static String formatAddress(long page) {
    return "(" + page + ",0)";
  }
}
