package io.crosswind.server.query;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.NameReuse;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A view of schema public.
 *
 * @param inputs the relations that {@code sql} named when it was saved; empty for a configured view
 *     and for one that 0.2.0 saved
 * @param settings the settings under which {@code sql} must be parsed; null for the defaults
 * @param enumLabels by ID, the enum labels that {@code sql} named when it was saved
 * @param origin the client's text, if {@code sql} is deparsed and 0.2.0 did not save it
 * @param attributeNames by composite type, its attributes when {@code sql} was saved
 * @param typeBindings the imported types and collations that {@code sql} used when it was saved
 */
public record ViewDefinition(
    String name,
    String sql,
    List<Input> inputs,
    @Nullable SessionSettings settings,
    Map<String, String> enumLabels,
    @Nullable Origin origin,
    Map<String, List<String>> attributeNames,
    List<TypeBinding> typeBindings) {
  /**
   * A relation, the names of its columns in their order, and the types of those that are read.
   *
   * @param formerOwnerIds those of {@link #listNameReuses} when the view was saved
   */
  public record Input(
      TableName name,
      List<String> columns,
      Map<String, String> readTypes,
      List<String> formerOwnerIds) {
    public Input(TableName name, List<String> columns, Map<String, String> readTypes) {
      this(name, columns, readTypes, List.of());
    }

    /** Returns the reused names behind this relation and the columns that are read. */
    public List<NameReuse> listNameReuses(Catalog catalog) {
      return catalog.nameReuses().getOrDefault(name, List.of()).stream()
          .filter(reuse -> reuse.column() == null || readTypes.containsKey(reuse.column()))
          .toList();
    }

    public Input recordNameReuses(Catalog catalog) {
      List<String> ids = listNameReuses(catalog).stream().map(NameReuse::formerOwnerId).toList();
      return new Input(name, columns, readTypes, ids);
    }
  }

  /** A client's query, the column list of its CREATE VIEW, and its session's settings. */
  public record Origin(String sql, List<String> columns, SessionSettings settings) {}

  public ViewDefinition(String name, String sql) {
    this(name, sql, List.of(), null, Map.of(), null, Map.of(), List.of());
  }
}
