/**
 * What a client sees in {@code pg_catalog} and in the system tables of schema {@code crosswind}.
 *
 * <p>Thread safety: a rewriter is confined to the thread of its query.
 *
 * <p>Dependencies: {@code analysis}, {@code history}, {@code local}, {@code query}, {@code
 * security}, {@code telemetry} and the planner.
 */
package io.crosswind.server.sql.systemcatalog;
