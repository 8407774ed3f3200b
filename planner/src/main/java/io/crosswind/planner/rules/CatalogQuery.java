package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.schema.Catalog;

/**
 * An analyzed query with the catalog that defines its scans' columns.
 *
 * @param nextVariableId above the ID of every variable in {@code relation}
 */
public record CatalogQuery(Relation relation, int nextVariableId, Catalog catalog) {}
