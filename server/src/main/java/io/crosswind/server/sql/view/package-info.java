/**
 * The configured and the saved views, and who may read them.
 *
 * <p>Thread safety: the view catalog is thread-safe.
 *
 * <p>Dependencies: {@code cluster.view}, {@code concurrent}, {@code config}, {@code lexer}, {@code
 * local}, {@code migration}, {@code query}, {@code security}, {@code sql.parameter}, {@code
 * sql.parser}, {@code sql.systemcatalog}, {@code telemetry} and the planner.
 */
package io.crosswind.server.sql.view;
