package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.activity.SessionRegistry;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.history.QueryHistory;
import io.crosswind.server.query.AnalysisServices;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.RestoredCatalog;
import io.crosswind.server.query.SessionReport;
import io.crosswind.server.query.SessionSignal;
import io.crosswind.server.query.SessionViewer;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves analyses from the admission controller, the catalog and the records of queries and
 * sessions.
 */
public record ClusterAnalysisServices(
    CoordinatorServices services,
    QueryDirectory directory,
    QueryHistory history,
    SessionRegistry sessions)
    implements AnalysisServices {
  private static final int AWAITED_REPORT_COUNT = 100;

  @Override
  public AnalyzedQuery admitAnalysis(String user, Supplier<AnalyzedQuery> analysis) {
    try {
      return services.admission().admitAnalysis(user, analysis);
    } catch (QueryException failure) {
      throw Coordinator.countRefusal(failure);
    }
  }

  @Override
  public void refreshSchema(String sql) {
    services.catalogService().refreshMentionedSources(sql);
  }

  @Override
  public void refreshEnums(Set<UserType> enums) {
    services.catalogService().refreshEnums(enums);
  }

  @Override
  public RestoredCatalog restoreCatalog(List<PinnedTable> pinnedTables) {
    return services.catalogService().restoreCatalog(pinnedTables);
  }

  @Override
  public List<QueryReport> listReports(@Nullable String user, int maxCount) {
    return directory.listReports(user, maxCount);
  }

  @Override
  public Instant awaitHistory(@Nullable String user) {
    // A listing waits for the final reports of queries whose clients already have their answers.
    var _ = directory.listReports(user, AWAITED_REPORT_COUNT);
    return history.awaitCurrentTables();
  }

  @Override
  public List<SessionReport> listSessions(SessionViewer viewer) {
    return sessions.listSessions(viewer);
  }

  @Override
  public void signalSessions(SessionViewer viewer, List<SessionSignal> signals) {
    sessions.signalSessions(viewer, signals);
  }
}
