/**
 * Runs Java stages: compiles their algebra into operators, and runs those as pipelines over morsels
 * on a pool of platform threads. See journal/vectorized-engine.md.
 *
 * <p>Invariants: the engine returns PostgreSQL's rows and errors for whatever {@code JavaSupport}
 * accepts. Memory and spills are charged to the query's user.
 *
 * <p>Thread safety: {@code Engine} is thread-safe. The {@code runtime} package describes a stage's
 * threads.
 */
package io.crosswind.server.engine;
