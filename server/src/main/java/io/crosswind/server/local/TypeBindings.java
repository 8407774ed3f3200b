package io.crosswind.server.local;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.TypeBinding;
import io.crosswind.server.query.ViewDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a name in a saved view or temporary table now stands for another type or collation.
 * Names move when a source starts or stops using a name that another source defines differently.
 */
public final class TypeBindings {
  private static final String TABLE_OBJECTS_SQL =
      EnumLabelBindings.TABLE_TYPES_SQL
          + " UNION SELECT format('COLLATION %s.%I', collnamespace::regnamespace, collname)"
          + " FROM pg_attribute JOIN pg_collation ON oid = attcollation WHERE attrelid = to_regclass($1)";

  /** A multirange's definition creates nothing. */
  static final String MULTIRANGE_PREFIX = "SELECT ";

  /** This part of a range's definition changes when its multirange is first imported. */
  private static final Pattern MULTIRANGE_NAME = Pattern.compile(", MULTIRANGE_TYPE_NAME = .*");

  private TypeBindings() {}

  static List<TypeBinding> readViewBindings(
      ViewEditor editor, String name, String sql, Catalog catalog) {
    String quotedName = SqlText.quoteTableName(ViewEditor.qualifyName(name));
    return readBindings(
        editor.connection()::executePipeline,
        Command.of(EnumLabelBindings.VIEW_TYPES_SQL, quotedName),
        sql,
        catalog);
  }

  public static List<TypeBinding> readTableBindings(
      PipelineExecutor pipeline, String quotedName, Catalog catalog) {
    return Stream.concat(
            readBindings(pipeline, Command.of(TABLE_OBJECTS_SQL, quotedName), "", catalog).stream(),
            AttributeBindings.readRowTypeBindings(pipeline, quotedName).stream())
        .toList();
  }

  /**
   * Checks {@code view} after its creation from {@code sql}. That text lacks the types that only
   * came from a column whose type has another name now.
   */
  static void checkView(ViewEditor editor, ViewDefinition view, String sql, Catalog catalog) {
    if (!listChangedKeys(view.typeBindings(), catalog).isEmpty()) {
      List<String> usedKeys =
          readViewBindings(editor, view.name(), sql, catalog).stream()
              .map(TypeBinding::key)
              .toList();
      checkBindings(
          view.typeBindings().stream().filter(saved -> usedKeys.contains(saved.key())).toList(),
          catalog,
          "replace the view");
    }
  }

  /** Throws SQLSTATE 55000 if a name in {@code bindings} now stands for another object. */
  static void checkBindings(List<TypeBinding> bindings, Catalog catalog, String hint) {
    List<String> keys = listChangedKeys(bindings, catalog);
    if (!keys.isEmpty()) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s now has another definition, or is that of another source; %s"
              .formatted(keys.getFirst(), hint));
    }
  }

  /**
   * Like {@link #checkBindings}, but stored values stay valid if a base type or attribute is
   * widened.
   */
  static void checkTableBindings(List<TypeBinding> bindings, Catalog catalog, String hint) {
    if (!bindings.isEmpty()) {
      Map<String, UserType> objects = TypeInstaller.mapObjects(catalog);
      checkBindings(
          bindings.stream().map(saved -> widenMembers(saved, objects.get(saved.key()))).toList(),
          catalog,
          hint);
    }
  }

  private static TypeBinding widenMembers(TypeBinding saved, @Nullable UserType current) {
    if (current == null) {
      return saved;
    }
    Map<String, String> memberTypes = new TreeMap<>(saved.memberTypes());
    for (UserType.Member member : current.members()) {
      String newType = member.type().name();
      memberTypes.computeIfPresent(
          member.name(),
          (_, oldType) ->
              LosslessTypeChanges.preservesSemantics(oldType, newType) ? newType : oldType);
    }
    return new TypeBinding(
        saved.key(),
        saved.definitionHash(),
        saved.sourceNames(),
        saved.labels(),
        memberTypes,
        saved.labelsById());
  }

  private static List<String> listChangedKeys(List<TypeBinding> bindings, Catalog catalog) {
    if (bindings.isEmpty()) {
      return List.of();
    }
    Map<String, UserType> objects = TypeInstaller.mapObjects(catalog);
    return bindings.stream()
        .filter(saved -> {
          // PostgreSQL itself reports a missing object.
          UserType current = objects.get(saved.key());
          return current != null && !isSameType(saved, current);
        })
        .map(TypeBinding::key)
        .toList();
  }

  /** Returns whether ALTER statements, or a merge of enums, can explain each difference. */
  private static boolean isSameType(TypeBinding saved, UserType type) {
    TypeBinding current = createBinding(saved.key(), type);
    if (saved.definitionHash() == current.definitionHash()) {
      return true;
    }
    boolean hasCommonSource =
        !Collections.disjoint(saved.sourceNames().entrySet(), current.sourceNames().entrySet());
    if (!saved.labels().isEmpty() && !current.labels().isEmpty()) {
      // EnumLabelBindings checks the renamed labels.
      Set<String> renamedLabels =
          Maps.difference(saved.labelsById(), current.labelsById())
              .entriesDiffering()
              .values()
              .stream()
              .map(difference -> difference.leftValue())
              .collect(Collectors.toSet());
      List<String> keptLabels =
          saved.labels().stream().filter(label -> !renamedLabels.contains(label)).toList();
      return (hasCommonSource || Set.copyOf(current.labels()).containsAll(saved.labels()))
          && hasSameOrder(keptLabels, current.labels());
    }
    // An earlier version's cached schema has a multirange as an opaque type.
    if (type.definition().startsWith(MULTIRANGE_PREFIX)) {
      return hasCommonSource;
    }
    var members = Maps.difference(saved.memberTypes(), current.memberTypes());
    return hasCommonSource
        && members.entriesDiffering().isEmpty()
        && !members.entriesInCommon().isEmpty();
  }

  /** Compares the labels that both lists have. */
  private static boolean hasSameOrder(List<String> first, List<String> second) {
    return first.stream()
        .filter(Set.copyOf(second)::contains)
        .toList()
        .equals(second.stream().filter(Set.copyOf(first)::contains).toList());
  }

  private static List<TypeBinding> readBindings(
      PipelineExecutor pipeline, Command typeQuery, String sql, Catalog catalog) {
    Map<String, UserType> objects = TypeInstaller.mapObjects(catalog);
    if (objects.isEmpty()) {
      return List.of();
    }
    Set<String> usedNames =
        pipeline.executePipeline(List.of(typeQuery)).getFirst().getRows().stream()
            .map(row -> row.getString(0))
            .collect(Collectors.toSet());
    String definitions =
        catalog.userTypes().stream()
            .filter(type -> usedNames.contains(type.name()))
            .map(UserType::definition)
            .collect(Collectors.joining(" ", sql + " ", ""));
    return objects.entrySet().stream()
        .filter(entry ->
            entry.getKey().startsWith("COLLATION ")
                ? usedNames.contains(entry.getKey())
                    || TypeInstaller.mentionsAny(definitions, Set.of(entry.getValue().name()))
                : usedNames.contains(entry.getValue().name()))
        .map(entry -> createBinding(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static TypeBinding createBinding(String key, UserType type) {
    Map<String, String> memberTypes = new TreeMap<>();
    type.members().forEach(member -> memberTypes.put(member.name(), member.type().name()));
    return new TypeBinding(
        key,
        Hashing.farmHashFingerprint64()
            .hashUnencodedChars(MULTIRANGE_NAME.matcher(type.definition()).replaceFirst(""))
            .asLong(),
        new TreeMap<>(type.sourceNames()),
        type.labels(),
        memberTypes,
        type.labelsById());
  }
}
