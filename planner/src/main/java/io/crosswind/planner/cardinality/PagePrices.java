package io.crosswind.planner.cardinality;

import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.schema.SourceTable;

/** The seconds in which a partition's server delivers pages now. */
public interface PagePrices {
  double predictReadSeconds(SourceTable table, PageReads reads);
}
