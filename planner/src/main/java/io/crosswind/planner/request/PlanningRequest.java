package io.crosswind.planner.request;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query to plan.
 *
 * @param relation the analyzed query, whose scans are not yet bound to partitions
 * @param nextVariableId above the ID of every variable in {@code relation}
 * @param clock the times at every site
 */
public record PlanningRequest(
    Relation relation,
    int nextVariableId,
    List<Parameter> parameters,
    List<ValueType> resultTypes,
    SessionSettings settings,
    QueryClock clock,
    PlannerOptions options,
    Catalog catalog,
    TimeZoneAgreement timeZones) {
  /** A bound parameter; {@code text} is null for NULL. */
  public record Parameter(ValueType type, @Nullable String text) {}

  public PlanningRequest withCatalog(Catalog newCatalog) {
    return new PlanningRequest(
        relation,
        nextVariableId,
        parameters,
        resultTypes,
        settings,
        clock,
        options,
        newCatalog,
        timeZones);
  }
}
