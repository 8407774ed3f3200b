package io.crosswind.server.cluster.querylog;

import io.crosswind.server.query.QueryReport;
import java.util.List;

/**
 * The recent queries in the log.
 *
 * @param finishingIds the {@code reports} for which {@link SavedQuery#isFinishing} holds
 * @param pendingStatisticsIds those for which {@link SavedQuery#hasPendingStatistics} holds
 */
public record QueryListing(
    List<QueryReport> reports, List<String> finishingIds, List<String> pendingStatisticsIds) {}
