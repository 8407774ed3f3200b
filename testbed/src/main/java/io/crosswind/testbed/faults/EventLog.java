package io.crosswind.testbed.faults;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** The record of a run, one JSON object per line, and the count of violations in it. */
final class EventLog implements AutoCloseable {
  private static final int MAX_PRINTED_PER_PROMISE = 5;

  private final PrintStream file;
  private final Multiset<Promise> violations = ConcurrentHashMultiset.create();

  EventLog(Path path) throws IOException {
    file = new PrintStream(Files.newOutputStream(path));
  }

  /** Records an event of a query or a fault, which {@code subject} names. */
  void recordEvent(String subject, String event, Object detail) {
    file.println(
        JsonNodeFactory.instance
            .objectNode()
            .put("time", Instant.now().toString())
            .put("subject", subject)
            .put("event", event)
            .put("detail", detail.toString()));
  }

  void printEvent(String subject, String event, Object detail) {
    recordEvent(subject, event, detail);
    System.out.printf("%tT %s %s %s%n", System.currentTimeMillis(), subject, event, detail);
  }

  void reportViolation(Promise promise, String subject, String detail) {
    if (violations.add(promise, 1) < MAX_PRINTED_PER_PROMISE) {
      printEvent(subject, "VIOLATION " + promise, detail);
    } else {
      recordEvent(subject, "VIOLATION " + promise, detail);
    }
  }

  Multiset<Promise> getViolations() {
    return ImmutableSortedMultiset.copyOf(violations);
  }

  @Override
  public void close() {
    file.close();
  }
}
