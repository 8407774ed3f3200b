package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.UserType;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** The properties of a server on which the result of a whole query may depend. */
public final class EnvironmentDependencies {
  private static final Set<String> ENUM_FUNCTIONS = Set.of("enum_range", "enum_first", "enum_last");

  private final Portability portability;
  private Set<Requirement> requirements = Set.of();

  public EnvironmentDependencies(Relation query, SessionSettings settings) {
    portability = new Portability(settings);
    Relations.visit(query, operator -> requirements = portability.addOperator(operator));
  }

  /** Returns the enums whose labels {@code query} lists, or of which it takes the first or last. */
  public static Set<UserType> findEnumeratedTypes(Relation query, Catalog catalog) {
    Set<UserType> types = new HashSet<>();
    Relations.visit(
        query,
        operator ->
            Relations.listScalars(operator)
                .forEach(scalar ->
                    Scalars.visit(
                        scalar,
                        node -> {
                          if (node instanceof Scalar.Call call
                              && ENUM_FUNCTIONS.contains(call.routine().name())) {
                            SourceTarget.findUserType(catalog, call.type()).ifPresent(types::add);
                          }
                        })));
    return types;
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
