/**
 * The relational operators. Each is a {@code RowSource} that pushes its rows into its consumer's
 * pipeline, so rows are materialized only where an operator needs its whole input.
 *
 * <p>Invariants: state is reserved in the user's memory budget. What does not fit is partitioned
 * into spools and processed part by part. Only one window partition with its results, the values of
 * percentiles and the candidates of a top-N cannot be split; they fail with SQLSTATE 53200 before
 * the stage has any output.
 */
package io.crosswind.server.engine.operator;
