package io.crosswind.server.source.postgresql;

import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.source.postgresql.SnapshotExporter.Export;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares exports between leases, and alternates between exporters so that overlapping leases do not
 * keep one transaction open, and vacuum held back, forever.
 */
final class ExporterPool {
  private static final long ROTATION_NANOS = Duration.ofSeconds(5).toNanos();

  private final List<SnapshotExporter> exporters;
  private final Counter exportCounter;
  private final Counter shareCounter;
  private @Nullable Export latestExport;

  /** {@code controls} is in order of preference. */
  ExporterPool(List<ControlConnection> controls, ServerConfig server) {
    exporters = controls.stream().map(control -> new SnapshotExporter(control, server)).toList();
    exportCounter =
        Metrics.counter("crosswind.source.snapshots", "server", server.name(), "kind", "exported");
    shareCounter =
        Metrics.counter("crosswind.source.snapshots", "server", server.name(), "kind", "shared");
  }

  /**
   * Returns an export that was sent after {@code notBeforeNanos}, which the caller must release.
   */
  synchronized Export acquireExport(long notBeforeNanos) {
    if (latestExport != null && latestExport.requestNanos() - notBeforeNanos > 0) {
      latestExport.exporter().addLease();
      shareCounter.increment();
    } else {
      latestExport = chooseExporter().exportSnapshot();
      exportCounter.increment();
    }
    return latestExport;
  }

  synchronized void retainExport(Export export) {
    export.exporter().addLease();
    shareCounter.increment();
  }

  synchronized void releaseExport(Export export) {
    export.exporter().removeLease();
    if (latestExport != null && !latestExport.exporter().hasLeases()) {
      latestExport = null;
    }
  }

  private SnapshotExporter chooseExporter() {
    SnapshotExporter preferred = exporters.getFirst();
    return preferred.getTransactionAgeNanos() < ROTATION_NANOS
        ? preferred
        : Collections.min(
            exporters, Comparator.comparingLong(SnapshotExporter::getTransactionAgeNanos));
  }
}
