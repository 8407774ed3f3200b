package io.crosswind.server.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link ViewStore} of any node. */
record ReplicatedViewStore(ReplicatedQueryLog log, GossipMembership membership)
    implements ViewStore {
  @Override
  public boolean compareAndSetView(
      String name, @Nullable SavedView expected, @Nullable SavedView replacement) {
    if (!membership.getViews().getTable().replaceView(name, replacement).isWithinLimits()) {
      throw ViewTable.createLimitError();
    }
    ViewTable table =
        Objects.requireNonNull(
            log.commitOrRefuse(new Command.ReplaceView(name, expected, replacement)).views());
    membership.getViews().offerTable(table);
    return Objects.equals(table.findView(name), replacement);
  }

  @Override
  public List<SavedView> listViews() {
    return membership.getViews().getTable().views();
  }

  @Override
  public void addListener(Runnable listener) {
    membership.addViewListener(listener);
  }
}
