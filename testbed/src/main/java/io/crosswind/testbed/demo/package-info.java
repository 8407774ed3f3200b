/**
 * Runs sample queries on the freight workload while links and sources degrade, and prints estimated
 * and actual times.
 *
 * <p>Invariant: every answer is compared with the reference's.
 *
 * <p>Thread safety: confined to the calling thread.
 *
 * <p>Dependencies: {@code deployment}, {@code client}, {@code workload}, {@code fleet}, {@code
 * wan}.
 */
package io.crosswind.testbed.demo;
