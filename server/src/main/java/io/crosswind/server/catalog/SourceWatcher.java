package io.crosswind.server.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.SourceSchema;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imports one source whenever it changes, and checks its declared partition values. */
final class SourceWatcher implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(SourceWatcher.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL_PER_TABLE = Duration.ofMillis(200);
  private static final Duration STATISTICS_INTERVAL = Duration.ofSeconds(30);
  private static final Duration FIRST_CHECK_TIMEOUT = Duration.ofSeconds(5);

  /** Repeated partition checks take at most the inverse of this from one processor. */
  private static final int CHECK_INTERVAL_FACTOR = 500;

  private static final int MIN_REPORTED_FAILURE_COUNT = 4;
  private static final double IMPORT_IDLE_SECONDS = 0.01;
  private static final double SCAN_SECONDS_PER_ROW = 1e-7;

  private final String source;
  private final SourceGateway gateway;
  private final Supplier<ClusterConfig> config;
  private final Supplier<Optional<SourceSchema>> replicaImporter;
  private final Consumer<SourceState> publisher;
  private final CancellationToken shutdown = new CancellationToken();
  private final CountDownLatch firstCheck = new CountDownLatch(1);
  private final Object importLock = new Object();
  private final Map<PartitionDeclaration, PartitionCheck> checks = new LinkedHashMap<>();
  private volatile @Nullable SourceSchema schema;
  private volatile @Nullable QueryError error;
  private @Nullable SourceState published;
  private boolean isPublishing;

  // Guarded by importLock.
  private SchemaReader.@Nullable SchemaDigest digest;
  private long importNanos;
  private long pollNanos = System.nanoTime();

  /**
   * @param initial the state that an earlier gateway or process left
   * @param replicaImporter reads the schema from a replica while the primary is unreachable
   */
  SourceWatcher(
      String source,
      @Nullable SourceState initial,
      SourceGateway gateway,
      Supplier<ClusterConfig> config,
      Supplier<Optional<SourceSchema>> replicaImporter,
      Consumer<SourceState> publisher) {
    this.source = source;
    this.gateway = gateway;
    this.config = config;
    this.replicaImporter = replicaImporter;
    this.publisher = publisher;
    published = initial;
    if (initial != null) {
      schema = initial.schema();
      initial.checks().forEach(check -> checks.put(check.declaration(), check));
    }
  }

  static SourceSchema importSchema(
      SourceGateway gateway, String server, CancellationToken cancellation) {
    return gateway.readSchema(
        server, IMPORT_IDLE_SECONDS, SchemaReader::importSchema, cancellation);
  }

  void start() {
    Thread.startVirtualThread(this::pollSchema);
    Thread.startVirtualThread(this::checkPartitions);
  }

  /** Publishes the source's state as of this call. Concurrent callers share one poll. */
  void refreshSchema() {
    long requestNanos = System.nanoTime();
    synchronized (importLock) {
      if (pollNanos - requestNanos < 0) {
        updateSchema(true);
      }
    }
    startPublishing();
  }

  @Override
  public void close() {
    shutdown.cancel(QueryError.of(SqlState.QUERY_CANCELED, "the source's gateway has changed"));
  }

  private void pollSchema() {
    int failureCount = 0;
    while (!shutdown.isCancelled()) {
      boolean hadSchema = schema != null;
      synchronized (importLock) {
        updateSchema(!hadSchema);
      }
      SourceSchema current = schema;
      if (!hadSchema && current != null) {
        // Small tables are checked before their first query, which can then prune them.
        var _ = Uninterruptibles.awaitUninterruptibly(firstCheck, FIRST_CHECK_TIMEOUT);
      }
      failureCount = error == null ? 0 : failureCount + 1;
      // A gateway that moves during start-up fails an attempt, which says nothing about the source.
      if (current != null || failureCount >= MIN_REPORTED_FAILURE_COUNT) {
        startPublishing();
      }
      Uninterruptibles.sleepUninterruptibly(
          error != null || current == null
              ? RETRY_INTERVAL
              : Collections.max(
                  List.of(
                      MIN_INTERVAL,
                      POLL_INTERVAL_PER_TABLE.multipliedBy(current.tables().size()))));
    }
  }

  private void updateSchema(boolean triesReplicas) {
    pollNanos = System.nanoTime();
    try {
      SchemaReader.SchemaDigest current =
          gateway.readSchema(source, IMPORT_IDLE_SECONDS, SchemaReader::readDigest, shutdown);
      boolean isStatisticsDue =
          pollNanos - importNanos > STATISTICS_INTERVAL.toNanos() || lacksStatistics();
      if (digest == null
          || !digest.definitions().equals(current.definitions())
          || (isStatisticsDue && !digest.equals(current))) {
        schema = importSchema(gateway, source, shutdown);
        digest = current;
        importNanos = pollNanos;
      }
      error = null;
    } catch (RuntimeException failure) {
      if (error == null && !shutdown.isCancelled()) {
        logger.warn("cannot import source {}: {}", source, failure.getMessage());
      }
      error = QueryError.fromThrowable(failure);
      digest = null;
      if (triesReplicas) {
        replicaImporter.get().ifPresent(imported -> schema = imported);
      }
    }
  }

  private boolean lacksStatistics() {
    SourceSchema current = schema;
    return current == null
        || current.tables().stream().allMatch(table -> table.columnStatistics().isEmpty());
  }

  /** Checks all declarations periodically, and at once when they or their tables change. */
  private void checkPartitions() {
    Map<PartitionDeclaration, SourceTable> pending = Map.of();
    List<String> checkedKeys = null;
    long dueNanos = System.nanoTime();
    ClusterConfig seenConfig = null;
    SourceSchema seenSchema = null;
    for (; !shutdown.isCancelled(); Uninterruptibles.sleepUninterruptibly(TICK)) {
      SourceSchema current = schema;
      if (current == null) {
        continue;
      }
      if (!current.equals(seenSchema) || !config.get().equals(seenConfig)) {
        seenSchema = current;
        seenConfig = config.get();
        pending = findDeclaredTables(seenConfig, current);
      }
      List<String> keys =
          pending.entrySet().stream()
              .map(entry -> entry.getKey() + " " + entry.getValue().definitionHash())
              .toList();
      long startNanos = System.nanoTime();
      if (!keys.equals(checkedKeys) || startNanos - dueNanos > 0) {
        checkedKeys = keys;
        boolean isComplete = checkTables(pending);
        long durationNanos = System.nanoTime() - startNanos;
        dueNanos =
            System.nanoTime()
                + Math.max(
                    MIN_INTERVAL.toNanos(),
                    isComplete ? CHECK_INTERVAL_FACTOR * durationNanos : durationNanos);
        firstCheck.countDown();
      }
    }
  }

  private Map<PartitionDeclaration, SourceTable> findDeclaredTables(
      ClusterConfig currentConfig, SourceSchema current) {
    Map<PartitionDeclaration, SourceTable> tables = new LinkedHashMap<>();
    for (PartitionDeclaration declaration :
        PartitionDeclaration.listDeclarations(currentConfig, source)) {
      declaration.findTable(current).ifPresent(table -> tables.put(declaration, table));
    }
    return tables;
  }

  /** Returns whether every table was scanned and none is in violation. */
  private boolean checkTables(Map<PartitionDeclaration, SourceTable> tables) {
    boolean isComplete = true;
    String timeZone = config.get().postgres().timeZone();
    synchronized (this) {
      checks.keySet().retainAll(tables.keySet());
    }
    for (var entry : tables.entrySet()) {
      try {
        PartitionCheck check =
            gateway.readSchema(
                source,
                entry.getValue().rowCount() * SCAN_SECONDS_PER_ROW,
                reader -> entry.getKey().checkValues(reader, entry.getValue(), timeZone),
                shutdown);
        isComplete &= check.violation() == null;
        synchronized (this) {
          checks.put(entry.getKey(), check);
        }
        publishState();
      } catch (QueryException failure) {
        logger.debug("cannot check {}", entry.getKey(), failure);
        isComplete = false;
      }
    }
    return isComplete;
  }

  private synchronized void startPublishing() {
    isPublishing = true;
    publishState();
  }

  private synchronized void publishState() {
    List<PartitionCheck> currentChecks = List.copyOf(checks.values());
    boolean isUnchanged =
        published != null
            && Objects.equals(published.schema(), schema)
            && published.checks().equals(currentChecks)
            && Objects.equals(published.error(), error);
    if (isPublishing && !isUnchanged && !shutdown.isCancelled()) {
      published = SourceState.create(schema, currentChecks, error);
      publisher.accept(published);
    }
  }
}
