/**
 * A blocking client for PostgreSQL's frontend/backend protocol, version 3.
 *
 * <p>Invariants: a pipeline of commands costs one round trip, and its rows are streamed into
 * batches without an allocation for each row. After a failure, a connection is either ready for the
 * next pipeline or closed.
 *
 * <p>Thread safety: one thread may send while another receives; any thread may cancel or close.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent}, {@code value} and the planner.
 */
package io.crosswind.server.postgres;
