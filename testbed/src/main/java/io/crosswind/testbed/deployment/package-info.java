/**
 * Starts a fleet for a workload and loads the workload's tables into it.
 *
 * <p>Thread safety: a deployment is started and closed by one thread.
 *
 * <p>Dependencies: {@code workload}, {@code analyst}, {@code fleet} and {@code wan}.
 */
package io.crosswind.testbed.deployment;
