package io.crosswind.planner.cost;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.ValueType;
import java.util.List;

/** An immutable view of the cluster and its models at one instant, from one coordinator. */
public interface CostModel {
  String getCoordinatorNode();

  /** Returns the live nodes, in a deterministic order. */
  List<String> listNodes();

  String getRegion(String node);

  /** Returns the usable copies of a source at generation 0; empty if none is reachable. */
  List<Site.Server> listServers(String source);

  /** Returns false for a server that is listed only because its source has no other. */
  boolean isReachable(Site.Server server);

  WorkModel getWorkModel();

  LoadState getLoad(Site site);

  /** Returns the encoded bytes that a query can hold at {@code node}; infinite if unknown. */
  double getSpoolByteCount(String node);

  /** Returns the size of rows in a spill file or on a link, for each byte of their text. */
  double getCompressionRatio();

  /** Returns the time to run a stage at {@code site} now, with its queue and its round trips. */
  double predictStageSeconds(Site site, WorkEstimate.Work work, double inputByteCount);

  /**
   * Returns the least delay that {@code statementCount} statements of one query have at {@code
   * server} because it cannot share a snapshot between connections; 0 if it can.
   */
  double predictSerialDelaySeconds(Site.Server server, int statementCount);

  /** Returns the size of an input of {@code types} on its way into {@code site}. */
  default double estimateSentByteCount(Site site, List<ValueType> types, double textByteCount) {
    return textByteCount;
  }

  /** Returns the CPU time that {@code site} spends on packing a result or expanding an input. */
  default double estimatePackingSeconds(Site site, double valueCount) {
    return 0;
  }

  /** Returns the time for which {@code reads} occupy the device of {@code server}; 0 if cached. */
  default double predictReadSeconds(Site.Server server, PageReads reads) {
    return getLoad(server).storage().disk().predictReadSeconds(reads);
  }

  /**
   * Returns the one-way time to move {@code byteCount} bytes of uncompressed text between nodes.
   */
  double predictTransferSeconds(String fromNode, String toNode, double byteCount);

  /** Simulates what is left of a bound plan, including the dispatch of stages that are new. */
  Prediction predictPlan(Plan plan, ExecutionProgress progress);
}
