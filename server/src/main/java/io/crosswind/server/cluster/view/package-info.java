/**
 * The saved views as the replicated state holds them, and the transactions that change them.
 *
 * <p>Thread safety: the records are immutable, and a {@code ViewStore} is thread-safe.
 *
 * <p>Dependencies: {@code query} and the planner.
 */
package io.crosswind.server.cluster.view;
