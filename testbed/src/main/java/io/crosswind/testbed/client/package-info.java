/**
 * Submits SQL through real clients (JDBC, psql and HTTP), and compares answers.
 *
 * <p>Invariant: a client reports every failure as a {@code QueryOutcome.Failed} and never retries.
 *
 * <p>Thread safety: every client may be used by many threads at once.
 *
 * <p>Dependencies: none in the testbed.
 */
package io.crosswind.testbed.client;
