package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SemanticResolver;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.planner.schema.ValueType;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query to plan.
 *
 * @param canonicalSql PostgreSQL's deparsed text under {@code search_path = pg_catalog}, with views
 *     expanded and with parameters as {@code $n}
 * @param relation the analyzed query, whose scans are not yet bound to partitions
 * @param nextVariableId above the ID of every variable in {@code relation}
 * @param now the value of {@code now()} at every site
 */
public record PlanningRequest(
    String canonicalSql,
    Relation relation,
    int nextVariableId,
    List<Parameter> parameters,
    List<ValueType> resultTypes,
    SessionSettings settings,
    Instant now,
    PlannerOptions options,
    Catalog catalog,
    SemanticResolver resolver,
    TimeZoneAgreement timeZones) {
  /** A bound parameter; {@code text} is null for NULL. */
  public record Parameter(ValueType type, @Nullable String text) {}

  public PlanningRequest withCatalog(Catalog newCatalog) {
    return new PlanningRequest(
        canonicalSql,
        relation,
        nextVariableId,
        parameters,
        resultTypes,
        settings,
        now,
        options,
        newCatalog,
        resolver,
        timeZones);
  }
}
