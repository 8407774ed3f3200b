package io.crosswind.server.query;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a query, estimated against actual. Times are milliseconds.
 *
 * @param startMs when its inputs were complete, from the query's submission
 * @param bytes the compressed bytes of its output that were sent to other nodes
 * @param isInFinalPlan false if a plan switch abandoned the stage
 * @param dispatchMs when the coordinator sent the stage to its node; null in reports of 0.2.0
 * @param relay the node through which the last of its output passed, or null
 * @param outputByteCount the size of its output as text
 * @param workShare the query's fraction of the stage, which equal queries share
 * @param source the source of the server {@code site}; null at a node, and in reports up to 0.4.0
 * @param backlogMs the part of {@code sourceMs} that produced rows which have not reached their
 *     node
 */
public record StageReport(
    int id,
    String site,
    String node,
    String sql,
    List<Integer> inputs,
    String state,
    long estimatedRows,
    long actualRows,
    double estimatedMs,
    double actualMs,
    double startMs,
    double queueMs,
    double sourceMs,
    double networkMs,
    long bytes,
    boolean isInFinalPlan,
    @Nullable Double dispatchMs,
    @Nullable String relay,
    @JsonIgnore long outputByteCount,
    @JsonIgnore double workShare,
    @JsonIgnore @Nullable String source,
    double backlogMs) {
  /** A stage that an earlier release stored has no {@code workShare}. */
  public StageReport {
    workShare = workShare == 0 ? 1 : workShare;
  }

  /** A node and a server may have the same name, which reports up to 0.4.0 cannot tell apart. */
  @JsonIgnore
  public boolean isAtNode() {
    return source == null && site.equals(node);
  }

  /** Returns {@code sourceMs} unless the stage ran on a node. */
  public double computeSourceServerMillis() {
    return isAtNode() ? 0 : sourceMs;
  }

  /** Returns the same measurements under another description of the stage. */
  public StageReport withDefinition(
      int newId, String newSql, List<Integer> newInputs, boolean isStillInFinalPlan) {
    return copyStage(newId, newSql, newInputs, isStillInFinalPlan, workShare);
  }

  public StageReport withWorkShare(double newWorkShare) {
    return copyStage(id, sql, inputs, isInFinalPlan, newWorkShare);
  }

  private StageReport copyStage(
      int newId,
      String newSql,
      List<Integer> newInputs,
      boolean isStillInFinalPlan,
      double newWorkShare) {
    return new StageReport(
        newId,
        site,
        node,
        newSql,
        newInputs,
        state,
        estimatedRows,
        actualRows,
        estimatedMs,
        actualMs,
        startMs,
        queueMs,
        sourceMs,
        networkMs,
        bytes,
        isStillInFinalPlan,
        dispatchMs,
        relay,
        outputByteCount,
        newWorkShare,
        source,
        backlogMs);
  }
}
