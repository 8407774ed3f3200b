/**
 * The fault checker: records what clients send and receive while sources take writes and nodes,
 * sources and links fail, and checks the record against each {@link
 * io.crosswind.testbed.faults.Promise}.
 *
 * <p>Invariants: the checks come from the documented promises and use only the public interfaces.
 * Expected rows come from a model of the data, not from any database.
 *
 * <p>Thread safety: each query runs on its own thread; histories and counters are thread-safe.
 *
 * <p>Dependencies: {@code fleet}, {@code wan} and {@code process}.
 */
package io.crosswind.testbed.faults;
