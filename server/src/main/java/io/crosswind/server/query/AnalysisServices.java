package io.crosswind.server.query;

import io.crosswind.planner.schema.UserType;
import io.crosswind.server.config.PinnedTable;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the analysis of a query needs from the cluster. No method runs a query. */
public interface AnalysisServices {
  /** Runs an analysis, or refuses at once if overload is already known. */
  AnalyzedQuery admitAnalysis(String user, Supplier<AnalyzedQuery> analysis);

  /** Looks for new tables and columns at the sources that {@code sql} may refer to. */
  void refreshSchema(String sql);

  /** Blocks. Reads the schemas of the reachable sources that may define one of {@code enums}. */
  void refreshEnums(Set<UserType> enums);

  /** Blocks. Returns this node's catalog with the mappings of {@code pinnedTables}. */
  RestoredCatalog restoreCatalog(List<PinnedTable> pinnedTables);

  /**
   * Returns the most recent queries of {@code user}, or of all users if it is null. They are newest
   * first, without their stages, and with long SQL truncated.
   */
  List<QueryReport> listReports(@Nullable String user, int maxCount);

  /**
   * Blocks until this node's history tables have the finished queries of {@code user}, or of all
   * users if it is null. Returns the time before which entries have expired.
   */
  Instant awaitHistory(@Nullable String user);

  /** Blocks. Returns the SQL sessions of the nodes that answer. */
  List<SessionReport> listSessions(SessionViewer viewer);

  /** Blocks. Ignores the signals for sessions that {@code viewer} may not see. */
  void signalSessions(SessionViewer viewer, List<SessionSignal> signals);
}
