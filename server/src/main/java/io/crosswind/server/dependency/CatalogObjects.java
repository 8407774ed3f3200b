package io.crosswind.server.dependency;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.UserType;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Identifies a catalog's types and collations, and the references between their definitions. */
public final class CatalogObjects {
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(%1$s)\\.%1$s".formatted("(?:(?:\"[^\"]*+\")++|[a-z_][a-z0-9_]*+)"));

  private CatalogObjects() {}

  /** Each key has the kind and name, such as {@code TYPE public.state}, in dependency order. */
  public static Map<String, UserType> mapObjects(Catalog catalog) {
    Map<String, UserType> objects = new LinkedHashMap<>();
    for (String definition : catalog.collationDefinitions()) {
      String name = findName(definition).group();
      objects.put("COLLATION " + name, new UserType(name, definition, Map.of()));
    }
    catalog.userTypes().forEach(type -> objects.put("TYPE " + type.name(), type));
    return objects;
  }

  public static boolean mentionsAny(String definition, Set<String> names) {
    return names.stream()
        .filter(definition::contains)
        .anyMatch(name ->
            Pattern.compile(" " + Pattern.quote(name) + "(?![\\w$])").matcher(definition).find());
  }

  /** Returns the first qualified name in {@code text}. Group 1 is its schema. */
  public static MatchResult findName(String text) {
    return QUALIFIED_NAME.matcher(text).results().findFirst().orElseThrow();
  }

  /** The definition of a multirange creates nothing. */
  public static boolean isMultirange(UserType type) {
    return type.definition().startsWith("SELECT ");
  }

  /** Returns an ID of {@link UserType#labelsById} without the label's or attribute's number. */
  static String getIdPrefix(String id) {
    return id.substring(0, id.lastIndexOf('.'));
  }

  /** An {@code idPrefix} consists of the source's name and the OID of the enum or relation. */
  static String getSourceName(String idPrefix) {
    return idPrefix.substring(0, idPrefix.lastIndexOf('.'));
  }
}
