/**
 * Starts operating-system processes and guarantees their removal.
 *
 * <p>Invariant: no process, cgroup or file of a {@link io.crosswind.testbed.process.ProcessScope}
 * outlives the JVM that created it, even after SIGKILL.
 *
 * <p>Thread safety: all classes are thread-safe.
 *
 * <p>Dependencies: none within the testbed.
 */
package io.crosswind.testbed.process;
