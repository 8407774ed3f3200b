/**
 * PostgreSQL 14 and later as a source.
 *
 * <p>A session has one or two <em>control</em> connections, which export snapshots and monitor the
 * server, and a pool of <em>worker</em> connections, which run statements. A statement with its
 * transaction, snapshot import, settings and checks is one pipeline.
 *
 * <p>Invariants: control connections lock no user table and never wait for a worker. The loss of a
 * control connection closes the whole session, so no snapshot identifier outlives its server.
 *
 * <p>Thread safety: a control connection's lock is taken after the exporter pool's, never before.
 *
 * <p>Dependencies: {@code batch}, {@code concurrent}, {@code config}, {@code lexer}, {@code
 * postgres}, {@code query}, {@code scheduling}, {@code source} and the planner.
 */
package io.crosswind.server.source.postgresql;
