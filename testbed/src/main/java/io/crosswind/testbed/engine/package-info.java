/**
 * Starts the query engines that the benchmark compares: Crosswind, Trino and postgres_fdw.
 *
 * <p>Invariant: every engine exposes the workload's tables under the same names, reaches the
 * sources over the fleet's network, and serves clients in the home region.
 *
 * <p>Thread safety: one engine runs at a time on a deployment.
 *
 * <p>Dependencies: {@code client}, {@code deployment}, {@code fleet}, {@code wan} and {@code
 * workload}.
 */
package io.crosswind.testbed.engine;
