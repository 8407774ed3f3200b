package io.crosswind.planner.sql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.sql.Expression.Window;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The names that one query level defines, as they are written in the text. */
final class Scope {
  final @Nullable Scope parent;

  /** For each alias, the resolver of its column names. {@code *} is the whole row. */
  final Map<String, Function<String, Expression>> relations = new HashMap<>();

  /** The merged columns of JOIN USING, which canonical SQL leaves unqualified. */
  final Map<String, Expression> mergedColumns = new HashMap<>();

  final Map<String, Window> windows = new HashMap<>();

  /** The unique name and the columns of each WITH query. */
  final Map<String, FromEntry> commonTables = new HashMap<>();

  /**
   * The subqueries of the clauses after WHERE, by text; null until those are parsed. PostgreSQL
   * matches a key of GROUP BY or DISTINCT with a target only if even their aliases are equal.
   */
  @Nullable Map<String, Query> outputSubqueries;

  Scope(@Nullable Scope parent) {
    this.parent = parent;
  }

  /** Returns the innermost definition of {@code name} in the map that {@code getter} selects. */
  <T> Optional<T> findName(Function<Scope, Map<String, T>> getter, String name) {
    for (Scope scope = this; scope != null; scope = scope.parent) {
      T definition = getter.apply(scope).get(name);
      if (definition != null) {
        return Optional.of(definition);
      }
    }
    return Optional.empty();
  }

  Expression resolveColumn(String alias, String name) {
    return findName(scope -> scope.relations, alias)
        .orElseThrow(() ->
            new QueryException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "unsupported column reference %s.%s".formatted(alias, name)))
        .apply(name);
  }
}
