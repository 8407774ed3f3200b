package io.crosswind.server.local.schema;

import static io.crosswind.planner.schema.SqlText.quoteLiteral;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.dependency.CatalogObjects;
import io.crosswind.server.dependency.DependencyCheck;
import io.crosswind.server.local.process.LocalServer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a catalog's collations, extensions and types. Clients cache type OIDs, so a type keeps
 * its OID unless it, or a type that it consists of, is redefined; an enum always keeps it. Not
 * thread-safe.
 */
final class TypeInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(TypeInstaller.class);

  private final LocalServer server;
  private final TypeOids typeOids = new TypeOids();

  /** By kind and name, such as {@code TYPE public.state}, in dependency order. */
  private final Map<String, UserType> installed = new LinkedHashMap<>();

  private final Map<String, QueryError> failures = new HashMap<>();

  TypeInstaller(LocalServer server) {
    this.server = server;
  }

  /**
   * Returns whether {@link #installTypes} has nothing to create, alter or drop, and no source has
   * renamed or replaced a label or attribute.
   */
  boolean isCurrent(Catalog catalog) {
    Map<String, UserType> objects = CatalogObjects.mapObjects(catalog);
    return objects.size() == installed.size()
        && objects.entrySet().stream()
            .allMatch(entry -> {
              UserType previous = installed.get(entry.getKey());
              return previous != null
                  && previous.definition().equals(entry.getValue().definition())
                  && !DependencyCheck.hasChangedIds(previous, entry.getValue());
            });
  }

  /** Returns the names of the objects that {@link #installTypes} will drop. */
  Set<String> listObsoleteNames(Catalog catalog) {
    Map<String, UserType> expected = CatalogObjects.mapObjects(catalog);
    Set<String> names = new HashSet<>();
    installed.forEach((key, object) -> {
      UserType successor = expected.get(key);
      boolean isKept =
          successor != null
              && (successor.definition().equals(object.definition())
                  || (!successor.labels().isEmpty() && !object.labels().isEmpty()));
      if (!isKept
          || (object.labels().isEmpty()
              && CatalogObjects.mentionsAny(object.definition(), names))) {
        names.add(object.name());
      }
    });
    return names;
  }

  /** Tables that use one of {@link #listObsoleteNames} must have been dropped. */
  void installTypes(Catalog catalog) {
    Set<String> obsoleteNames = listObsoleteNames(catalog);
    for (String key : List.copyOf(installed.keySet()).reversed()) {
      UserType object = requireNonNull(installed.get(key));
      if (obsoleteNames.contains(object.name())) {
        installed.remove(key);
        // A multirange, whose definition creates nothing, is dropped with its range.
        if (object.extension() == null && object.definition().startsWith("CREATE ")) {
          server.executeAsOwner("DROP %s CASCADE".formatted(key.replaceFirst(" ", " IF EXISTS ")));
        }
      }
    }
    failures.clear();
    CatalogObjects.mapObjects(catalog)
        .forEach((key, object) -> {
          UserType previous = installed.get(key);
          try {
            if (previous == null) {
              createObject(object);
            } else if (!previous.labels().equals(object.labels())) {
              server.executeScriptAsOwner(formatLabelChange(previous, object));
            }
            if (!object.defaults().isEmpty()
                && (previous == null || !previous.defaults().equals(object.defaults()))) {
              DomainDefaults.applyDefault(
                  server, object, CatalogObjects.findName(object.name()).group(1));
            }
            installed.put(key, object);
          } catch (QueryException failure) {
            LOGGER.warn("cannot create {}: {}", object.name(), failure.getMessage());
            failures.put(
                object.name(), findFailure(object.definition()).orElse(failure.getError()));
          }
        });
  }

  private void createObject(UserType object) {
    server.executeScriptAsOwner(defineSchema(CatalogObjects.findName(object.name()).group(1)));
    boolean isDomain = object.definition().startsWith("CREATE DOMAIN ");
    if (isDomain) {
      // Its constraints are a source's text, so the protocol must limit it to one statement.
      server.executeAsOwner(object.definition());
    } else {
      server.executeScriptAsOwner(object.definition());
    }
    typeOids.assignOids(server, object);
    if (isDomain) {
      // DomainConstraints alters it under this role.
      server.executeAsOwner(
          "ALTER DOMAIN %s OWNER TO %s".formatted(object.name(), LocalServer.SCHEMA_ROLE));
    }
  }

  /** Returns why a type or collation that {@code definition} uses could not be created. */
  Optional<QueryError> findFailure(String definition) {
    return failures.entrySet().stream()
        .filter(failure -> CatalogObjects.mentionsAny(definition, Set.of(failure.getKey())))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  static String defineSchema(String quotedName) {
    return "CREATE SCHEMA IF NOT EXISTS %1$s; GRANT USAGE ON SCHEMA %1$s TO PUBLIC;"
        .formatted(quotedName);
  }

  /** No row here has the type, so labels that were renamed or removed can be deleted. */
  private static String formatLabelChange(UserType previous, UserType next) {
    List<String> labels = next.labels();
    List<String> kept = labels.stream().filter(previous.labels()::contains).toList();
    var script = new StringBuilder();
    if (!kept.equals(previous.labels())) {
      script.append(
          "DELETE FROM pg_enum WHERE enumtypid = %s::regtype;"
              .formatted(quoteLiteral(next.name())));
      kept = List.of();
    }
    for (int index = 0; index < labels.size(); index++) {
      if (!kept.contains(labels.get(index))) {
        String position =
            index > 0
                ? " AFTER " + quoteLiteral(labels.get(index - 1))
                : kept.isEmpty() ? "" : " BEFORE " + quoteLiteral(kept.getFirst());
        script.append(
            "ALTER TYPE %s ADD VALUE %s%s;"
                .formatted(next.name(), quoteLiteral(labels.get(index)), position));
      }
    }
    return script.toString();
  }
}
