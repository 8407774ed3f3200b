package io.crosswind.server.telemetry;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.QueryEstimate;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.util.List;

/** What query execution reports to the models, and what it asks of them. */
public interface Telemetry {
  /** Returns a view that is at most 10 ms old, with the work that this node has reserved. */
  ClusterCostModel getCostModel();

  /** Returns the state as of this node's last report, without blocking. */
  ClusterState getRecentState();

  /** Returns the overlay of the work model that has {@code key}. Few are kept. */
  WorkModel getPrivateWorkModel(int key);

  /** Returns a number that increases at each change point of a load or link model. */
  long getChangeCount();

  /** Starts tracking a stage that this node has been told to run. */
  StageTracker trackStage(Stage stage);

  /** Charges a planned stage to its site until the site's own reports include it. */
  StageReservation reserveStage(Stage stage);

  /**
   * Returns the zstd level at which encoding and transfer to {@code toNode} take the least time.
   */
  int chooseCompressionLevel(String toNode);

  void recordCompression(long textByteCount, long wireByteCount);

  /**
   * Returns the estimate to acknowledge.
   *
   * @param elapsedSeconds the time since the query arrived
   */
  QueryEstimate estimateQuery(Prediction prediction, double elapsedSeconds, boolean isStored);

  /** Records that the query with {@code estimate} was accepted. */
  void recordStart(QueryEstimate estimate);

  /** Adds {@code countChange} to the number of planned queries that wait for admission. */
  void addDeferredQueries(int countChange);

  /** Records how long saving a query in the log took. */
  void recordCommit(double seconds);

  /** Teaches the work model, on all nodes, what a query has measured. */
  void recordWork(List<WorkModel.Sample> samples);

  /** Records the time from arrival to the last row of a query that succeeded. */
  void recordQuery(QueryEstimate estimate, double actualSeconds);

  /** Returns the factor by which the measured drain rate has scaled the backlog of a server. */
  double getBacklogFactor(Site.Server server);

  /** Returns whether threads of this node have been waiting for a core over the last second. */
  boolean isCpuSaturated();

  ClusterStatus getClusterStatus();

  /** The charge for one stage. */
  interface StageReservation {
    /** May be called more than once. */
    void release();
  }
}
