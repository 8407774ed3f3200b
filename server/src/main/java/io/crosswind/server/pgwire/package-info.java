/**
 * The server side of the PostgreSQL wire protocol, version 3.0.
 *
 * <p>Invariants: rows go from a batch to the socket with no allocation per row. A client that
 * disconnects cancels its queries. Every message, queue and wait on a client is bounded.
 *
 * <p>Thread safety: each connection has one virtual thread that reads messages and one that
 * executes them and writes the responses.
 *
 * <p>Dependencies: {@code batch}, {@code cluster.membership}, {@code concurrent}, {@code config},
 * {@code exchange}, {@code lexer}, {@code postgres}, {@code query}, {@code security}, {@code
 * sql.evaluation}, {@code sql.parameter}, {@code sql.parser}, {@code sql.session} and the planner.
 */
package io.crosswind.server.pgwire;
