package io.crosswind.server.cluster.querylog;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.cluster.membership.GossipedTable;
import io.crosswind.server.cluster.view.ViewSnapshot;
import io.crosswind.server.cluster.view.ViewStore;
import io.crosswind.server.cluster.view.ViewTable;
import io.crosswind.server.cluster.view.ViewTransaction;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ViewStore} of any node. */
public record ReplicatedViewStore(ReplicatedQueryLog log, GossipMembership membership)
    implements ViewStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedViewStore.class);

  @Override
  public void commitTransaction(ViewTransaction transaction) {
    Command.Result result = log.commitTransaction(new Command.ChangeViews(transaction));
    switch (result.outcome()) {
      case REJECTED ->
          throw new QueryException(
              SqlState.SERIALIZATION_FAILURE,
              "another session has changed one of these views or their dependents: "
                  + String.join(", ", new TreeSet<>(transaction.expectedVersions().keySet())));
      case LIMIT_EXCEEDED -> throw ViewTable.createLimitError();
      case PARTS_MISSING -> throw new IllegalStateException("the log repeats expired uploads");
      case ACCEPTED -> {
        try {
          updateCopy(result.viewTableVersion());
        } catch (QueryException failure) {
          // The commit stands. The next save or read finds the copy outdated.
          LOGGER.info("cannot fetch the saved views after a commit: {}", failure.getMessage());
        }
      }
    }
  }

  @Override
  public ViewSnapshot getSnapshot() {
    return membership.getViews().getTable().toSnapshot();
  }

  @Override
  public ViewSnapshot readLatestSnapshot() {
    updateCopy(log.commitOrRefuse(Command.Barrier.create()).viewTableVersion());
    return getSnapshot();
  }

  @Override
  public void addListener(Runnable listener) {
    membership.addViewListener(listener);
  }

  private void updateCopy(long minVersion) {
    GossipedTable<ViewTable> copy = membership.getViews();
    if (copy.getVersion() < minVersion) {
      copy.offerTable(membership.getLogId(), log.fetchViews());
    }
    if (copy.getVersion() < minVersion) {
      throw LogService.createRefusal("its leader has changed");
    }
  }
}
