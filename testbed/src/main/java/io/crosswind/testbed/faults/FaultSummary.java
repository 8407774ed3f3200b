package io.crosswind.testbed.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.Quantiles;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The figures of a finished run. */
record FaultSummary(
    List<QueryHistory> histories, List<FaultTimeline.Entry> faults, Multiset<Promise> violations) {
  private static final int MAX_ERROR_KINDS = 12;

  /** What became of the HTTP queries that were acknowledged and unfinished when a fault began. */
  private static final class Impact {
    int faultCount;
    int hitCount;
    int succeededCount;
    int adoptionCount;
    final List<Double> takeoverSeconds = new ArrayList<>();
  }

  private long countAnswers() {
    return histories.stream().filter(history -> !history.getAnswerVersions().isEmpty()).count();
  }

  void printSummary(PrintStream output) {
    Map<Fault, Impact> impactByFault = new TreeMap<>();
    Map<TargetRole, Impact> impactByRole = new TreeMap<>();
    var oneNodeImpact = new Impact();
    for (FaultTimeline.Entry entry : faults) {
      addImpact(entry, impactByFault.computeIfAbsent(entry.fault(), _ -> new Impact()));
      if (entry.fault().scope == Fault.Scope.ONE_NODE) {
        addImpact(entry, impactByRole.computeIfAbsent(entry.role(), _ -> new Impact()));
        addImpact(entry, oneNodeImpact);
      }
    }
    output.printf(
        "%n%-22s %6s %8s %9s %9s %8s %12s %12s %12s%n",
        "fault",
        "count",
        "http_hit",
        "succeeded",
        "takeovers",
        "adopted",
        "takeover_p50",
        "takeover_p99",
        "takeover_max");
    impactByFault.forEach((fault, impact) -> printImpact(output, fault.name(), impact));
    impactByRole.forEach((role, impact) -> printImpact(output, "one node: " + role, impact));
    printImpact(output, "all on one node", oneNodeImpact);
    printLatencies(output);
    printErrors(output);
    output.printf(
        "%n%d faults, %d queries submitted, %d acknowledged, %d answers checked%n",
        faults.size(),
        histories.size(),
        histories.stream().filter(history -> history.getAcknowledgement() != null).count(),
        countAnswers());
    output.printf("%d violations %s%n", violations.size(), violations);
  }

  private void addImpact(FaultTimeline.Entry fault, Impact impact) {
    impact.faultCount++;
    int index = faults.indexOf(fault);
    long previousStartNanos = index == 0 ? Long.MIN_VALUE : faults.get(index - 1).startNanos();
    for (QueryHistory history : histories) {
      QueryHistory.Acknowledgement acknowledgement = history.getAcknowledgement();
      QueryHistory.FinalReport report = history.getFinalReport();
      if (history.protocol != QueryHistory.Protocol.HTTP
          || acknowledgement == null
          || acknowledgement.timeNanos() > fault.startNanos()
          || (report != null && report.timeNanos() < fault.startNanos())) {
        continue;
      }
      impact.hitCount++;
      impact.succeededCount += report != null && report.isSucceeded() ? 1 : 0;
      Long takeoverNanos = history.getTakeoverNanos();
      // An older query's coordinator may have been lost in the previous fault.
      if (acknowledgement.nodeId().equals(fault.target())
          && acknowledgement.timeNanos() > previousStartNanos
          && report != null
          && report.body().path("attempt").asInt() > 1
          && takeoverNanos != null
          && takeoverNanos > fault.startNanos()) {
        impact.takeoverSeconds.add((takeoverNanos - fault.startNanos()) / 1e9);
        impact.adoptionCount += hasAdoptedStages(report) ? 1 : 0;
      }
    }
  }

  private static boolean hasAdoptedStages(QueryHistory.FinalReport report) {
    return report.body().path("switches").path(0).path("reason").asText().startsWith("takeover");
  }

  private static void printImpact(PrintStream output, String label, Impact impact) {
    List<Double> seconds = impact.takeoverSeconds;
    output.printf(
        "%-22s %6d %8d %9d %9d %8d",
        label,
        impact.faultCount,
        impact.hitCount,
        impact.succeededCount,
        seconds.size(),
        impact.adoptionCount);
    if (!seconds.isEmpty()) {
      output.printf(
          " %10.1f s %10.1f s %10.1f s",
          Quantiles.median().compute(seconds),
          Quantiles.percentiles().index(99).compute(seconds),
          Collections.max(seconds));
    }
    output.println();
  }

  /** Covers lookups and fan-out joins, by the fault during which they were first submitted. */
  private void printLatencies(PrintStream output) {
    Multimap<String, QueryHistory> historiesByFault =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (QueryHistory history : histories) {
      List<FaultTimeline.Entry> active =
          faults.stream().filter(entry -> entry.isActiveAt(history.submitNanos)).toList();
      // A SQL client stays with its node, so a fault of that node measures only the fault's length.
      boolean isAtTarget =
          history.protocol == QueryHistory.Protocol.WIRE
              && active.stream().anyMatch(entry -> entry.target().equals(history.firstNodeId));
      if (Set.of("lookup", "fan_out").contains(history.query.kind()) && !isAtTarget) {
        historiesByFault.put(
            active.isEmpty()
                ? "between faults"
                : active.size() > 1 ? "several faults" : active.getFirst().fault().name(),
            history);
      }
    }
    output.printf(
        "%n%-22s %8s %8s %8s %9s %9s %9s%n",
        "short queries during", "answered", "refused", "failed", "p50", "p99", "max");
    historiesByFault
        .asMap()
        .forEach((label, group) -> {
          List<Double> seconds =
              group.stream()
                  .flatMap(history ->
                      Stream.ofNullable(history.getAnswerNanos())
                          .map(nanos -> (nanos - history.submitNanos) / 1e9))
                  .toList();
          long refusedCount =
              group.stream().filter(history -> history.getAcknowledgement() == null).count();
          output.printf(
              "%-22s %8d %8d %8d",
              label, seconds.size(), refusedCount, group.size() - seconds.size() - refusedCount);
          if (!seconds.isEmpty()) {
            output.printf(
                " %7.1f s %7.1f s %7.1f s",
                Quantiles.median().compute(seconds),
                Quantiles.percentiles().index(99).compute(seconds),
                Collections.max(seconds));
          }
          output.println();
        });
  }

  private void printErrors(PrintStream output) {
    Multiset<String> errors = HashMultiset.create();
    for (QueryHistory history : histories) {
      QueryHistory.FinalReport report = history.getFinalReport();
      if (report != null && !report.isSucceeded()) {
        String message = report.body().path("error").path("message").asText("");
        errors.add(history.protocol + " " + message.replaceAll("\\b[0-9A-Z]*\\d[0-9A-Z]*\\b", "N"));
      }
    }
    output.printf("%n%d acknowledged queries ended with an explicit error%n", errors.size());
    Multisets.copyHighestCountFirst(errors).entrySet().stream()
        .limit(MAX_ERROR_KINDS)
        .forEach(entry -> output.printf("%6d %.170s%n", entry.getCount(), entry.getElement()));
  }
}
