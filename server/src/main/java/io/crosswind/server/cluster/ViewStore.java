package io.crosswind.server.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The views that users have created. They are in the replicated log, and never expire. */
public interface ViewStore {
  /**
   * Blocks. Replaces the view {@code name} if it equals {@code expected}, and returns whether it
   * now equals {@code replacement}; null is no view. After true, {@link #listViews} on this node
   * shows the change. Throws 57P03 without a quorum, and 54000 past the limits on number and size.
   */
  boolean compareAndSetView(
      String name, @Nullable SavedView expected, @Nullable SavedView replacement);

  /** Returns this node's copy, in the order of creation. A replaced view keeps its position. */
  List<SavedView> listViews();

  /** {@code listener} runs on a thread that may block, after {@link #listViews} has changed. */
  void addListener(Runnable listener);
}
