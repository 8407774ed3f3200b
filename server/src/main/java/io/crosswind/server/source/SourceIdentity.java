package io.crosswind.server.source;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SourceConfig;
import java.util.Optional;

/** Compares the database that a plan means by a source's name with the one that a gateway reads. */
public final class SourceIdentity {
  private SourceIdentity() {}

  /**
   * Throws an error that makes the coordinator plan again, unless the {@code config} of {@code
   * node} has {@code expectedIdentity}.
   */
  public static void checkIdentity(
      ClusterConfig config, String source, String expectedIdentity, String node) {
    if (!config
        .findSource(source)
        .map(SourceConfig::formatIdentity)
        .equals(Optional.of(expectedIdentity))) {
      throw new QueryException(
          QueryError.of(
                  SqlState.SERIALIZATION_FAILURE,
                  "node \"%s\" has another url for source \"%s\" than the query's coordinator; copy the configuration file to every node"
                      .formatted(node, source))
              .withKind(QueryError.Kind.SCHEMA_CHANGED));
    }
  }
}
