package io.crosswind.testbed.benchmark;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.benchmark.Trace.Arrival;
import io.crosswind.testbed.client.QueryClient;
import io.crosswind.testbed.engine.Engine;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.workload.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** Submits the queries of a trace to an engine. */
record TraceRunner(
    Fleet fleet, Engine engine, Function<Arrival, QueryClient> clients, ShapeHistory shapeHistory) {
  /** The key of the idle usage per second in {@link Run#usageByTemplate}. */
  static final String IDLE_NAME = "(idle, per second)";

  private static final int WARMUP_CLIENT_COUNT = 8;
  private static final Duration IDLE_MEASUREMENT_TIME = Duration.ofSeconds(10);

  /**
   * The observations of one run.
   *
   * @param usageByTemplate the mean per query, with control traffic; empty unless the run was
   *     serial
   */
  record Run(
      List<Execution> executions,
      ResourceUsage usage,
      Map<String, ResourceUsage> usageByTemplate) {}

  /** Runs queries from {@code querySupplier} on eight closed-loop clients for {@code duration}. */
  List<Execution> runWarmup(Supplier<Query> querySupplier, Duration duration) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    var executions = new ConcurrentLinkedQueue<Execution>();
    Parallel.runForEach(
        Collections.nCopies(WARMUP_CLIENT_COUNT, querySupplier),
        supplier -> {
          while (System.nanoTime() - deadlineNanos < 0) {
            var arrival = new Arrival(0, Trace.Phase.BACKGROUND, supplier.get());
            executions.add(executeQuery(arrival, System.nanoTime()));
          }
        });
    return List.copyOf(executions);
  }

  /** Submits each query at its scheduled time, however many earlier ones are still running. */
  Run runOpenLoop(Trace trace) {
    ResourceUsage startUsage = readUsage();
    var futures = new ArrayList<Future<Execution>>();
    try (var _ = new DisturbancePlayer(fleet, trace.disturbances());
        var executor = Executors.newCachedThreadPool()) {
      long startNanos = System.nanoTime();
      for (Arrival arrival : trace.arrivals()) {
        long scheduledNanos = startNanos + (long) (arrival.seconds() * 1e9);
        Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(scheduledNanos - System.nanoTime()));
        futures.add(executor.submit(() -> executeQuery(arrival, scheduledNanos)));
      }
    }
    return new Run(
        futures.stream().map(Futures::getUnchecked).toList(),
        readUsage().subtract(startUsage),
        Map.of());
  }

  /** Runs one query at a time, so that resource use can be attributed to templates. */
  Run runSerially(Trace trace) {
    ResourceUsage startUsage = readUsage();
    Map<String, List<Arrival>> arrivalsByTemplate =
        trace.arrivals().stream()
            .collect(
                groupingBy(
                    arrival -> arrival.query().templateName(), LinkedHashMap::new, toList()));
    var executions = new ArrayList<Execution>();
    var usageByTemplate = new LinkedHashMap<String, ResourceUsage>();
    ResourceUsage previousUsage = startUsage;
    for (Map.Entry<String, List<Arrival>> entry : arrivalsByTemplate.entrySet()) {
      entry.getValue().forEach(arrival -> executions.add(executeQuery(arrival, System.nanoTime())));
      ResourceUsage currentUsage = readUsage();
      usageByTemplate.put(
          entry.getKey(),
          currentUsage.subtract(previousUsage).multiply(1.0 / entry.getValue().size()));
      previousUsage = currentUsage;
    }
    Uninterruptibles.sleepUninterruptibly(IDLE_MEASUREMENT_TIME);
    ResourceUsage idleUsage = readUsage().subtract(previousUsage);
    usageByTemplate.put(IDLE_NAME, idleUsage.multiply(1 / idleUsage.elapsedSeconds()));
    return new Run(executions, previousUsage.subtract(startUsage), usageByTemplate);
  }

  private Execution executeQuery(Arrival arrival, long scheduledNanos) {
    boolean isFirstRun = shapeHistory.addQuery(arrival.query().sql());
    var outcome = clients.apply(arrival).executeQuery(arrival.query().sql());
    return new Execution(arrival, outcome, (System.nanoTime() - scheduledNanos) / 1e9, isFirstRun);
  }

  private ResourceUsage readUsage() {
    return ResourceUsage.readCounters(fleet, engine);
  }
}
