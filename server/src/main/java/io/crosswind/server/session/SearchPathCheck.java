package io.crosswind.server.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.server.lexer.SearchPaths;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.NamedRelation;
import java.util.List;
import java.util.Map;

/**
 * The private PostgreSQL skips a schema that it lacks, and would find a later table of the same
 * name.
 */
final class SearchPathCheck {
  private SearchPathCheck() {}

  /**
   * Throws 57P03 if an unqualified name was resolved behind a source that has not been imported.
   */
  static void checkSources(AnalyzedQuery query, SessionSettings settings) {
    Map<String, SourceProfile> sources = query.catalog().sources();
    if (sources.values().stream().allMatch(SourceProfile::isImported)) {
      return;
    }
    List<String> schemas =
        SearchPaths.parseSearchPath(settings.searchPath()).stream()
            .dropWhile(name -> !sources.containsKey(name) || sources.get(name).isImported())
            .toList();
    for (NamedRelation relation : query.relations()) {
      if (schemas.contains(relation.name().schema())
          && SearchPaths.hasUnqualifiedName(query.sql(), relation.name().name())) {
        throw new QueryException(
            SqlState.CANNOT_CONNECT_NOW,
            "cannot resolve \"%s\", because source \"%s\" is on search_path and its schema has not been imported yet"
                .formatted(relation.name().name(), schemas.getFirst()));
      }
    }
  }
}
