package io.crosswind.server.execution.coordinator;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.LoadBalancingPolicy;
import io.crosswind.server.query.QueryRequest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Assigns each query of this node to a {@link QueryGroup}: the one with its {@link SharingKey} that
 * has not started, or else a new one. A query that allows it may get a cached result instead.
 * Thread-safe. See journal/execution-shared-queries.md.
 */
final class QueryGroups {
  private static final int HEAP_BYTES_PER_CACHE_BYTE = 32;

  /** An execution reports the takeovers of its members, so their number must be equal too. */
  private record GroupKey(SharingKey sharingKey, int takeoverCount) {}

  private final CoordinatorServices services;
  private final ReportRouter reportRouter;

  private final ResultCache cache =
      new ResultCache(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CACHE_BYTE);

  /** The unfinished groups, oldest first. */
  private final ListMultimap<GroupKey, QueryGroup> groupsByKey = ArrayListMultimap.create();

  QueryGroups(CoordinatorServices services, ReportRouter reportRouter) {
    this.services = services;
    this.reportRouter = reportRouter;
  }

  /**
   * Returns a new query's cached result, or its membership once its group is planned and admitted.
   * Only the first member calls {@code planner}; any other query is admitted by its delivery. The
   * caller must close the result.
   */
  QueryWork assignWork(
      QueryRequest request,
      Instant submissionTime,
      boolean isStored,
      CancellationToken cancellation,
      Supplier<QueryGroup.Work> planner) {
    Optional<GroupKey> key = createKey(request, submissionTime, 0);
    Optional<ResultCache.Entry> cached = key.flatMap(each -> findCachedResult(each, request));
    if (cached.isPresent()) {
      return admitCacheHit(request, cached.get(), isStored);
    }
    while (true) {
      GroupMember member = addMember(key, request, /* requiresWork= */ false);
      try {
        if (member.isFirst()) {
          member.getGroup().planWork(planner, cancellation);
          return member;
        }
        if (awaitWork(member, request, cancellation)) {
          if (member.getGroup().isShareable()) {
            member.admitDelivery(isStored);
            return member;
          }
          key = Optional.empty();
        }
      } catch (RuntimeException | Error failure) {
        member.close(QueryWork.Ending.DISCARDED);
        throw failure;
      }
      member.close(QueryWork.Ending.DISCARDED);
    }
  }

  /**
   * Returns the membership of an acknowledged query that has been planned again, after a restart or
   * a takeover. Does not block. Releases {@code work} if another group has equal work.
   */
  GroupMember rejoinGroup(QueryGroup.Work work, Instant submissionTime, boolean runsAlone) {
    QueryRequest request = work.query().request();
    Optional<GroupKey> key =
        work.adoptable().runs().isEmpty() && !runsAlone
            ? createKey(request, submissionTime, work.takeoverCount())
            : Optional.empty();
    synchronized (this) {
      GroupMember member = addMember(key, request, /* requiresWork= */ true);
      if (member.isFirst()) {
        member.getGroup().planWork(() -> work, new CancellationToken());
      } else {
        work.reservation().close();
      }
      return member;
    }
  }

  /**
   * Returns false if the first member has failed for a reason of its own, which is a cancellation,
   * a timeout or its user's share, so that another one must plan.
   */
  private static boolean awaitWork(
      GroupMember member, QueryRequest request, CancellationToken cancellation) {
    QueryGroup group = member.getGroup();
    if (!group.getWork().isDone()) {
      var _ =
          cancellation.runWithStatementTimeout(
              PlanningGate.getRemainingMillis(request.origin()),
              token -> token.await(group.getWork().handle((_, _) -> true)));
    }
    try {
      var _ = new CancellationToken().await(group.getWork());
      return true;
    } catch (QueryException failure) {
      if (failure.getError().sqlState().equals(SqlState.QUERY_CANCELED)
          || !group.getUser().equals(request.user())) {
        return false;
      }
      throw Coordinator.countRefusal(failure);
    }
  }

  private CacheHit admitCacheHit(QueryRequest request, ResultCache.Entry entry, boolean isStored) {
    try {
      return new CacheHit(
          request,
          entry,
          services
              .admission()
              .admitReader(request.user(), (double) entry.countTextBytes(), isStored),
          services.worker().getDeliveryBudget().openAccount(request.user()));
    } catch (QueryException failure) {
      throw Coordinator.countRefusal(failure);
    }
  }

  private boolean isSharingEnabled() {
    return services
        .config()
        .get()
        .planner()
        .loadBalancingPolicies()
        .contains(LoadBalancingPolicy.SHARED_QUERIES);
  }

  private Optional<ResultCache.Entry> findCachedResult(GroupKey key, QueryRequest request) {
    try {
      return cache.findEntry(key.sharingKey(), request);
    } catch (StackOverflowError _) {
      return Optional.empty();
    }
  }

  private Optional<GroupKey> createKey(
      QueryRequest request, Instant submissionTime, int takeoverCount) {
    if (!isSharingEnabled() && request.submitter().maxStalenessMillis() == 0) {
      return Optional.empty();
    }
    try {
      return SharingKey.createKey(request, submissionTime)
          .map(key -> new GroupKey(key, takeoverCount));
    } catch (StackOverflowError _) {
      // Planning has a larger stack than this thread.
      return Optional.empty();
    }
  }

  private GroupMember addMember(
      Optional<GroupKey> key, QueryRequest request, boolean requiresWork) {
    try {
      if (key.isPresent()) {
        return isSharingEnabled()
            ? addMember(key.get(), request, requiresWork)
            : createGroup(key.get(), request, List.of()).getFirstMember();
      }
    } catch (StackOverflowError _) {
      // The algebra nests too deeply to be compared, so the query runs alone.
    }
    return new QueryGroup(request, List.of(), null, services, reportRouter).getFirstMember();
  }

  private synchronized GroupMember addMember(
      GroupKey key, QueryRequest request, boolean requiresWork) {
    List<QueryGroup> groups = groupsByKey.get(key);
    for (QueryGroup group : groups.reversed()) {
      Optional<GroupMember> member = group.tryAddMember(request, requiresWork);
      if (member.isPresent()) {
        return member.get();
      }
    }
    QueryGroup group = createGroup(key, request, List.copyOf(groups));
    groups.add(group);
    var _ =
        group
            .getCompletion()
            .thenRunAsync(() -> removeGroup(groups, group), Thread::startVirtualThread);
    return group.getFirstMember();
  }

  private QueryGroup createGroup(
      GroupKey key, QueryRequest request, List<QueryGroup> predecessors) {
    return new QueryGroup(
        request,
        predecessors,
        (batches, snapshots, currentNanos) ->
            cache.addEntry(key.sharingKey(), request, batches, snapshots, currentNanos),
        services,
        reportRouter);
  }

  private synchronized void removeGroup(List<QueryGroup> groups, QueryGroup group) {
    groups.remove(group);
  }
}
