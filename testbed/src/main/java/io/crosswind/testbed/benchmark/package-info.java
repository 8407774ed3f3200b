/**
 * The open-loop benchmark: replays a seeded trace of queries and disturbances against an engine,
 * checks every answer against the reference, and reports latency, slowdown and resource use.
 *
 * <p>Invariants: a trace depends only on the workload, the scenario's parameters and the seed, so
 * every engine gets the same one. Latency starts at a query's scheduled arrival. The reference runs
 * its queries after the trace, when it is idle.
 *
 * <p>Thread safety: one run at a time uses a deployment; each query has its own thread.
 *
 * <p>Dependencies: {@code client}, {@code deployment}, {@code engine}, {@code fleet}, {@code wan}
 * and {@code workload}.
 */
package io.crosswind.testbed.benchmark;
