package io.crosswind.planner.rules;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.dialect.ExactText;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.SourceProfile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Has the private PostgreSQL print the result columns whose text from a stage may not be their
 * output: values that travel as their {@link ExactText}, and values whose form depends on a
 * source's encoding.
 */
public final class OutputFunctions {
  /** Marks a result that is parsed again, so that its columns keep their {@link ExactText}. */
  public static final Routine EXACT_OUTPUT = Routine.ofFunction("pg_exact_output");

  /** No source evaluates a function with this prefix. */
  private static final Routine PRIVATE_OUTPUT = Routine.ofFunction("pg_output");

  private static final Cache<Map<String, SourceProfile>, Set<String>> OTHER_ENCODING_SOURCES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private OutputFunctions() {}

  public static boolean hasExactOutput(Relation query) {
    return Relations.containsScalar(
        query,
        node ->
            node instanceof Scalar.Template template && template.routines().contains(EXACT_OUTPUT));
  }

  static Relation formatResult(Relation query, Catalog catalog, VariableAllocator allocator) {
    ExactText exactText = ExactText.createLocal(catalog);
    boolean readsOtherEncoding = readsOtherEncoding(query, catalog);
    Predicate<Variable> needsFormatting =
        column ->
            exactText.hasLossyOutput(column.type())
                || (readsOtherEncoding
                    && (Types.dependsOnEncoding(column.type())
                        || Types.isUserDefined(column.type())));
    if (query.columns().stream().noneMatch(needsFormatting) || hasExactOutput(query)) {
      return query;
    }
    return new Relation.Project(
        query,
        query.columns().stream()
            .map(column -> needsFormatting.test(column) ? formatColumn(column, exactText) : column)
            .map(value -> new Assignment(allocator.createVariable(value.type()), value))
            .toList(),
        false);
  }

  private static boolean readsOtherEncoding(Relation query, Catalog catalog) {
    Set<String> sources =
        OTHER_ENCODING_SOURCES.get(catalog.sources(), OutputFunctions::listOtherEncodingSources);
    return Relations.listScans(query).stream()
        .flatMap(scan -> Stream.ofNullable(catalog.tables().get(scan.table())))
        .anyMatch(table ->
            sources.stream().anyMatch(PartitionSummary.of(table).indexesBySource()::containsKey));
  }

  private static Set<String> listOtherEncodingSources(Map<String, SourceProfile> profiles) {
    return Set.copyOf(
        Maps.filterValues(profiles, source -> !source.encoding().equals("UTF8")).keySet());
  }

  private static Scalar formatColumn(Variable column, ExactText exactText) {
    if (!exactText.hasLossyOutput(column.type())) {
      return new Scalar.Template(
          List.of("(", ")"), List.of(column), List.of(PRIVATE_OUTPUT), column.type());
    }
    // concat calls the output function, and gives an empty text for NULL.
    return new Scalar.Template(
        List.of("CASE WHEN pg_catalog.num_nulls(", ") = 0 THEN pg_catalog.concat(", ") END"),
        List.of(column, column),
        List.of(PRIVATE_OUTPUT),
        Types.TEXT);
  }
}
