/**
 * Checks that a cluster returns the reference's answer to every template through every client.
 *
 * <p>Thread safety: one verification runs at a time on a deployment.
 *
 * <p>Dependencies: {@code client}, {@code deployment}, {@code fleet} and {@code workload}.
 */
package io.crosswind.testbed.verification;
