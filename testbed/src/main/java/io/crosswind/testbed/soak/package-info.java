/**
 * Runs a steady load for hours and reports which resources of the nodes grow. Resources are read
 * from outside the nodes, with {@code jcmd}, {@code /proc} and the file system.
 *
 * <p>Thread safety: queries run on virtual threads and share only counters.
 *
 * <p>Dependencies: {@code client}, {@code deployment}, {@code fleet} and {@code workload}.
 */
package io.crosswind.testbed.soak;
