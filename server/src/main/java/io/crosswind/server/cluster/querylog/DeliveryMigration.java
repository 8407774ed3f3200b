package io.crosswind.server.cluster.querylog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.RecordCodec;
import io.crosswind.server.query.QueryAccess;
import io.crosswind.server.query.QueryReport;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the final reports that 0.2.0 stored only in each owner's {@code deliveries.v1}. That
 * version completed a SQL client's answer before the commit of its outcome, also without a quorum.
 */
public final class DeliveryMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryMigration.class);
  private static final int MAX_RECORD_BYTE_COUNT = 1 << 19;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** How long the leader waits for an owner to start after the upgrade. */
  private static final Duration OWNER_TIMEOUT = Duration.ofMinutes(5);

  /** The response is {@link FindResponse}. */
  record FindRequest(List<String> queryIds) {}

  record FindResponse(List<QueryReport> reports) {}

  private final Exchange exchange;
  private final GossipMembership membership;
  private final LogService log;
  private final Map<String, QueryReport> storedReports = new HashMap<>();
  private final Supplier<Long> firstMigrationNanos = Suppliers.memoize(System::nanoTime);

  public DeliveryMigration(
      Path dataDirectory, Exchange exchange, GossipMembership membership, LogService log) {
    this.exchange = exchange;
    this.membership = membership;
    this.log = log;
    readReports(dataDirectory.resolve("deliveries.v1.old"));
    readReports(dataDirectory.resolve("deliveries.v1"));
    exchange.registerCallHandler(
        FindRequest.class,
        (_, request) ->
            new FindResponse(
                request.queryIds().stream()
                    .map(storedReports::get)
                    .filter(Objects::nonNull)
                    .toList()));
  }

  /**
   * Runs on the leader. Returns the IDs of the {@code orphans} that must not be taken over, because
   * they have now finished or their owner has yet to answer.
   */
  Set<String> migrateOutcomes(List<LoggedQuery> orphans) {
    long startNanos = firstMigrationNanos.get();
    boolean hasTimedOut = System.nanoTime() - startNanos > OWNER_TIMEOUT.toNanos();
    Map<String, List<String>> idsByOwner =
        orphans.stream()
            .filter(this::mayHaveStoredReport)
            .map(LoggedQuery::getReport)
            .collect(groupingBy(QueryReport::node, mapping(QueryReport::id, toList())));
    Set<String> excludedIds = new HashSet<>();
    idsByOwner.forEach((owner, queryIds) -> {
      Optional<FindResponse> response = fetchReports(owner, queryIds);
      if (response.isPresent()) {
        for (QueryReport report : response.get().reports()) {
          if (log.commitCommand(Command.Finish.create(report, List.of())).isAccepted()) {
            excludedIds.add(report.id());
          }
        }
      } else if (!hasTimedOut && membership.getConfig().findNode(owner).isPresent()) {
        excludedIds.addAll(queryIds);
      }
    });
    return excludedIds;
  }

  /** An incarnation that has connected to this process is not one of 0.2.0. */
  private boolean mayHaveStoredReport(LoggedQuery query) {
    QueryReport report = query.getReport();
    return !query.summary().isStored()
        && report.attempt() == 1
        && report.access().equals(QueryAccess.UNKNOWN)
        && membership.getIncarnation(report.node()) != query.ownerIncarnation();
  }

  private Optional<FindResponse> fetchReports(String owner, List<String> queryIds) {
    if (!membership.isAlive(owner)) {
      return Optional.empty();
    }
    return exchange
        .call(owner, new FindRequest(queryIds), FindResponse.class, CALL_TIMEOUT)
        .handle((response, _) -> Optional.ofNullable(response))
        .join();
  }

  /** A record is a length, a CRC32C and a report. A crash may have truncated the last one. */
  private void readReports(Path file) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      while (input.available() > 0) {
        byte[] bytes = new byte[Math.clamp(input.readInt(), 0, MAX_RECORD_BYTE_COUNT)];
        int checksum = input.readInt();
        input.readFully(bytes);
        if (checksum != Hashing.crc32c().hashBytes(bytes).asInt()) {
          return;
        }
        QueryReport report = RecordCodec.decodeValue(QueryReport.class, bytes);
        storedReports.put(report.id(), report);
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("stopped reading {}: {}", file, failure.toString());
    }
  }
}
