package io.crosswind.server.execution.worker;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Requests one report when the last of a fragment's stages on this node has finished, and not one
 * for each partition. The reporter's timer covers those that finish long before the last.
 */
final class FragmentReportTrigger {
  private final Reporter reporter;
  private final AtomicInteger unfinishedCount = new AtomicInteger();

  FragmentReportTrigger(Reporter reporter) {
    this.reporter = reporter;
  }

  /** Returns the listener of one more stage. All must be added before any starts. */
  StageRun.ChangeListener addStage() {
    unfinishedCount.incrementAndGet();
    return hasFinished -> {
      if (!hasFinished || unfinishedCount.decrementAndGet() == 0) {
        reporter.requestReport();
      }
    };
  }
}
