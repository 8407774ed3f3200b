package io.crosswind.server.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.cost.Backlog;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/** The unfinished transfers that the other coordinators have reported. Thread-safe. */
final class LinkBacklogs {
  static final Duration MAX_REPORT_AGE = Duration.ofSeconds(5);

  /** {@code meanByteCount} counts bytes on the wire. */
  record Entry(Resource.LinkResource link, int transferCount, double meanByteCount) {}

  /** Replaces the sender's previous report. */
  record Report(List<Entry> entries) {}

  private final Cache<String, Report> reportsByNode;

  LinkBacklogs(LongSupplier nanoClock) {
    reportsByNode =
        Caffeine.newBuilder()
            .ticker(nanoClock::getAsLong)
            .expireAfterWrite(MAX_REPORT_AGE)
            .executor(Runnable::run)
            .build();
  }

  void applyReport(String node, Report report) {
    reportsByNode.put(node, report);
  }

  Backlog getBacklog(Resource link, double secondsPerByte) {
    return Backlog.mergeGroups(
        reportsByNode.asMap().values().stream()
            .flatMap(report -> report.entries().stream())
            .filter(entry -> entry.link().equals(link))
            .map(entry ->
                new Backlog.Group(entry.transferCount(), entry.meanByteCount() * secondsPerByte))
            .toList());
  }
}
