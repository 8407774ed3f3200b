/**
 * The {@code crosswind-testbed} command line.
 *
 * <p>Thread safety: each command object is confined to the thread that executes it.
 *
 * <p>Dependencies: every other testbed package. None of them depends on this one.
 */
package io.crosswind.testbed.cli;
