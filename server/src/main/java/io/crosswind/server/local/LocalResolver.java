package io.crosswind.server.local;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SemanticResolver;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.PostgresConnection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Answers the planner's questions about one version of the logical schema. */
final class LocalResolver implements SemanticResolver {
  private static final int MAX_CACHED_CHARACTER_COUNT = 8 << 20;

  private final LocalServer server;
  private final BuiltInFunctions functions;
  private final TypeNames typeNames;
  private final Set<String> nondeterministicCollations;
  private final Cache<String, List<ValueType>> columnTypes =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
          .<String, List<ValueType>>weigher((sql, _) -> sql.length())
          .build();

  LocalResolver(LocalServer server, BuiltInFunctions functions, TypeNames typeNames) {
    this.server = server;
    this.functions = functions;
    this.typeNames = typeNames;
    String sql =
        "SELECT format('%s.%I', collnamespace::regnamespace, collname) FROM pg_collation"
            + " WHERE NOT collisdeterministic";
    nondeterministicCollations =
        server.executeAsOwner(sql).getRows().stream()
            .map(row -> removeQuotes(row.getString(0)))
            .collect(Collectors.toSet());
  }

  @Override
  public List<ValueType> describeColumns(String selectSql) {
    List<ValueType> types = columnTypes.getIfPresent(selectSql);
    if (types == null) {
      types =
          server.analysisPool.useConnection(
              new CancellationToken(), connection -> analyzeColumns(connection, selectSql));
      columnTypes.put(selectSql, types);
    }
    return types;
  }

  @Override
  public Optional<FunctionProperties> findFunction(String name) {
    return functions.findProperties(name);
  }

  @Override
  public boolean isDeterministicCollation(String collation) {
    return !nondeterministicCollations.contains(removeQuotes(collation));
  }

  /** Reads the analyzed tree, because the protocol's Describe omits collations and domains. */
  private List<ValueType> analyzeColumns(PostgresConnection connection, String selectSql) {
    try {
      return QueryTree.analyzeStatement(
              connection, "SELECT * FROM (" + selectSql + ") described", List.of(), Map.of())
          .listColumnTypes()
          .stream()
          .map(key -> typeNames.getType(connection, key))
          .toList();
    } catch (QueryException failure) {
      throw new QueryException(failure.getError().withoutPosition(), failure);
    }
  }

  private static String removeQuotes(String name) {
    return name.replace("\"", "");
  }
}
