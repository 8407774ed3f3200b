package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.source.SourceSchema;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What is known about one source.
 *
 * @param version a random number that changes with the other components
 * @param schema the last successful import, or null if there has been none
 * @param error why the source cannot be read now, or null if it can
 */
public record SourceState(
    long version,
    @Nullable SourceSchema schema,
    TableBindings bindings,
    List<PartitionCheck> checks,
    @Nullable QueryError error) {

  static SourceState create(
      @Nullable SourceSchema schema,
      TableBindings bindings,
      List<PartitionCheck> checks,
      @Nullable QueryError error) {
    return new SourceState(ThreadLocalRandom.current().nextLong(), schema, bindings, checks, error);
  }

  /** Returns what the source has said about the current definition of the declared table. */
  Optional<PartitionCheck> findCheck(PartitionDeclaration declaration) {
    return checks.stream().filter(check -> check.declaration().equals(declaration)).findFirst();
  }
}
