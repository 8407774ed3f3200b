package io.crosswind.server.source;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.estimation.DiskEstimator;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.scheduling.ReadSample;
import io.crosswind.server.scheduling.ScanLayout;
import io.crosswind.server.scheduling.ScanSchedule;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the reads of one server's {@link ScanSchedule}, and samples what the server has cached. */
final class ServerDisk {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerDisk.class);
  private static final Duration READ_POLL_INTERVAL = Duration.ofMillis(4);
  private static final Duration SAMPLE_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_TABLE_COUNT = 16;
  private static final int SAMPLE_PAGE_COUNT = 32;

  /** The interval of samples while scans change the cache, and otherwise. */
  private static final double SCANNING_SAMPLE_INTERVAL_SECONDS = 4;

  private static final double SAMPLE_INTERVAL_SECONDS = 30;

  /** Samples become more frequent only within this fraction of the time. */
  private static final double SAMPLE_BUDGET_FRACTION = 0.01;

  /** The sequential rate is measured once, on at most this much of a table that is not cached. */
  private static final double MAX_CALIBRATION_SECONDS = 3;

  private static final long MAX_CALIBRATION_PAGE_COUNT = 131_072;

  /**
   * Covers the wait behind the read that is in flight, and behind the kernel's readahead for it.
   */
  private static final double MIN_PRIORITY_SECONDS = 2;

  /** Runs an action on one of the server's connections. */
  interface Access {
    <T> T readStorage(Function<StorageReader, T> action);
  }

  private final String server;
  private final Access access;
  private final CancellationToken shutdown;
  private final ScanSchedule schedule = new ScanSchedule(ServerDisk::readSeconds);
  private final Sleeper sampleSleeper = new Sleeper();
  private int readerCount;
  private volatile boolean hasScanned;

  ServerDisk(String server, Access access, CancellationToken shutdown) {
    this.server = server;
    this.access = access;
    this.shutdown = shutdown;
  }

  void start() {
    Thread.startVirtualThread(this::sampleUntilShutdown);
  }

  ScanSchedule getSchedule() {
    return schedule;
  }

  /** Returns the time of {@code statement} on the idle server, with its wait for the device. */
  double predictIdleSeconds(SourceStatement statement) {
    return statement.expectedCpuSeconds()
        + schedule.getDisk().predictWaitSeconds(toWork(statement));
  }

  /** Returns whether a chunked statement is too short to be worth more than one chunk. */
  boolean isSingleChunk(SourceStatement statement) {
    WorkEstimate.Work work = toWork(statement);
    return work.findChunkedScan().isPresent()
        && schedule.getDisk().findScheduledScan(work).isEmpty();
  }

  private static WorkEstimate.Work toWork(SourceStatement statement) {
    return new WorkEstimate.Work(0, 0, statement.expectedCpuSeconds(), statement.pageReads());
  }

  /** Gives a statement priority over scans, for twice its time if none of its pages is cached. */
  ScanSchedule.Registration registerStatement(SourceStatement statement) {
    if (statement.isChunk()) {
      return () -> {};
    }
    DiskState disk = schedule.getDisk();
    double missSeconds =
        statement.pageReads().stream()
            .filter(reads ->
                reads.access() == PageReads.Access.INDEX && disk.predictReadSeconds(reads) > 0)
            .mapToDouble(disk::predictUncachedSeconds)
            .sum();
    return schedule.registerStatement(
        missSeconds == 0
            ? 0
            : MIN_PRIORITY_SECONDS + 2 * (missSeconds + statement.expectedCpuSeconds()));
  }

  synchronized ScanSchedule.Scan addScan(SourceStatement statement, Operation.Chunking chunking) {
    List<ScanLayout.Heap> partitions =
        statement.partitions().stream()
            .map(each -> new ScanLayout.Heap(each.table().name(), each.pageCount()))
            .toList();
    ScanSchedule.Scan scan =
        schedule.addScan(chunking, partitions, statement.user(), statement.expectedCpuSeconds());
    for (; readerCount < ScanSchedule.MAX_READ_COUNT; readerCount++) {
      Thread.startVirtualThread(this::readWhileScanning);
    }
    return scan;
  }

  private static double readSeconds() {
    return (double) System.nanoTime() / 1e9;
  }

  private void readWhileScanning() {
    while (!tryStopReader()) {
      schedule
          .pollRead()
          .ifPresentOrElse(
              this::executeRead, () -> Uninterruptibles.sleepUninterruptibly(READ_POLL_INTERVAL));
    }
  }

  private synchronized boolean tryStopReader() {
    if (schedule.hasScans()) {
      return false;
    }
    readerCount--;
    return true;
  }

  private void executeRead(ScanSchedule.Read read) {
    ReadSample sample = null;
    hasScanned = true;
    try {
      sample =
          access.readStorage(reader ->
              reader.readPages(read.range.table(), read.range.firstPage(), read.range.pageCount()));
      Metrics.counter("crosswind.source.scan.pages", "server", server, "kind", "read")
          .increment((double) read.range.pageCount());
    } catch (RuntimeException failure) {
      LOGGER.debug("cannot read ahead at server {}: {}", server, failure.getMessage());
    } finally {
      read.finish(sample);
    }
  }

  private void sampleUntilShutdown() {
    while (!shutdown.isCancelled()) {
      double startSeconds = readSeconds();
      hasScanned = false;
      boolean hasSampled = trySampleTables();
      double scanningIntervalSeconds =
          Math.clamp(
              (readSeconds() - startSeconds) / SAMPLE_BUDGET_FRACTION,
              SCANNING_SAMPLE_INTERVAL_SECONDS,
              SAMPLE_INTERVAL_SECONDS);
      double intervalSeconds;
      do {
        sampleSleeper.sleep(SAMPLE_POLL_INTERVAL);
        intervalSeconds =
            hasScanned || schedule.hasScans() ? scanningIntervalSeconds : SAMPLE_INTERVAL_SECONDS;
      } while (hasSampled
          && !shutdown.isCancelled()
          && readSeconds() - startSeconds < intervalSeconds);
    }
  }

  private boolean trySampleTables() {
    StorageReader.Overview overview;
    try {
      overview =
          access.readStorage(
              reader -> reader.readOverview(DiskState.MIN_UNCACHED_PAGE_COUNT, MAX_TABLE_COUNT));
    } catch (QueryException failure) {
      LOGGER.debug("cannot list the tables of server {}: {}", server, failure.getMessage());
      return false;
    }
    schedule.setBufferPageCount(overview.bufferPageCount());
    schedule.updateDisk(
        disk -> disk.retainTables(overview.largestTables(), overview.rootsByPartition()));
    for (TableName table : overview.largestTables()) {
      try {
        sampleTable(table);
      } catch (QueryException failure) {
        LOGGER.debug("cannot sample {} at server {}: {}", table, server, failure.getMessage());
      }
    }
    return true;
  }

  private void sampleTable(TableName table) {
    StorageReader.CacheSample sample =
        access.readStorage(reader -> reader.sampleCache(table, SAMPLE_PAGE_COUNT));
    boolean isIdle = schedule.isIdle();
    schedule.updateDisk(
        disk -> disk.recordCacheSample(table, sample.pageCount(), sample.pageSeconds(), isIdle));
    DiskState state = schedule.getDisk();
    LOGGER.debug("sampled {} at server {}: {}; {}", table, server, sample, state);
    if (!schedule.hasSequentialRate()
        && !schedule.hasScans()
        && state.getCache(table, sample.pageCount()).cachedShare() < 0.5) {
      calibrateSequentialRate(table, sample);
    }
  }

  /** Ignores the first half, in which a volume with a rate limit spends its burst allowance. */
  private void calibrateSequentialRate(TableName table, StorageReader.CacheSample cache) {
    long startPage =
        (long) (DiskEstimator.findUncachedStart(cache.pageSeconds()) * (double) cache.pageCount());
    long maxPageCount =
        Math.min(
            MAX_CALIBRATION_PAGE_COUNT,
            Math.min(cache.pageCount() / 8, cache.pageCount() - startPage));
    long readPageCount = 0;
    double seconds = 0;
    while (readPageCount < maxPageCount && seconds < MAX_CALIBRATION_SECONDS) {
      long firstPage = startPage + readPageCount;
      long pageCount = schedule.chooseReadPageCount();
      ReadSample sample =
          access.readStorage(reader -> reader.readPages(table, firstPage, pageCount));
      if (readPageCount > maxPageCount / 2 || seconds > MAX_CALIBRATION_SECONDS / 2) {
        schedule.updateDisk(disk ->
            disk.recordSequentialRead(
                readSeconds(),
                table,
                pageCount,
                sample.seconds(),
                sample.after().equals(ReadSample.Sessions.IDLE)));
      }
      LOGGER.debug("read {} pages at server {}: {}", pageCount, server, sample);
      readPageCount += pageCount;
      seconds += sample.seconds();
    }
    if (!schedule.hasSequentialRate()) {
      schedule.updateDisk(disk -> disk.closeWindow(readSeconds(), table));
    }
  }
}
