/**
 * Streaming joins, key filters and exact aggregation over batches.
 *
 * <p>Invariants: keys are equal if their bytes are, and the planner uses these operators only where
 * that is SQL equality. Nothing is allocated per row. State beyond the memory budget spills to
 * spools, so the order of the output is unspecified.
 *
 * <p>Thread safety: {@code Operators} is thread-safe; each run is confined to the calling thread.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent} and the planner's {@code plan}.
 */
package io.crosswind.server.operator;
