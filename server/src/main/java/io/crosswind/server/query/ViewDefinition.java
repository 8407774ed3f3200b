package io.crosswind.server.query;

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
 */
public record ViewDefinition(
    String name,
    String sql,
    List<Input> inputs,
    @Nullable SessionSettings settings,
    Map<String, String> enumLabels) {
  /** A relation and the names of its columns, in their order. */
  public record Input(TableName name, List<String> columns) {}

  public ViewDefinition(String name, String sql) {
    this(name, sql, List.of(), null, Map.of());
  }
}
