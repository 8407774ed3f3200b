package io.crosswind.server.query;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import java.util.List;
import java.util.Map;

/**
 * Each change of any statistics creates a catalog, so an analysis that is kept must not refer to
 * its own.
 */
public final class RetainedQueries {
  private static final Catalog EMPTY_CATALOG =
      new Catalog(
          0,
          new DatabaseLocale("C", "C", null),
          Map.of(),
          Map.of(),
          List.of(),
          List.of(),
          Map.of());

  private RetainedQueries() {}

  /** Returns a copy of {@code query} that cannot be planned. */
  public static AnalyzedQuery releaseCatalog(AnalyzedQuery query) {
    return query.withCatalog(EMPTY_CATALOG);
  }
}
