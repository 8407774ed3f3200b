package io.crosswind.server.dependency;

import com.google.common.collect.Maps;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.NameReuse;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.dependency.TypeUsage.Kind;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.TypeBinding;
import io.crosswind.server.query.ViewDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Throws SQLSTATE 55000 if a type or collation that a relation uses now differs from its saved
 * {@link Dependencies} in a way that could change a value. PostgreSQL itself reports a missing
 * object or label.
 */
public final class DependencyCheck {
  private final Dependencies saved;
  private final String sql;
  private final BiPredicate<String, String> isCompatibleType;
  private final String hint;

  private DependencyCheck(
      Dependencies saved, String sql, BiPredicate<String, String> isCompatibleType, String hint) {
    this.saved = saved;
    this.sql = sql;
    this.isCompatibleType = isCompatibleType;
    this.hint = hint;
  }

  /** Checks {@code view} after its creation from {@code sql} under the name {@code quotedName}. */
  public static void checkView(
      TypeUsage.Pipeline pipeline,
      String quotedName,
      ViewDefinition view,
      String sql,
      Catalog catalog) {
    view.inputs().forEach(input -> checkNames(input, catalog));
    if (!view.typeBindings().isEmpty()
        || !view.enumLabels().isEmpty()
        || !view.attributeNames().isEmpty()) {
      new DependencyCheck(Dependencies.of(view), view.sql(), String::equals, "replace the view")
          .checkUsages(
              TypeUsage.readViewUsages(pipeline, quotedName, sql, catalog),
              CatalogObjects.mapObjects(catalog));
    }
  }

  private static void checkNames(ViewDefinition.Input input, Catalog catalog) {
    Set<String> savedIds = Set.copyOf(input.formerOwnerIds());
    for (NameReuse reuse : input.listNameReuses(catalog)) {
      if (!savedIds.contains(reuse.formerOwnerId())) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            reuse.description() + ", and another has its name now; replace the view");
      }
    }
  }

  /** Stored values stay valid if a domain's base type or an attribute is widened. */
  public static void checkTable(QueryContext.TableDefinition table, Catalog catalog) {
    if (!table.typeBindings().isEmpty()) {
      Set<String> keys =
          table.typeBindings().stream().map(TypeBinding::key).collect(Collectors.toSet());
      Map<String, UserType> objects =
          Maps.filterKeys(CatalogObjects.mapObjects(catalog), keys::contains);
      String hint = "drop temporary table \"%s\" and create it again".formatted(table.name());
      new DependencyCheck(Dependencies.of(table), "", LosslessTypeChanges::preservesSemantics, hint)
          .checkUsages(Maps.transformValues(objects, TypeUsage::createStored), objects);
    }
  }

  /** Returns whether a label or attribute of {@code previous} was renamed or replaced. */
  public static boolean hasChangedIds(UserType previous, UserType type) {
    return !Maps.difference(previous.labelsById(), type.labelsById()).entriesDiffering().isEmpty()
        || hasReplacedAttribute(previous.labelsById(), type);
  }

  private void checkUsages(Map<String, TypeUsage> usages, Map<String, UserType> objects) {
    usages.forEach((key, usage) -> {
      checkPositions(key, usage);
      UserType type = objects.get(key);
      if (type == null) {
        return;
      }
      checkLabels(key, type);
      for (TypeBinding binding : saved.typeBindings()) {
        // A source's composite type gets another logical name once it differs from another's.
        if (binding.labels().isEmpty()
            && !Collections.disjoint(
                listIdPrefixes(binding.labelsById()), listIdPrefixes(type.labelsById()))) {
          checkPositions(binding.key(), usage);
          checkAttributeIds(binding, type, usage);
        }
        if (binding.key().equals(key) && usage.hasKind(Kind.NAMED) && !isSameType(binding, type)) {
          throw createError(key + " now has another definition, or is that of another source");
        }
      }
    });
  }

  /** An appended attribute is harmless only if it becomes the last column of a function. */
  private void checkPositions(String savedKey, TypeUsage usage) {
    List<String> savedNames = saved.attributeNames().get(Dependencies.getName(savedKey));
    List<String> names = usage.attributeNames();
    if (savedNames != null && usage.isPositional()) {
      boolean mayGrow = !usage.hasKind(Kind.CONSTRUCTED) && !usage.hasKind(Kind.FOLLOWED);
      int comparedCount = mayGrow ? Math.min(names.size(), savedNames.size()) : names.size();
      if (!names.subList(0, comparedCount).equals(savedNames)) {
        throw createAttributeError(savedKey);
      }
    }
  }

  /** PostgreSQL would read the name of a missing attribute as that of a function. */
  private void checkAttributeIds(TypeBinding binding, UserType type, TypeUsage usage) {
    Set<String> missingNames = new HashSet<>(binding.labelsById().values());
    usage.attributeNames().forEach(missingNames::remove);
    if (hasReplacedAttribute(binding.labelsById(), type)
        || (!missingNames.isEmpty()
            && SqlLexer.tokenizeSql(sql).stream()
                .anyMatch(token -> token.isIdentifier() && missingNames.contains(token.value())))) {
      throw createAttributeError(binding.key());
    }
  }

  private void checkLabels(String key, UserType type) {
    saved
        .enumLabels()
        .forEach((id, label) -> {
          if (!type.labelsById().getOrDefault(id, label).equals(label)
              && type.labels().contains(label)
              && !hasSavedLabels(key, type, CatalogObjects.getIdPrefix(id))) {
            throw createError(
                "a label of enum %s was renamed, and another label has its name now"
                    .formatted(type.name()));
          }
        });
  }

  /**
   * Returns whether the source's enum with {@code idPrefix} has the same labels as before, in the
   * same order. A label cannot be dropped or moved, so each then has its saved name, even if the
   * restore of a dump has assigned its ID to another.
   */
  private boolean hasSavedLabels(String key, UserType type, String idPrefix) {
    Set<String> labels = listSourceLabels(type.labelsById(), idPrefix);
    return saved.typeBindings().stream()
        .filter(binding -> binding.key().equals(key) && binding.labels().equals(type.labels()))
        .anyMatch(binding -> labels.equals(listSavedLabels(binding, idPrefix)));
  }

  /**
   * Returns the labels that the enum with {@code idPrefix} had, or an empty set if they are
   * unknown. A binding has the IDs of its first source only. Another source is in {@code
   * sourceNames} if it had all labels of the merged enum.
   */
  private static Set<String> listSavedLabels(TypeBinding binding, String idPrefix) {
    Set<String> labels = listSourceLabels(binding.labelsById(), idPrefix);
    return labels.isEmpty()
            && binding.sourceNames().containsKey(CatalogObjects.getSourceName(idPrefix))
        ? Set.copyOf(binding.labels())
        : labels;
  }

  /** Returns whether ALTER statements, or a merge of enums, can explain each difference. */
  private boolean isSameType(TypeBinding binding, UserType type) {
    TypeBinding current = Dependencies.createBinding(binding.key(), type);
    if (binding.definitionHash() == current.definitionHash()) {
      return true;
    }
    boolean hasCommonSource =
        !Collections.disjoint(binding.sourceNames().entrySet(), type.sourceNames().entrySet());
    if (!binding.labels().isEmpty() && !type.labels().isEmpty()) {
      List<String> keptLabels = new ArrayList<>(binding.labels());
      keptLabels.retainAll(Set.copyOf(type.labels()));
      Maps.difference(binding.labelsById(), type.labelsById())
          .entriesDiffering()
          .values()
          .forEach(renamed -> keptLabels.remove(renamed.leftValue()));
      return (hasCommonSource || Set.copyOf(type.labels()).containsAll(binding.labels()))
          && keptLabels.equals(
              type.labels().stream().filter(Set.copyOf(keptLabels)::contains).toList());
    }
    // An earlier version's cached schema has a multirange as an opaque type.
    if (CatalogObjects.isMultirange(type)) {
      return hasCommonSource;
    }
    var members = Maps.difference(binding.memberTypes(), current.memberTypes());
    return hasCommonSource
        && members.entriesOnlyOnLeft().size() < binding.memberTypes().size()
        && members.entriesDiffering().values().stream()
            .allMatch(change -> isCompatibleType.test(change.leftValue(), change.rightValue()));
  }

  /** Returns whether a name in {@code savedNamesById} has another attribute number now. */
  private static boolean hasReplacedAttribute(Map<String, String> savedNamesById, UserType type) {
    return type.labels().isEmpty()
        && !Maps.difference(mapIdsByName(savedNamesById), mapIdsByName(type.labelsById()))
            .entriesDiffering()
            .isEmpty();
  }

  /** Each key has the source, the relation's OID and the attribute's name. */
  private static Map<List<String>, String> mapIdsByName(Map<String, String> namesById) {
    Map<List<String>, String> ids = new HashMap<>();
    namesById.forEach((id, name) -> ids.put(List.of(CatalogObjects.getIdPrefix(id), name), id));
    return ids;
  }

  private static Set<String> listIdPrefixes(Map<String, String> namesById) {
    return namesById.keySet().stream().map(CatalogObjects::getIdPrefix).collect(Collectors.toSet());
  }

  private static Set<String> listSourceLabels(Map<String, String> labelsById, String idPrefix) {
    return Set.copyOf(
        Maps.filterKeys(labelsById, id -> CatalogObjects.getIdPrefix(id).equals(idPrefix))
            .values());
  }

  private QueryException createAttributeError(String key) {
    return createError(
        "the attributes of type %s have changed".formatted(Dependencies.getName(key)));
  }

  private QueryException createError(String cause) {
    return new QueryException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cause + "; " + hint);
  }
}
