package io.crosswind.server.cluster;

import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.query.ViewDefinition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A view that a user has created. {@link ViewDefinition} describes {@code inputs}, {@code settings}
 * and {@code enumLabels}.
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
    Map<String, String> enumLabels) {
  /** The expected version of a view that must not exist. */
  public static final long ABSENT_VERSION = -1;

  public static final int MAX_COUNT_PER_OWNER = 100;

  /** Creates a view as 0.2.0 saved it. */
  public SavedView(String name, String owner, String sql) {
    this(name, owner, sql, 0, List.of());
  }

  public SavedView(String name, String owner, String sql, long version, List<String> inputNames) {
    this(name, owner, sql, version, inputNames, List.of(), null, Map.of());
  }

  public SavedView withVersion(long newVersion) {
    return new SavedView(name, owner, sql, newVersion, inputNames, inputs, settings, enumLabels);
  }

  public ViewDefinition toDefinition() {
    return new ViewDefinition(name, sql, inputs, settings, enumLabels);
  }

  /** Counts the text of {@code sql}, {@code inputs} and {@code enumLabels}. */
  public long countCharacters() {
    return sql.length()
        + inputs.stream().flatMap(input -> input.columns().stream()).mapToLong(String::length).sum()
        + enumLabels.entrySet().stream()
            .mapToLong(label -> label.getKey().length() + label.getValue().length())
            .sum();
  }
}
