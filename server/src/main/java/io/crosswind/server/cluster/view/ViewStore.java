package io.crosswind.server.cluster.view;

/** The views that users have created. They are in the replicated log, and never expire. */
public interface ViewStore {
  /**
   * Blocks until {@code transaction} is committed. Throws 08007 if its outcome is unknown. After
   * any other error it has no effect: 40001 if a view lacks its expected version, a remaining view
   * would read a dropped one or the views would form a cycle; 54000 past the limits on number and
   * size; 57P03 without a quorum.
   */
  void commitTransaction(ViewTransaction transaction);

  /** Returns this node's copy, which may lack the latest commits. */
  ViewSnapshot getSnapshot();

  /**
   * Blocks until this node's copy has every transaction that was committed before this call, and
   * returns it. Costs one log entry. Throws 57P03 without a quorum.
   */
  ViewSnapshot readLatestSnapshot();

  /** {@code listener} runs on a thread that may block, after {@link #getSnapshot} has changed. */
  void addListener(Runnable listener);
}
