package io.crosswind.server.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.source.SourceGateway;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares each server's rules for a time zone with the private PostgreSQL's, when a query first
 * needs them. Thread-safe.
 */
public final class TimeZoneComparison implements TimeZoneAgreement {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimeZoneComparison.class);

  /** UTC and fixed offsets, which the time zone database does not define. */
  private static final Pattern FIXED_OFFSET =
      Pattern.compile(
          "(?i)(Etc/)?(UTC|UCT|GMT|Z|Zulu|Universal|Greenwich|<[-+0-9:]+>)?[-+]?[0-9:.]*");

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** A query waits this long after a digest was requested, and then plans without it. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);
  private static final double DIGEST_IDLE_SECONDS = 0.03;
  private static final int MAX_CACHED_DIGEST_COUNT = 50_000;

  /** Stands for the private PostgreSQL in a {@link DigestRequest}. */
  private static final String LOCAL_SERVER = "";

  /** As a request's zone, stands for all zone files of the node that is its server. */
  public static final String ALL_ZONES = "\0";

  /** The digest of a server that has not answered. */
  private static final String UNKNOWN = "";

  /** The digest of a server that refuses the zone's name. */
  private static final String INVALID = "invalid";

  /**
   * Asks the gateway of {@code server} for its digest of {@code zone}.
   *
   * @param incarnation that of the node for {@link #ALL_ZONES}, and otherwise 0
   */
  public record DigestRequest(String server, String zone, long incarnation) {}

  public record DigestResponse(String digest) {}

  private final Supplier<ClusterConfig> config;
  private final Membership membership;
  private final Exchange exchange;
  private final UnaryOperator<String> localDigestReader;
  private final Cache<DigestRequest, Entry> entries =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_DIGEST_COUNT).executor(Runnable::run).build();

  /** {@code digest} completes within {@link #WAIT_TIMEOUT}. */
  private record Entry(CompletableFuture<String> digest, long requestNanos) {
    boolean isStale() {
      Duration interval =
          digest.getNow(UNKNOWN).equals(UNKNOWN) ? RETRY_INTERVAL : REFRESH_INTERVAL;
      return System.nanoTime() - requestNanos > interval.toNanos();
    }
  }

  /** {@code localDigestReader} returns the private PostgreSQL's digest of a zone. */
  public TimeZoneComparison(
      Supplier<ClusterConfig> config,
      Membership membership,
      Exchange exchange,
      SourceGateway gateway,
      UnaryOperator<String> localDigestReader) {
    this.config = config;
    this.membership = membership;
    this.exchange = exchange;
    // All nodes ask at about the same time.
    Supplier<String> allZonesDigest =
        Suppliers.memoizeWithExpiration(() -> localDigestReader.apply(ALL_ZONES), RETRY_INTERVAL);
    this.localDigestReader =
        zone -> zone.equals(ALL_ZONES) ? allZonesDigest.get() : localDigestReader.apply(zone);
    exchange.registerCallHandler(
        DigestRequest.class,
        (_, request) ->
            new DigestResponse(
                request.zone().equals(ALL_ZONES)
                    ? allZonesDigest.get()
                    : gateway.readSchema(
                        request.server(),
                        DIGEST_IDLE_SECONDS,
                        reader -> readDigest(reader::readTimeZoneDigest, request.zone()),
                        new CancellationToken())));
  }

  /** Returns whether the time zone database defines {@code zone}. */
  public static boolean hasRules(String zone) {
    return !FIXED_OFFSET.matcher(zone).matches();
  }

  /**
   * Requests the missing digests of the live nodes without waiting, so that {@link #agreesWithNode}
   * need not wait for one node after another.
   */
  public void prefetchNodeDigests() {
    for (NodeConfig node : membership.listNodes()) {
      if (membership.isAlive(node.id())) {
        DigestRequest request =
            node.id().equals(membership.getLocalNode())
                ? new DigestRequest(LOCAL_SERVER, ALL_ZONES, 0)
                : new DigestRequest(node.id(), ALL_ZONES, membership.getIncarnation(node.id()));
        if (entries.getIfPresent(request) == null) {
          // A node that is still starting does not answer, and must not count as different.
          var _ =
              getDigest(request)
                  .thenAccept(digest -> {
                    if (digest.equals(UNKNOWN)) {
                      entries.invalidate(request);
                    }
                  });
        }
      }
    }
  }

  /** Returns whether {@code node} is known to have this node's time zone database. */
  public boolean agreesWithNode(String node) {
    CompletableFuture<String> digest =
        getDigest(new DigestRequest(node, ALL_ZONES, membership.getIncarnation(node)));
    String localDigest = getDigest(new DigestRequest(LOCAL_SERVER, ALL_ZONES, 0)).join();
    return !localDigest.equals(UNKNOWN) && localDigest.equals(digest.join());
  }

  /** Each source needs one server that agrees, and none that differs. */
  @Override
  public boolean agreeOn(List<String> sources, String zone) {
    if (!hasRules(zone)) {
      return true;
    }
    Set<String> unconfirmedSources = new HashSet<>(sources);
    Map<ServerConfig, CompletableFuture<String>> digests = new HashMap<>();
    var localRequest = new DigestRequest(LOCAL_SERVER, zone, 0);
    // The planner asks about one source at a time, so a new zone is requested from all at once.
    boolean isNewZone = entries.getIfPresent(localRequest) == null;
    String localDigest = getDigest(localRequest).join();
    if (localDigest.equals(UNKNOWN) || localDigest.equals(INVALID)) {
      return false;
    }
    for (SourceConfig source : config.get().sources()) {
      boolean isNeeded = unconfirmedSources.contains(source.name());
      if (isNeeded || isNewZone) {
        for (ServerConfig server : source.servers()) {
          CompletableFuture<String> digest = getDigest(new DigestRequest(server.name(), zone, 0));
          if (isNeeded) {
            digests.put(server, digest);
          }
        }
      }
    }
    for (Map.Entry<ServerConfig, CompletableFuture<String>> entry : digests.entrySet()) {
      String digest = entry.getValue().join();
      if (digest.equals(localDigest)) {
        unconfirmedSources.remove(entry.getKey().source());
      } else if (!digest.equals(UNKNOWN)) {
        return false;
      }
    }
    return unconfirmedSources.isEmpty();
  }

  /** Only the first request waits. Later ones get the last digest while it is read again. */
  private CompletableFuture<String> getDigest(DigestRequest request) {
    return Objects.requireNonNull(
            entries
                .asMap()
                .compute(
                    request,
                    (_, entry) -> {
                      if (entry != null && !entry.isStale()) {
                        return entry;
                      }
                      CompletableFuture<String> digest =
                          entry != null
                              ? entry.digest()
                              : new CompletableFuture<String>()
                                  .completeOnTimeout(
                                      UNKNOWN, WAIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                      Thread.startVirtualThread(() -> updateDigest(request, digest));
                      return new Entry(digest, System.nanoTime());
                    }))
        .digest();
  }

  private void updateDigest(DigestRequest request, CompletableFuture<String> digest) {
    try {
      if (request.server().equals(LOCAL_SERVER)) {
        digest.obtrudeValue(readDigest(localDigestReader, request.zone()));
      } else {
        Optional<String> target =
            request.zone().equals(ALL_ZONES)
                ? Optional.of(request.server())
                : membership.findGateway(request.server());
        target.ifPresent(node ->
            digest.obtrudeValue(
                new CancellationToken()
                    .await(exchange.call(node, request, DigestResponse.class, CALL_TIMEOUT))
                    .digest()));
      }
    } catch (QueryException failure) {
      LOGGER.debug("cannot read the time zone rules for {}", request, failure);
    } finally {
      digest.complete(UNKNOWN);
    }
  }

  private static String readDigest(UnaryOperator<String> reader, String zone) {
    try {
      return reader.apply(zone);
    } catch (QueryException failure) {
      if (failure.getError().sqlState().equals(SqlState.INVALID_PARAMETER_VALUE)) {
        return INVALID;
      }
      throw failure;
    }
  }
}
