/**
 * Physical plans under construction: datasets whose fragments run at sources and nodes, their
 * predicted times, and their translation to stages.
 *
 * <p>Invariant: each fragment runs once for all its consumers. An operator is fused into a fragment
 * only if no other consumer reads that fragment's dataset.
 */
package io.crosswind.planner.dataflow;
