package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.config.PinnedTable;
import io.crosswind.server.query.AnalysisServices;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.RestoredCatalog;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves analyses from the admission controller, the catalog service and the query log. */
public record ClusterAnalysisServices(CoordinatorServices services, QueryDirectory directory)
    implements AnalysisServices {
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
}
