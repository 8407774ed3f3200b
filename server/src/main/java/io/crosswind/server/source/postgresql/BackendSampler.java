package io.crosswind.server.source.postgresql;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Maps;
import io.crosswind.server.concurrent.PacedRounds;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.ServerInstance;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query about a session's backends. It reads all backends of the server, so many databases
 * share each execution. Thread-safe.
 */
final class BackendSampler {
  private static final double SHARED_SAMPLES_PER_SECOND = 6;

  private static final LoadingCache<RoundsKey, PacedRounds<Request, List<CommandResult.Row>>>
      SHARED_ROUNDS =
          Caffeine.newBuilder()
              .weakValues()
              .executor(Runnable::run)
              .build(_ -> new PacedRounds<>(SHARED_SAMPLES_PER_SECOND, BackendSampler::startRound));

  /** Sessions with equal keys can see each other's backends. */
  record SharingKey(ServerInstance instance, String endpoint, String role) {}

  private record RoundsKey(SharingKey sharingKey, String sql) {}

  private record Request(BackendSampler sampler, Set<String> processIds) {}

  private final ControlConnection control;
  private final String sql;
  private final List<String> otherArguments;
  private final @Nullable PacedRounds<Request, List<CommandResult.Row>> sharedRounds;

  /**
   * @param sharingKey null if the session sends its own samples
   * @param sql takes an array of process IDs and then {@code otherArguments}, which must be
   *     constant
   */
  BackendSampler(
      ControlConnection control,
      @Nullable SharingKey sharingKey,
      String sql,
      String... otherArguments) {
    this.control = control;
    this.sql = sql;
    this.otherArguments = List.of(otherArguments);
    sharedRounds = sharingKey == null ? null : SHARED_ROUNDS.get(new RoundsKey(sharingKey, sql));
  }

  boolean isShared() {
    return sharedRounds != null;
  }

  /** The query starts after this call. It may run in another database, and have more rows. */
  CompletableFuture<List<CommandResult.Row>> readRows(Set<String> processIds) {
    return sharedRounds == null
        ? readOwnRows(processIds)
        : sharedRounds.requestResult(new Request(this, processIds));
  }

  /** Runs the query in the session's own database. */
  CompletableFuture<List<CommandResult.Row>> readOwnRows(Set<String> processIds) {
    String[] arguments =
        Stream.concat(Stream.of(ArrayLiterals.encodeStrings(processIds)), otherArguments.stream())
            .toArray(String[]::new);
    return control
        .submitCommand(Command.of(sql, arguments).withCaching())
        .thenApply(CommandResult::getRows);
  }

  /** Avoids a control connection that is blocked, as by a lock on its database's catalog. */
  private static Map<Request, CompletableFuture<List<CommandResult.Row>>> startRound(
      Set<Request> requests) {
    Set<String> processIds = new HashSet<>();
    requests.forEach(request -> processIds.addAll(request.processIds()));
    var rows =
        Collections.min(
                requests,
                Comparator.comparingLong(request -> request.sampler().control.getWaitNanos()))
            .sampler()
            .readOwnRows(processIds);
    return Maps.toMap(requests, _ -> rows);
  }
}
