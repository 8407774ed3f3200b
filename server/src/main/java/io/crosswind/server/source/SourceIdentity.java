package io.crosswind.server.source;

import com.google.common.hash.Hashing;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the database that a plan means by a source's name with the one that a gateway reads. */
public final class SourceIdentity {
  private SourceIdentity() {}

  /** Returns the identity of each source, by name. */
  public static Map<String, SourceProfile.Identity> mapIdentities(ClusterConfig config) {
    int tablesHash = hashTables(config);
    return config.sources().stream()
        .map(source -> source.servers().getFirst())
        .collect(
            Collectors.toMap(
                ServerConfig::name,
                primary ->
                    new SourceProfile.Identity(
                        primary.url().formatAddress(), primary.url().user(), tablesHash)));
  }

  /**
   * Throws an error that makes the coordinator plan again, unless the {@code config} of {@code
   * node} has {@code expectedIdentity}.
   */
  public static void checkIdentity(
      ClusterConfig config, String source, SourceProfile.Identity expectedIdentity, String node) {
    // Roles may differ while a password is rotated, unless the tables were divided anew.
    if (config
        .findSource(source)
        .map(found -> found.servers().getFirst().url())
        .filter(url -> url.formatAddress().equals(expectedIdentity.address()))
        .filter(url ->
            url.user().equals(expectedIdentity.role())
                || hashTables(config) == expectedIdentity.tablesHash())
        .isEmpty()) {
      throw new QueryException(
          QueryError.of(
                  SqlState.SERIALIZATION_FAILURE,
                  "node \"%s\" has another url for source \"%s\" than the query's coordinator; copy the configuration file to every node"
                      .formatted(node, source))
              .withKind(QueryError.Kind.SCHEMA_CHANGED));
    }
  }

  /** Returns whether {@link #checkIdentity} accepts a node that has {@code actual}. */
  public static boolean isSameDatabase(
      SourceProfile.Identity expected, SourceProfile.@Nullable Identity actual) {
    return actual != null
        && actual.address().equals(expected.address())
        && (actual.role().equals(expected.role()) || actual.tablesHash() == expected.tablesHash());
  }

  private static int hashTables(ClusterConfig config) {
    return Hashing.murmur3_32_fixed()
        .hashUnencodedChars(config.tables() + " " + config.allTables())
        .asInt();
  }
}
