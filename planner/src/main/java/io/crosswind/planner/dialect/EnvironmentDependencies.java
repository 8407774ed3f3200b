package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import java.util.Set;
import java.util.function.Predicate;

/** The properties of a server on which the result of a whole query may depend. */
public final class EnvironmentDependencies {
  private final Portability portability;
  private Set<Requirement> requirements = Set.of();

  public EnvironmentDependencies(Relation query, SessionSettings settings) {
    portability = new Portability(settings);
    Relations.visit(query, operator -> requirements = portability.addOperator(operator));
  }

  public boolean usesDefaultCollation(Catalog catalog) {
    return portability.getDefaultCollatedTypes().stream()
        .anyMatch(type ->
            SourceTarget.findUserType(catalog, type)
                .map(found -> found.labels().isEmpty())
                .orElse(true));
  }

  /** An expression that no source may evaluate can take its zone from a column. */
  public boolean usesTimeZone(Predicate<String> zoneFilter) {
    return requirements.contains(Requirement.Feature.PRIVATE_SERVER)
        || requirements.stream()
            .anyMatch(
                each -> each instanceof Requirement.TimeZone(var name) && zoneFilter.test(name));
  }
}
