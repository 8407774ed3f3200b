package io.crosswind.server.query;

import java.util.List;

/**
 * What the log knows about a query besides its report. It is empty for an unknown ID.
 *
 * @param isShared whether users with the query's grants may read it
 * @param earlierNodes the coordinators of the attempts that were taken over, in order
 * @param resultNodes the nodes to which the result was first written
 */
public record QueryAnnotations(
    boolean isShared, List<String> earlierNodes, List<String> resultNodes) {}
