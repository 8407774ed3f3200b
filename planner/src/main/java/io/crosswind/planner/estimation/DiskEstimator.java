package io.crosswind.planner.estimation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.schema.TableName;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Estimates one server's page rates and the cached share of its tables, from reads that are timed
 * on the server's clock and compute nothing.
 */
public final class DiskEstimator {
  /** No device answers faster, and a copy from the operating system's cache takes a tenth of it. */
  private static final double MIN_MISS_SECONDS = 50e-6;

  /** A busy core delays this fraction of the cached pages of a sample. */
  private static final double MAX_FALSE_MISS_FRACTION = 0.07;

  /** Volumes with a rate limit serve bursts, so reads are summed over this long. */
  private static final double RATE_WINDOW_SECONDS = 0.4;

  private static final double MEAN_EPISODE_SECONDS = 4;
  private static final double MAX_SLOWDOWN = 100;
  private static final double WINDOW_LOG_DEVIATION = 0.15;
  private static final double OUTLIER_LIKELIHOOD = 0.02;
  private static final int SAMPLE_COUNT = 9;

  /** Enough that the partly cached stretches of a table remain a minority. */
  private static final int IDLE_WINDOW_COUNT = 128;

  private record Table(long pageCount, double cachedShare) {}

  private final Map<TableName, Table> tables = new HashMap<>();
  private final SampleWindow randomPageSeconds = new SampleWindow(SAMPLE_COUNT);
  private final SampleWindow idlePageSeconds = new SampleWindow(IDLE_WINDOW_COUNT);
  private final StateFilter slowdown =
      new StateFilter(1 / StateFilter.STEP_RATIO, 1, MAX_SLOWDOWN, MEAN_EPISODE_SECONDS);
  private Map<TableName, TableName> rootsByPartition = Map.of();
  private double windowSeconds;
  private double windowPageCount;
  private boolean isWindowIdle = true;
  private DiskState state = DiskState.UNMEASURED;

  /**
   * Records the time of each of some uniformly drawn pages of a table.
   *
   * @param isIdle whether Crosswind had no other work at the server
   */
  public void recordCacheSample(
      TableName table, long pageCount, List<Double> pageSeconds, boolean isIdle) {
    double[] missSeconds =
        pageSeconds.stream()
            .mapToDouble(Double::doubleValue)
            .filter(seconds -> seconds > MIN_MISS_SECONDS)
            .sorted()
            .toArray();
    double missFraction = (double) missSeconds.length / Math.max(1, pageSeconds.size());
    double share = missFraction <= MAX_FALSE_MISS_FRACTION ? 1 : 1 - missFraction;
    if (share < 1 && (isIdle || randomPageSeconds.getSampleCount() == 0)) {
      randomPageSeconds.addSample(missSeconds[missSeconds.length / 2]);
    }
    Table old = tables.get(table);
    // A difference within two standard deviations is noise, and a larger one is a change.
    boolean isChange =
        old == null
            || share == 1
            || Math.abs(share - old.cachedShare()) > 1 / Math.sqrt(pageSeconds.size());
    tables.put(
        table,
        new Table(pageCount, old == null || isChange ? share : (share + old.cachedShare()) / 2));
    updateState();
  }

  /** Returns the fraction of a table at which the longest run of uncached sample pages starts. */
  public static double findUncachedStart(List<Double> pageSeconds) {
    int bestStart = 0;
    int bestLength = 0;
    int length = 0;
    for (int index = 0; index < pageSeconds.size(); index++) {
      length = pageSeconds.get(index) > MIN_MISS_SECONDS ? length + 1 : 0;
      if (length > bestLength) {
        bestLength = length;
        bestStart = index + 1 - length;
      }
    }
    return (bestStart + Math.min(1, bestLength / 4.0)) / pageSeconds.size();
  }

  /**
   * Forgets every table but {@code names}. A root is cached like its sampled partitions together.
   */
  public void retainTables(
      Collection<TableName> names, Map<TableName, TableName> newRootsByPartition) {
    tables.keySet().retainAll(names);
    rootsByPartition = newRootsByPartition;
    updateState();
  }

  /**
   * Records a read of adjacent pages.
   *
   * @param isIdle whether neither other sessions nor pauses have affected it
   */
  public void recordSequentialRead(
      double nowSeconds, TableName table, long pageCount, double seconds, boolean isIdle) {
    windowSeconds += seconds;
    windowPageCount += (double) pageCount;
    isWindowIdle &= isIdle;
    if (windowSeconds >= RATE_WINDOW_SECONDS) {
      closeWindow(nowSeconds, table);
    }
  }

  /** Uses the reads since the last full window, because no further one follows. */
  public void closeWindow(double nowSeconds, TableName table) {
    double pageSeconds = windowSeconds / windowPageCount;
    boolean isFromDevice =
        state.getCache(table, Long.MAX_VALUE).cachedShare() < 0.5
            || pageSeconds > state.sequentialPageSeconds() / 2;
    if (windowPageCount > 0 && isFromDevice) {
      if (isWindowIdle || !hasSequentialRate()) {
        idlePageSeconds.addSample(pageSeconds);
      }
      updateState();
      slowdown.addSample(
          nowSeconds,
          Math.clamp(pageSeconds / state.sequentialPageSeconds(), 1, MAX_SLOWDOWN),
          WINDOW_LOG_DEVIATION,
          OUTLIER_LIKELIHOOD);
    }
    windowSeconds = 0;
    windowPageCount = 0;
    isWindowIdle = true;
  }

  public boolean hasSequentialRate() {
    return idlePageSeconds.getSampleCount() > 0;
  }

  /** Returns the size of {@code table} at its last sample. */
  public OptionalLong findPageCount(TableName table) {
    Table known = tables.get(table);
    return known == null ? OptionalLong.empty() : OptionalLong.of(known.pageCount());
  }

  /** Returns how much slower than on the idle device pages have just been read; at least 1. */
  public double getSlowdown(double nowSeconds) {
    return Math.max(1, slowdown.getValue(nowSeconds));
  }

  /** Returns the state without scans. */
  public DiskState getState() {
    return state;
  }

  private void updateState() {
    Map<TableName, DiskState.TableCache> caches = new HashMap<>();
    Multimap<TableName, Table> partitionsByRoot = ArrayListMultimap.create();
    tables.forEach((name, table) -> {
      caches.put(name, new DiskState.TableCache((float) table.cachedShare()));
      TableName root = rootsByPartition.get(name);
      if (root != null) {
        partitionsByRoot.put(root, table);
      }
    });
    partitionsByRoot
        .asMap()
        .forEach((root, partitions) -> caches.put(root, averageCaches(partitions)));
    state =
        new DiskState(
            idlePageSeconds.computeQuantile(0.5, DiskState.UNMEASURED.sequentialPageSeconds()),
            randomPageSeconds.computeQuantile(0.5, DiskState.UNMEASURED.randomPageSeconds()),
            Map.copyOf(caches),
            averageCaches(tables.values()),
            DiskState.Scans.NONE);
  }

  private static DiskState.TableCache averageCaches(Collection<Table> sampled) {
    double totalPageCount = 0;
    double cachedPageCount = 0;
    for (Table table : sampled) {
      totalPageCount += (double) table.pageCount();
      cachedPageCount += (double) table.pageCount() * table.cachedShare();
    }
    return new DiskState.TableCache(
        totalPageCount == 0 ? 1 : (float) (cachedPageCount / totalPageCount));
  }
}
