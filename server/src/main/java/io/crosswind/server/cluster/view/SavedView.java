package io.crosswind.server.cluster.view;

import com.google.common.collect.Streams;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.query.TypeBinding;
import io.crosswind.server.query.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view that a user has created. {@link ViewDefinition} describes {@code inputs} and the later
 * components.
 *
 * @param version the ID of the transaction that last wrote the view, or 0 if 0.2.0 saved it
 * @param inputNames the saved views that {@code sql} names; empty if {@code version} is 0
 */
public record SavedView(
    String name,
    String owner,
    String sql,
    long version,
    List<String> inputNames,
    List<ViewDefinition.Input> inputs,
    @Nullable SessionSettings settings,
    Map<String, String> enumLabels,
    ViewDefinition.@Nullable Origin origin,
    Map<String, List<String>> attributeNames,
    List<TypeBinding> typeBindings) {
  /** The expected version of a view that must not exist. */
  public static final long ABSENT_VERSION = -1;

  public static final int MAX_COUNT_PER_OWNER = 100;

  /** Creates a view as 0.2.0 saved it. */
  public SavedView(String name, String owner, String sql) {
    this(name, owner, sql, 0, List.of());
  }

  public SavedView(String name, String owner, String sql, long version, List<String> inputNames) {
    this(new ViewDefinition(name, sql), owner, version, inputNames);
  }

  public SavedView(ViewDefinition definition, String owner, long version, List<String> inputNames) {
    this(
        definition.name(),
        owner,
        definition.sql(),
        version,
        inputNames,
        definition.inputs(),
        definition.settings(),
        definition.enumLabels(),
        definition.origin(),
        definition.attributeNames(),
        definition.typeBindings());
  }

  public SavedView withVersion(long newVersion) {
    return new SavedView(toDefinition(), owner, newVersion, inputNames);
  }

  public ViewDefinition toDefinition() {
    return new ViewDefinition(
        name, sql, inputs, settings, enumLabels, origin, attributeNames, typeBindings);
  }

  /** Counts the text of the definition. */
  public long countCharacters() {
    return sql.length()
        + (origin == null ? 0 : origin.sql().length())
        + Stream.concat(
                inputs.stream()
                    .flatMap(input ->
                        Streams.concat(
                            input.columns().stream(),
                            input.readTypes().values().stream(),
                            input.formerOwnerIds().stream())),
                attributeNames.values().stream().flatMap(List::stream))
            .mapToLong(String::length)
            .sum()
        + typeBindings.stream().mapToLong(TypeBinding::countCharacters).sum()
        + enumLabels.entrySet().stream()
            .mapToLong(label -> label.getKey().length() + label.getValue().length())
            .sum();
  }
}
